#include "core/tunnels/outage_recorder.h"

#include <algorithm>
#include <span>

#include "core/model/records.h"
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

// Both times are on the wall clock of the router that reports `loss`.
UnixInterval decode_loss_times(const wire::LinkLoss& loss) {
  constexpr std::uint64_t kMaxMicroseconds = INT64_MAX / 4;
  const UnixTime failure_time{Duration(std::min<std::uint64_t>(loss.failure_unix_us(), kMaxMicroseconds))};
  return {failure_time,
          failure_time + Duration(std::min<std::uint64_t>(loss.detection_delay_us(), kMaxMicroseconds))};
}

// Returns the time from which the link counts as down.
UnixTime decode_down_time(const wire::LinkLoss& loss) {
  const auto [failure_time, detection_time] = decode_loss_times(loss);
  return loss.is_abrupt() ? detection_time : failure_time;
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
  RecordCache(const Graph& graph, const OutageSources& sources) : graph_(graph), sources_(sources) {}

  const wire::TopologyRecord& get_record(NodeIndex node) {
    const auto [entry, is_new] = records_.try_emplace(node);
    if (is_new) {
      entry->second.ParseFromString(sources_.get_topology_record(graph_.get_node(node).id));
    }
    return entry->second;
  }

  [[nodiscard]] bool is_reachable(NodeIndex node) const { return sources_.is_reachable(node); }

  // Whether `node` was cut off at about `time`, by the loss of links that share no SRLG. It may have returned
  // since, and it may be this router, which notices its own pause later than its neighbors do.
  bool has_router_failed(NodeIndex node, UnixTime time) {
    const auto [entry, is_new] = router_failures_.try_emplace(node);
    if (!is_new) {
      return entry->second;
    }
    std::size_t lost_count = 0;
    std::map<std::string, std::size_t> lost_counts_by_srlg;
    for (const EdgeIndex edge : graph_.get_node(node).out_edges) {
      if (const NodeIndex neighbor = graph_.get_edge(edge).to;
          has_loss(neighbor, edge, time) || has_loss(node, edge, time)) {
        OutageUpdate lost;
        add_failed_link(lost, get_record(neighbor), graph_.get_link_name(edge));
        std::ranges::for_each(lost.srlgs, [&](const std::string& srlg) { ++lost_counts_by_srlg[srlg]; });
        ++lost_count;
      } else if (graph_.get_edge(edge).is_usable && is_reachable(node)) {
        return false;
      }
    }
    return entry->second = lost_count > 1 && std::ranges::none_of(lost_counts_by_srlg, [&](const auto& srlg) {
                             return srlg.second == lost_count;
                           });
  }

  // Whether the record of `node` lacks its losses of about `time`, since it is cut off or has crashed.
  bool is_silent(NodeIndex node, UnixTime time) {
    const auto [entry, is_new] = silent_routers_.try_emplace(node);
    if (is_new) {
      entry->second =
          !is_reachable(node) || std::ranges::any_of(graph_.get_node(node).out_edges, [&](EdgeIndex edge) {
            return has_loss(graph_.get_edge(edge).to, edge, time) && !has_loss(node, edge, time);
          });
    }
    return entry->second;
  }

  // Whether only one end of `edge` reports its loss.
  bool lacks_report(EdgeIndex edge, UnixTime time) {
    return has_loss(graph_.get_edge(edge).from, edge, time) != has_loss(graph_.get_edge(edge).to, edge, time);
  }

 private:
  bool has_loss(NodeIndex node, EdgeIndex edge, UnixTime time) {
    return std::ranges::any_of(get_record(node).link_losses(), [&](const wire::LinkLoss& loss) {
      return LinkId{loss.link()} == graph_.get_details(edge).link &&
             std::chrono::abs(decode_loss_times(loss).end - time) < kOutageSettlingTime;
    });
  }

  const Graph& graph_;
  const OutageSources& sources_;
  std::map<NodeIndex, wire::TopologyRecord> records_;
  std::map<NodeIndex, bool> router_failures_;
  std::map<NodeIndex, bool> silent_routers_;
};

