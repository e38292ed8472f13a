#include "core/tunnels/outage_recorder.h"

#include <algorithm>

#include "core/wire/link_state.pb.h"

namespace pomona {
namespace {

// By then the topology records have arrived of all links that had failed when the outage was detected.
constexpr Duration kOutageSettlingTime = kFailureReportDeadline;
// The offset between synchronized wall clocks. A larger one usually makes a loss implausible, and it is
// ignored.
constexpr Duration kWallClockTolerance = std::chrono::milliseconds(2);
constexpr std::size_t kMaxUpdatesPerBatch = 256;
// Bounds the memory while the host takes nothing. It is in addition to three updates for each tunnel.
constexpr std::size_t kMaxBacklogSize = 50'000;

bool is_failure_cause(ChangeCause cause) {
  return cause == ChangeCause::kLinkFailure || cause == ChangeCause::kUnconfirmed;
}

void add_distinct_name(std::vector<std::string>& names, const std::string& name) {
  if (std::ranges::count(names, name) == 0) {
    names.push_back(name);
  }
}

void add_failed_link(OutageUpdate& update, const wire::TopologyRecord& record, std::string_view link_name) {
  for (const wire::TopologyLink& link : record.links()) {
    if (link.name() == link_name) {
      add_distinct_name(update.links, link.name());
      std::ranges::for_each(link.srlgs(), std::bind_front(add_distinct_name, std::ref(update.srlgs)));
    }
  }
}

}  // namespace

// Parses each topology record once for a batch.
class OutageRecorder::RecordCache {
 public:
  explicit RecordCache(const OutageSources& sources) : sources_(sources) {}

  const wire::TopologyRecord& get_record(RouterId router) {
    const auto [entry, is_new] = records_.try_emplace(router);
    if (is_new) {
      entry->second.ParseFromString(sources_.get_topology_record(router));
    }
    return entry->second;
  }

 private:
  const OutageSources& sources_;
  std::map<RouterId, wire::TopologyRecord> records_;
};

OutageRecorder::OutageRecorder(const HeadEndPart& part)
    : HeadEndPart(part), new_session_(OutageSession{context_.now.wall}) {}

void OutageRecorder::record_transition(const Tunnel& tunnel, const TunnelTransition& transition) {
  using tunnel_state::Kind;
  if (periods_.size() + outages_.size() > kMaxBacklogSize + (3 * tunnels_.size())) {
    restart_session();
  }
  TrackedTunnel& tracked = tunnels_[tunnel.id];
  record_period(tracked, tunnel, transition);
  const bool is_deleted = transition.to == Kind::kUnsaved;
  if (transition.outage) {
    update_outage(tracked, tunnel, transition);
  } else if (!tracked.route.empty() && (is_deleted || tracked.route != tunnel.active->route)) {
    PendingOutage& outage = add_outage(tracked, tunnel);
    outage.is_suspected = true;
    end_outage(outage);
  }
  if (is_deleted) {
    tunnels_.erase(tunnel.id);
  } else if (transition.to == Kind::kUp && tracked.route.empty()) {
    tracked.route = tunnel.active->route;
    tracked.up_since = get_now();
  }
}

void OutageRecorder::record_period(TrackedTunnel& tracked, const Tunnel& tunnel,
                                   const TunnelTransition& transition) {
  using Kind = TunnelPeriodUpdate::Kind;
  const std::string& customer = tunnel.saved->spec.customer;
  if (transition.from == tunnel_state::Kind::kUnsaved) {
    tracked = {.name = tunnel.name, .customer = customer, .up_since = get_now()};
    periods_.push_back({transition.cause == ChangeCause::kStart ? Kind::kLoaded : Kind::kStarted, tunnel.name,
                        customer, transition.time});
  } else if (transition.to == tunnel_state::Kind::kUnsaved) {
    periods_.push_back({Kind::kEnded, tunnel.name, {}, transition.time});
  } else if (tracked.customer != customer) {
    tracked.customer = customer;
    periods_.push_back({Kind::kStarted, tunnel.name, customer, transition.time});
  }
}

OutageRecorder::PendingOutage& OutageRecorder::add_outage(TrackedTunnel& tracked, const Tunnel& tunnel) {
  ++last_number_;
  return outages_
      .emplace_hint(outages_.end(), last_number_,
                    PendingOutage{.update = {.number = last_number_,
                                             .name = tracked.name,
                                             .customer = tracked.customer,
                                             .bandwidth_mbps = tunnel.saved->spec.bandwidth_mbps},
                                  .route = std::exchange(tracked.route, {}),
                                  .up_since = tracked.up_since,
                                  .evidence_time = get_now(),
                                  .detection_time = get_now()})
      ->second;
}

void OutageRecorder::update_outage(TrackedTunnel& tracked, const Tunnel& tunnel,
                                   const TunnelTransition& transition) {
  using tunnel_state::Kind;
  const bool is_new = tracked.outage_number == 0;
  PendingOutage& outage = is_new ? add_outage(tracked, tunnel) : outages_.at(tracked.outage_number);
  OutageUpdate& update = outage.update;
  const bool has_ended = transition.to == Kind::kUp || transition.to == Kind::kUnsaved;
  if (is_new) {
    tracked.outage_number = update.number;
    update.precedes_session = transition.from == Kind::kUnsaved && transition.cause == ChangeCause::kStart;
    // A repair or a switchover may be the first notice of its failure.
    update.cause = has_ended ? transition.outage->cause : transition.cause;
    last_detection_time_ = is_failure_cause(update.cause) ? get_now() : last_detection_time_;
  } else if (update.cause == ChangeCause::kUnconfirmed && transition.cause == ChangeCause::kLinkFailure) {
    update.cause = ChangeCause::kLinkFailure;
  }
  if (!is_failure_cause(update.cause) && !update.precedes_session && !has_ended && update.message.empty()) {
    update.message = transition.message;
  }
  outage.evidence_time = std::min(transition.outage->failure_time, outage.detection_time);
  outage.failed_link = update.cause == ChangeCause::kLinkFailure ? transition.outage->link : std::nullopt;
  queue_outage(outage);
  if (has_ended) {
    // See TunnelLifecycle::cancel_repair.
    update.is_withdrawn = transition.to == Kind::kUp && transition.cause == ChangeCause::kLinkFailure;
    tracked.outage_number = 0;
    end_outage(outage);
  }
}

void OutageRecorder::end_outage(PendingOutage& outage) {
  outage.end = get_now();
  outage.update.end = context_.now.wall;
  queue_outage(outage);
}

void OutageRecorder::queue_outage(PendingOutage& outage) {
  if (!std::exchange(outage.is_queued, true)) {
    queued_numbers_.push_back(outage.update.number);
  }
}

void OutageRecorder::restart_session() {
  new_session_ = {context_.now.wall, /*follows_gap=*/true};
  pass_period_count_ = pass_outage_count_ = 0;
  periods_.clear();
  for (const auto& [id, tunnel] : table_.get_all()) {
    if (const auto tracked = tunnels_.find(id); tracked != tunnels_.end()) {
      periods_.push_back({TunnelPeriodUpdate::Kind::kLoaded, tunnel->name, tracked->second.customer});
    }
  }
  std::erase_if(outages_, [](const auto& entry) { return entry.second.end != kNever; });
  queued_numbers_.clear();
  for (auto& [number, outage] : outages_) {
    outage.update.precedes_session = outage.is_queued = true;
    queued_numbers_.push_back(number);
  }
}

OutageBatch OutageRecorder::take_batch(const OutageSources& sources) {
  OutageBatch batch{.now = context_.now, .session = std::exchange(new_session_, std::nullopt)};
  if (batch.session) {
    batch.session->follows_gap |= sources.was_disk_outdated;
  }
  if (pass_period_count_ + pass_outage_count_ == 0) {
    pass_period_count_ = periods_.size();
    pass_outage_count_ = queued_numbers_.size();
    // The evidence does not cover a route that a tunnel has left.
    const TimePoint earliest = get_now() - kMaxEvidenceAge;
    pass_recorded_until_ =
        queued_numbers_.empty() ? std::clamp(sources.oldest_evidence, earliest, get_now()) : earliest;
  }
  for (; pass_period_count_ > 0 && batch.periods.size() < kMaxUpdatesPerBatch; --pass_period_count_) {
    batch.periods.push_back(std::move(periods_.front()));
    periods_.pop_front();
  }
  RecordCache records(sources);
  for (std::size_t count = batch.periods.size(); pass_outage_count_ > 0 && count < kMaxUpdatesPerBatch;
       ++count) {
    append_update(queued_numbers_.front(), records, batch);
    queued_numbers_.pop_front();
    --pass_outage_count_;
  }
  if (pass_period_count_ + pass_outage_count_ == 0) {
    batch.recorded_until = pass_recorded_until_;
  }
  return batch;
}

void OutageRecorder::append_update(std::uint64_t number, RecordCache& records, OutageBatch& batch) {
  PendingOutage& outage = outages_.at(number);
  OutageUpdate& update = outage.update;
  if (!update.is_settled) {
    locate_failure(outage, records);
    update.is_settled = get_now() >= outage.detection_time + kOutageSettlingTime || update.is_withdrawn;
  }
  // The monotonic clock gives the length, whatever steps the wall clock has made.
  update.start = update.end.value_or(context_.now.wall) - (std::min(outage.end, get_now()) - outage.start);
  if (!outage.is_suspected) {
    batch.outages.push_back(update);
  }
  outage.is_queued = false;
  if (!update.is_settled) {
    queue_outage(outage);
  } else if (update.end) {
    outages_.erase(number);
  }
}

void OutageRecorder::locate_failure(PendingOutage& outage, RecordCache& records) const {
  const Graph& graph = ted_.get_graph();
  const auto convert_time = [this](std::uint64_t unix_us) {
    constexpr std::uint64_t kMaxUnixUs = INT64_MAX / 2;
    return get_now() + (UnixTime(Duration(std::min(unix_us, kMaxUnixUs))) - context_.now.wall);
  };
  const TimePoint earliest_detection =
      std::max(outage.up_since, std::min(outage.evidence_time, outage.detection_time - kMaxEvidenceAge));
  for (const EdgeIndex edge : ted_.resolve_route(table_.get_own_id(), outage.route)) {
    const LinkId link = graph.get_details(edge).link;
    for (const NodeIndex node : {graph.get_edge(edge).from, graph.get_edge(edge).to}) {
      const wire::TopologyRecord& record = records.get_record(graph.get_node(node).id);
      bool has_failed = link == outage.failed_link;
      for (const wire::LinkLoss& loss : record.link_losses()) {
        const TimePoint time = convert_time(loss.failure_unix_us());
        if (LinkId{loss.link()} == link && time <= outage.detection_time &&
            time + Duration(loss.detection_delay_us()) >= earliest_detection) {
          outage.link_failure_time = std::min(outage.link_failure_time, time - kWallClockTolerance);
          outage.has_failed_link_report |= link == outage.failed_link;
          has_failed = true;
        }
      }
      if (has_failed) {
        add_failed_link(outage.update, record, graph.get_link_name(edge));
      }
    }
  }
  if (outage.link_failure_time != kNever) {
    outage.is_suspected = false;
    outage.update.cause =
        is_failure_cause(outage.update.cause) ? ChangeCause::kLinkFailure : outage.update.cause;
  }
  // The loss of another link may be later than the one that the notice has named.
  const bool is_dated =
      outage.failed_link ? outage.has_failed_link_report : outage.link_failure_time != kNever;
  outage.start =
      std::max(outage.up_since, std::min(outage.link_failure_time, is_dated ? kNever : outage.evidence_time));
}

}  // namespace pomona