OutageRecorder::OutageRecorder(const HeadEndPart& part)
    : HeadEndPart(part), new_session_({{context_.now.wall}, get_now()}) {}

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
    periods_.push_back({{transition.cause == ChangeCause::kStart ? Kind::kLoaded : Kind::kStarted,
                         tunnel.name, customer, transition.time},
                        get_now()});
  } else if (transition.to == tunnel_state::Kind::kUnsaved) {
    periods_.push_back({{Kind::kEnded, tunnel.name, {}, transition.time}, get_now()});
  } else if (tracked.customer != customer) {
    tracked.customer = customer;
    periods_.push_back({{Kind::kStarted, tunnel.name, customer, transition.time}, get_now()});
  }
}

void OutageRecorder::record_restore(const Tunnel& tunnel) {
  using Kind = TunnelPeriodUpdate::Kind;
  if (!periods_.empty() && periods_.back().update.kind == Kind::kStarted &&
      periods_.back().update.name == tunnel.name) {
    periods_.back().update.kind = Kind::kRestored;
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
                                  .detection_time = get_now(),
                                  .start = get_now()})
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
    if (const auto* down = tunnel.state.find<tunnel_state::Down>();
        down != nullptr && update.precedes_session) {
      const std::vector<Route>& earlier_routes = tunnel.earlier_paths.routes;
      outage.route = down->last_path.route.empty() && !earlier_routes.empty() ? earlier_routes.front()
                                                                              : down->last_path.route;
    }
    if (transition.to == Kind::kUp && tunnel.active->route != outage.route) {
      const Route& route = tunnel.active->route;
      outage.kept_prefix_count = std::ranges::mismatch(outage.route, route).in1 - outage.route.begin();
      outage.kept_suffix_count =
          std::mismatch(outage.route.rbegin(), outage.route.rend(), route.rbegin(), route.rend()).first -
          outage.route.rbegin();
    }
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
  unstored_end_time_ = std::min(unstored_end_time_, outage.is_stored ? outage.end : kNever);
  queue_outage(outage);
}

void OutageRecorder::queue_outage(PendingOutage& outage) {
  if (!std::exchange(outage.is_queued, true)) {
    queued_numbers_.push_back(outage.update.number);
  }
}

void OutageRecorder::restart_session() {
  new_session_ = {{context_.now.wall, /*follows_gap=*/true}, get_now()};
  pass_period_count_ = pass_outage_count_ = 0;
  periods_.clear();
  for (const auto& [id, tunnel] : table_.get_all()) {
    if (const auto tracked = tunnels_.find(id); tracked != tunnels_.end()) {
      periods_.push_back(
          {{TunnelPeriodUpdate::Kind::kLoaded, tunnel->name, tracked->second.customer, context_.now.wall},
           get_now()});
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
  OutageBatch batch{.now = context_.now, .clock_id = context_.clock_id};
  for (const LinkSettings& link : settings_.links) {
    batch.neighbors.insert(link.neighbor);
  }
  RecordCache records(ted_.get_graph(), sources);
  if (const auto session = std::exchange(new_session_, std::nullopt)) {
    const UnixTime start = correct_wall_time(session->update.start, session->time);
    batch.session = {start, session->update.follows_gap || sources.was_disk_outdated,
                     find_last_activity_time({UnixTime(), start}, records)};
    batch.session->future_activity_time =
        find_last_activity_time({context_.now.wall, UnixTime::max()}, records);
    batch.session->has_lost_all_links = has_lost_all_links(records);
  }
  if (pass_period_count_ + pass_outage_count_ == 0) {
    unstored_end_time_ = kNever;
    pass_period_count_ = periods_.size();
    pass_outage_count_ = queued_numbers_.size();
    // The evidence does not cover a route that a tunnel has left.
    const TimePoint earliest = get_now() - kMaxEvidenceAge;
    pass_recorded_until_ =
        queued_numbers_.empty() ? std::clamp(sources.oldest_evidence, earliest, get_now()) : earliest;
  }
  for (; pass_period_count_ > 0 && batch.periods.size() < kMaxUpdatesPerBatch; --pass_period_count_) {
    TunnelPeriodUpdate& period = batch.periods.emplace_back(std::move(periods_.front().update));
    period.uncorrected_time = period.time;
    period.time = correct_wall_time(period.time, periods_.front().time);
    periods_.pop_front();
  }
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

UnixTime OutageRecorder::correct_wall_time(UnixTime wall, TimePoint time) const {
  const UnixTime corrected = context_.now.wall - (get_now() - time);
  return std::chrono::abs(corrected - wall) < kMinClockStep ? wall : corrected;
}

UnixTime OutageRecorder::find_last_activity_time(UnixInterval interval, RecordCache& records) const {
  const Graph& graph = ted_.get_graph();
  UnixTime last_time;
  if (ted_.get_own_node() == kNoNode) {
    return last_time;
  }
  for (const EdgeIndex edge : graph.get_node(ted_.get_own_node()).out_edges) {
    for (const wire::LinkLoss& loss : records.get_record(graph.get_edge(edge).to).link_losses()) {
      if (const UnixTime time = decode_down_time(loss); LinkId{loss.link()} == graph.get_details(edge).link &&
                                                        time >= interval.start && time < interval.end) {
        last_time = std::max(last_time, time);
      }
    }
  }
  return last_time;
}

// The record of an unreachable neighbor may list a loss from which the link had recovered.
bool OutageRecorder::has_lost_all_links(RecordCache& records) const {
  const Graph& graph = ted_.get_graph();
  return ted_.get_own_node() != kNoNode &&
         std::ranges::all_of(graph.get_node(ted_.get_own_node()).out_edges, [&](EdgeIndex edge) {
           const NodeIndex neighbor = graph.get_edge(edge).to;
           return records.is_reachable(neighbor) &&
                  std::ranges::any_of(records.get_record(neighbor).link_losses(),
                                      [&](const wire::LinkLoss& loss) {
                                        return LinkId{loss.link()} == graph.get_details(edge).link;
                                      });
         });
}

TimePoint OutageRecorder::revise_outage(PendingOutage& outage, RecordCache& records) const {
  OutageUpdate& update = outage.update;
  update.is_settled = get_now() >= outage.detection_time + kOutageSettlingTime || update.is_withdrawn;
  TimePoint unknown_start = kNever;
  if (update.cause != ChangeCause::kStart) {
    locate_failure(outage, records);
    // A crash may make any update the last one.
    if ((update.is_settled || !outage.is_suspected) && !update.is_withdrawn) {
      unknown_start = split_unknown_time(outage, records);
    }
  } else if (update.is_settled && !update.end) {
    // The crash may have lost the outage of a failure, or the head-end may have missed that failure.
    add_down_links(outage, records, update);
    update.follows_start = !update.links.empty();
    update.cause = update.follows_start ? ChangeCause::kLinkFailure : update.cause;
  }
  // No report may match, and the link may be repaired before the outage is settled.
  if (update.cause == ChangeCause::kLinkFailure && update.links.empty()) {
    if (!outage.down_links || outage.down_links->links.empty()) {
      outage.down_links = std::make_unique<OutageUpdate>();
      add_down_links(outage, records, *outage.down_links);
    }
    if (update.is_settled) {
      update.links = outage.down_links->links;
      update.srlgs = outage.down_links->srlgs;
    }
  }
  return unknown_start;
}

void OutageRecorder::append_update(std::uint64_t number, RecordCache& records, OutageBatch& batch) {
  PendingOutage& outage = outages_.at(number);
  OutageUpdate& update = outage.update;
  TimePoint unknown_start = kNever;
  if (!update.is_settled) {
    unknown_start = revise_outage(outage, records);
    if (const auto stored = std::exchange(outage.stored_unknown_start, std::nullopt)) {
      const UnixTime start = correct_wall_time(stored->update, stored->time);
      batch.unverified_periods.push_back({.name = update.name, .start = start, .end = start});
    }
  }
  if (update.end) {
    update.end = correct_wall_time(*update.end, outage.end);
  }
  // The monotonic clock gives the length, whatever steps the wall clock has made.
  const UnixTime end = update.end.value_or(context_.now.wall);
  const auto convert_time = [&](TimePoint time) { return end - (std::min(outage.end, get_now()) - time); };
  update.start = convert_time(outage.start);
  if (unknown_start != kNever) {
    batch.unverified_periods.push_back({.name = update.name,
                                        .start = convert_time(unknown_start),
                                        .end = outage.is_suspected ? end : update.start});
    outage.stored_unknown_start = {batch.unverified_periods.back().start, unknown_start};
  }
  if (!outage.is_suspected) {
    outage.is_stored = true;
    batch.outages.push_back(update);
  }
  outage.is_queued = false;
  if (!update.is_settled) {
    queue_outage(outage);
  } else if (update.end) {
    outages_.erase(number);
  }
}

void OutageRecorder::add_down_links(const PendingOutage& outage, RecordCache& records,
                                    OutageUpdate& update) const {
  const Graph& graph = ted_.get_graph();
  for (const EdgeIndex edge : ted_.resolve_route(table_.get_own_id(), outage.route)) {
    for (const NodeIndex node : {graph.get_edge(edge).from, graph.get_edge(edge).to}) {
      if (!graph.get_edge(edge).is_usable && !outage.is_suspected) {
        add_failed_link(update, records.get_record(node), graph.get_link_name(edge));
      }
    }
  }
}

TimePoint OutageRecorder::find_unknown_start(const PendingOutage& outage, RecordCache& records) const {
  // The tunnel has left its path between a link's last keepalive and the detection of its loss.
  if (outage.is_suspected) {
    return outage.link_failure_time == kNever ? kNever : outage.start;
  }
  // A link whose two ends are silent may have failed earlier than the reported one.
  const Graph& graph = ted_.get_graph();
  const TimePoint evidence_time = std::max(outage.up_since, outage.evidence_time);
  const UnixTime time = context_.now.wall - (get_now() - outage.detection_time);
  const EdgeList edges = ted_.resolve_route(table_.get_own_id(), outage.route);
  for (std::size_t index = 0; evidence_time < outage.start && index < edges.size(); ++index) {
    const NodeIndex from = graph.get_edge(edges[index]).from;
    const NodeIndex to = graph.get_edge(edges[index]).to;
    // is_silent parses the records of all neighbors, so those of the route must show a sign first.
    const bool is_suspect = !records.is_reachable(from) || !records.is_reachable(to) ||
                            (index > 0 && records.lacks_report(edges[index - 1], time)) ||
                            (index + 1 < edges.size() && records.lacks_report(edges[index + 1], time));
    if (is_suspect && records.is_silent(from, time) && records.is_silent(to, time)) {
      return evidence_time;
    }
  }
  return kNever;
}

TimePoint OutageRecorder::split_unknown_time(PendingOutage& outage, RecordCache& records) const {
  const TimePoint unknown_start = find_unknown_start(outage, records);
  // A head-end that was paused detects the expiry of its evidence late.
  const TimePoint certain_start =
      std::min({outage.link_down_time, outage.detection_time, outage.evidence_time + kMaxEvidenceAge});
  if (outage.is_suspected || outage.update.precedes_session || !is_failure_cause(outage.update.cause) ||
      certain_start <= outage.start) {
    return unknown_start;
  }
  return std::min(unknown_start, std::exchange(outage.start, certain_start));
}

bool OutageRecorder::can_cause_notice(const PendingOutage& outage, LinkId link) {
  if (outage.failed_link) {
    return link == outage.failed_link;
  }
  const auto index = static_cast<std::size_t>(std::ranges::find(outage.route, link) - outage.route.begin());
  return index >= outage.kept_prefix_count && index + outage.kept_suffix_count < outage.route.size();
}

bool OutageRecorder::match_losses(PendingOutage& outage, EdgeIndex edge, TimePoint earliest_detection,
                                  RecordCache& records) const {
  const Graph& graph = ted_.get_graph();
  const auto convert_time = [this](UnixTime time) { return get_now() + (time - context_.now.wall); };
  // A reload ends a link in the slice in which the own tunnels leave it.
  const TimePoint latest_failure =
      outage.detection_time - (outage.is_suspected ? kWallClockTolerance : Duration{});
  const LinkId link = graph.get_details(edge).link;
  const std::array ends{graph.get_edge(edge).from, graph.get_edge(edge).to};
  bool has_failed = link == outage.failed_link;
  bool was_detected = false;
  // If this router's clock is behind, an old loss can seem recent.
  const bool has_future_loss = std::ranges::any_of(ends, [&](NodeIndex node) {
    const auto& losses = records.get_record(node).link_losses();
    return !losses.empty() && decode_loss_times(*losses.rbegin()).end > context_.now.wall + kMinClockStep;
  });
  for (const NodeIndex node : std::span(ends).first(has_future_loss ? 0 : ends.size())) {
    for (const wire::LinkLoss& loss : records.get_record(node).link_losses()) {
      const auto [failure_time, detection_time] = decode_loss_times(loss);
      if (LinkId{loss.link()} == link && convert_time(failure_time) <= latest_failure &&
          convert_time(detection_time) >= earliest_detection) {
        outage.link_failure_time =
            std::min(outage.link_failure_time, convert_time(failure_time) - kWallClockTolerance);
        outage.link_down_time =
            std::min(outage.link_down_time, convert_time(decode_down_time(loss)) - kWallClockTolerance);
        outage.has_cause_report |= can_cause_notice(outage, link);
        was_detected |= convert_time(detection_time) <= outage.detection_time;
        has_failed = true;
      }
    }
  }
  if (!has_failed) {
    return false;
  }
  for (const NodeIndex node : ends) {
    add_failed_link(outage.update, records.get_record(node), graph.get_link_name(edge));
    if (records.has_router_failed(node, context_.now.wall - (get_now() - outage.detection_time))) {
      add_distinct_name(outage.update.routers, std::string(graph.get_router_name(node)));
    }
  }
  return was_detected;
}

void OutageRecorder::locate_failure(PendingOutage& outage, RecordCache& records) const {
  bool is_certain = !outage.is_suspected;
  const auto match_route = [&](TimePoint earliest_detection) {
    for (const EdgeIndex edge : ted_.resolve_route(table_.get_own_id(), outage.route)) {
      // A report alone may be an old one, which a wrong clock makes recent.
      is_certain |= match_losses(outage, edge, earliest_detection, records) &&
                    ted_.get_last_failure_time() >= earliest_detection;
    }
  };
  match_route(
      std::max(outage.up_since, std::min(outage.evidence_time, outage.detection_time - kMaxEvidenceAge)));
  // The path has failed before the tunnel took it, while its Resv or the notice of a standby's loss was on
  // its way.
  if (!outage.has_cause_report && outage.update.cause == ChangeCause::kLinkFailure && is_certain &&
      outage.detection_time < outage.up_since + kMaxEvidenceAge) {
    match_route(outage.detection_time - kMaxEvidenceAge);
  }
  if (outage.link_failure_time != kNever) {
    outage.is_suspected = !is_certain;
    outage.update.cause =
        is_failure_cause(outage.update.cause) ? ChangeCause::kLinkFailure : outage.update.cause;
    outage.update.continues_previous = outage.link_failure_time + kWallClockTolerance < outage.up_since;
  }
  // The loss of another link may be later than the one that the notice has named.
  outage.start = std::max(outage.up_since, std::min(outage.link_failure_time,
                                                    outage.has_cause_report ? kNever : outage.evidence_time));
}

}  // namespace pomona
