#include "core/link_state/originator.h"

#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <utility>

#include "core/model/invariant.h"
#include "core/model/link_state_timing.h"
#include "core/model/ticks.h"

namespace pomona {
namespace {

// While some links are still down, a link that comes up waits for them. The delay doubles while links keep
// coming up, as in a slow cold start.
constexpr Duration kMinLinkUpDelay = std::chrono::milliseconds(250);
constexpr Duration kMaxLinkUpDelay = 4 * kMinLinkUpDelay;
constexpr Duration kLinkUpQuietInterval = 3 * kMaxLinkUpDelay;

}  // namespace

Originator::Originator(Context& context, const StoredState& stored_state, LocalLinkSource source,
                       const AdjacencyTable& adjacencies, Database& database, Synchronizer& synchronizer)
    : context_(context),
      source_(std::move(source)),
      adjacencies_(adjacencies),
      database_(database),
      synchronizer_(synchronizer),
      versions_(context, stored_state) {}

void Originator::reconfigure(const RouterSettings& settings) {
  timers_ = settings.timers;
  topology_.router = settings.name;
  topology_.generation = settings.generation;
  max_drain_count_ = compute_max_drain_count(settings);
  topology_.links.clear();
  for (const LinkSettings& link : settings.links) {
    topology_.links.push_back({.settings = link});
  }
  update_topology();
  update_bandwidth();
}

void Originator::set_drain_state(bool is_router_drained, const std::set<LinkId>& drained_links,
                                 const std::vector<DrainId>& saved_drains) {
  if (is_router_drained != topology_.is_drained || drained_links != drained_links_ ||
      saved_drains != saved_drains_) {
    topology_.is_drained = is_router_drained;
    saved_drains_ = saved_drains;
    drained_links_ = drained_links;
    update_topology();
  }
}

void Originator::set_switch_gap(const std::optional<SwitchGap>& gap) {
  if (std::exchange(topology_.switch_gap, gap) != gap) {
    update_topology();
  }
}

void Originator::set_replica_set_notice(std::string notice) {
  topology_.replica_set_notice = std::move(notice);
  update_topology();
}

void Originator::handle_adjacency_change(AdjacencyChange change) {
  if (change.is_up) {
    schedule_link_up();
  } else if (withdrawal_delay_ > Duration{}) {
    withdrawal_due_at_ = std::min(withdrawal_due_at_, context_.now.monotonic + withdrawal_delay_);
  } else {
    update_topology();
  }
}

// Rounding up and holding the value keep searches and further down tunnels from causing records. A lower
// value causes none either: it joins the next one.
void Originator::set_needed_bandwidth(Mbps needed_mbps) {
  const auto rounded_mbps = needed_mbps > 0 && synchronizer_.is_network_large()
                                ? static_cast<Mbps>(std::bit_ceil(static_cast<std::uint64_t>(needed_mbps)))
                                : 0;
  if (rounded_mbps > needed_mbps_) {
    has_unchecked_bandwidth_ = has_unadvertised_need_ = true;
  }
  if (rounded_mbps >= needed_mbps_ || context_.now.monotonic >= need_expires_at_) {
    needed_mbps_ = rounded_mbps;
    need_expires_at_ = context_.now.monotonic + kMaxPostponement;
  }
}

void Originator::handle_conflicting_version(RecordKind kind, const RecordVersion& version) {
  replace_at_[kind] = std::min(replace_at_[kind], versions_.advance_past(version));
}

void Originator::run_timers() {
  const TimePoint now = context_.now.monotonic;
  if (loading_ends_at_ != kNever && (now >= loading_ends_at_ || synchronizer_.is_topology_loaded())) {
    loading_ends_at_ = kNever;
    align_link_up();
  }
  if (withdrawal_due_at_ <= now) {
    withdrawal_due_at_ = std::max(withdrawal_due_at_, context_.overload.get_withdrawal_time());
  }
  if (now >= std::min({get_link_up_time(), penalty_ends_at_, withdrawal_due_at_}) ||
      is_replacement_due(RecordKind::kTopology)) {
    update_topology();
  }
  // During contention a record is outdated before it arrives, and takes CPU time from the setups.
  if (now >= bandwidth_check_at_ && now < contention_end_time_) {
    bandwidth_check_at_ =
        std::min(get_next_tick(context_.now, get_round_interval(timers_)), get_due_time(Urgency::kOrdinary));
  }
  if (now >= bandwidth_check_at_) {
    check_bandwidth();
  }
  if (const std::uint64_t count = database_.get_large_increase_count();
      std::exchange(large_increase_count_, count) != count) {
    last_large_increase_at_ = now;
  }
  if (now >= bandwidth_due_at_ && may_postpone_bandwidth()) {
    bandwidth_due_at_ = get_next_tick(context_.now, timers_.bandwidth_pacing_interval);
    has_change_since_postponement_ = false;
  }
  if (now >= bandwidth_due_at_ || is_replacement_due(RecordKind::kBandwidth)) {
    update_bandwidth();
  }
  if (has_unchecked_bandwidth_ && bandwidth_check_at_ == kNever) {
    bandwidth_changed_at_ = context_.now;
    // Each record costs every router CPU time, so a router that runs late skips the urgent rounds.
    const bool is_late = context_.overload.get_timeout_grace() > Duration{};
    bandwidth_check_at_ = get_due_time(is_late ? Urgency::kOrdinary : Urgency::kUrgent);
  }
}

TimePoint Originator::get_next_deadline() const {
  return std::min(get_pacing_deadline(), penalty_ends_at_);
}

TimePoint Originator::get_pacing_deadline() const {
  return std::min({withdrawal_due_at_, get_link_up_time(), bandwidth_check_at_, bandwidth_due_at_,
                   replace_at_.topology, replace_at_.bandwidth});
}

bool Originator::has_unadvertised_changes() const {
  return has_unchecked_bandwidth_ || get_pacing_deadline() != kNever;
}

void Originator::schedule_link_up() {
  const TimePoint now = context_.now.monotonic;
  const bool was_quiet = now >= std::exchange(last_link_up_at_, now) + kLinkUpQuietInterval;
  if (link_up_due_at_ == kNever) {
    link_up_delay_ = was_quiet ? kMinLinkUpDelay : std::min(2 * link_up_delay_, kMaxLinkUpDelay);
    link_up_due_at_ = now + link_up_delay_ + context_.overload.get_timeout_grace();
  }
  if (adjacencies_.get_up_link_count() == adjacencies_.get_link_count()) {
    link_up_due_at_ = now;
  }
  align_link_up();
  // A router that starts, or was cut off, first loads the database, as OSPF waits for the state Full.
  if (adjacencies_.get_up_link_count() == 1 && !database_.has_own_adjacency()) {
    loading_ends_at_ = now + kMaxConvergenceStep;
  }
}

// When a whole machine returns, the records of its routers then cross the network together, and share their
// frames.
void Originator::align_link_up() {
  if (synchronizer_.is_network_large()) {
    link_up_due_at_ = get_next_tick(context_.now, timers_.bandwidth_pacing_interval);
  }
}

TimePoint Originator::get_link_up_time() const {
  return loading_ends_at_ == kNever ? link_up_due_at_ : loading_ends_at_;
}

TimePoint Originator::get_due_time(Urgency urgency) const {
  return get_advertisement_time(urgency, bandwidth_changed_at_, timers_, database_.get_own_router(),
                                database_.get_graph().get_nodes().size());
}

void Originator::check_bandwidth() {
  has_unchecked_bandwidth_ = false;
  has_change_since_postponement_ = true;
  bandwidth_check_at_ = kNever;
  const Graph& graph = database_.get_graph();
  Urgency urgency = has_unadvertised_need_ ? Urgency::kOrdinary : Urgency::kMinor;
  for (const EdgeIndex edge : graph.get_node(get_own_node()).out_edges) {
    const EdgeDetails& advertised = graph.get_details(edge);
    const LocalLinkState current = source_(advertised.link);
    urgency = std::max(urgency, classify_change(advertised, current, graph.get_edge(edge).is_usable));
  }
  if (urgency == Urgency::kUrgent || !is_advertised(make_bandwidth_content())) {
    bandwidth_due_at_ = std::min(bandwidth_due_at_, get_due_time(urgency));
    unadvertised_since_ = std::min(unadvertised_since_, bandwidth_changed_at_.monotonic);
  }
}

// Large increases show that the network keeps changing. They are never late themselves, so the exact values
// follow within two ticks after the last change. On a saturated machine, a record from each router on each
// tick takes too much CPU time, so there a record waits until the router's own links have a tick without a
// change. See journal/overload.md.
bool Originator::may_postpone_bandwidth() {
  const Duration interval = timers_.bandwidth_pacing_interval;
  const bool is_overloaded = context_.overload.is_batching() && has_change_since_postponement_;
  const bool is_changing_network =
      synchronizer_.is_network_large() && last_large_increase_at_ + interval >= context_.now.monotonic;
  if ((!is_overloaded && !is_changing_network) || has_unadvertised_need_ ||
      get_next_tick(context_.now, interval) > unadvertised_since_ + kMaxPostponement) {
    return false;
  }
  const Graph& graph = database_.get_graph();
  const Mbps needed_mbps = database_.get_needed_mbps();
  return std::ranges::all_of(graph.get_node(get_own_node()).out_edges, [&](EdgeIndex edge) {
    const EdgeDetails& advertised = graph.get_details(edge);
    const LocalLinkState current = source_(advertised.link);
    return (is_overloaded && is_uncritical_change(advertised, current)) ||
           (is_changing_network && is_negligible_change(advertised, current, needed_mbps));
  });
}

void Originator::update_topology() {
  withdrawal_due_at_ = link_up_due_at_ = loading_ends_at_ = penalty_ends_at_ = kNever;
  for (AdvertisedLink& link : topology_.links) {
    const LinkId id = make_link_id(link.settings.name);
    link.settings.reservable_mbps = source_(id).reservable_mbps;
    link.adjacency_id = adjacencies_.get_adjacency_id(id);
    link.is_drained = drained_links_.contains(id);
    const Adjacency& adjacency = *adjacencies_.find_adjacency(id);
    link.measured_delay = adjacency.get_delay_monitor().get_measured_delay();
    const TimePoint stable_time = adjacency.get_stable_time();
    link.is_unstable = context_.now.monotonic < stable_time;
    penalty_ends_at_ = std::min(penalty_ends_at_, link.is_unstable ? stable_time : kNever);
  }
  const std::string body = make_topology_body();
  if (body != get_own_record(RecordKind::kTopology).body || is_replacement_due(RecordKind::kTopology)) {
    originate_record(RecordKind::kTopology, body);
  }
}

// No drain or reload may overflow the record, but a start with a changed file cannot be refused.
std::string Originator::make_topology_body() {
  topology_.link_losses = adjacencies_.get_losses().get_recent_losses();
  topology_.drains = saved_drains_;
  topology_.drains.resize(std::min(saved_drains_.size(), max_drain_count_));
  std::string body = encode_topology(topology_);
  const bool omits_notice = body.size() > kMaxTopologyRecordBytes;
  if (omits_notice) {
    TopologyContent content = topology_;
    content.replica_set_notice.clear();
    body = encode_topology(content);
  }
  const std::size_t omitted_count = saved_drains_.size() - topology_.drains.size();
  const bool is_truncated = omits_notice || omitted_count > 0;
  if (!std::exchange(is_topology_truncated_, is_truncated) && is_truncated) {
    context_.raise_alarm(
        "record_truncated",
        fmt::format(
            "the topology record exceeds {} bytes, so other routers are not told of {} saved drains{}; "
            "shorten the names of links and groups, or clear drains",
            kMaxTopologyRecordBytes, omitted_count, omits_notice ? " or of the replica set" : ""));
  }
  return body;
}

void Originator::update_bandwidth() {
  has_unchecked_bandwidth_ = has_unadvertised_need_ = false;
  bandwidth_check_at_ = bandwidth_due_at_ = unadvertised_since_ = kNever;
  const auto has_new_reservable = [this](const AdvertisedLink& link) {
    return source_(make_link_id(link.settings.name)).reservable_mbps != link.settings.reservable_mbps;
  };
  if (std::ranges::any_of(topology_.links, has_new_reservable)) {
    update_topology();
  }
  if (const BandwidthContent content = make_bandwidth_content();
      !is_advertised(content) || is_replacement_due(RecordKind::kBandwidth)) {
    originate_record(RecordKind::kBandwidth, encode_bandwidth(content));
  }
}

BandwidthContent Originator::make_bandwidth_content() const {
  BandwidthContent content{.layout_hash = compute_layout_hash(database_.get_graph(), get_own_node()),
                           .needed_mbps = needed_mbps_};
  for (const AdvertisedLink& link : topology_.links) {
    const LocalLinkState state = source_(make_link_id(link.settings.name));
    content.links.push_back(make_link_usage(state.reservable_mbps, {state.unreserved_mbps, state.load_mbps}));
  }
  return content;
}

// Empty links need no record.
bool Originator::is_advertised(const BandwidthContent& content) const {
  const Record& record = get_own_record(RecordKind::kBandwidth);
  return record.is_present()
             ? encode_bandwidth(content) == record.body
             : content.needed_mbps == 0 && content.links == std::vector<LinkUsage>(content.links.size());
}

void Originator::originate_record(RecordKind kind, const std::string& body) {
  const auto installed = database_.install_record(kind, database_.get_own_router(),
                                                  versions_.take_next_version(compute_content_hash(body)),
                                                  body, context_.now.wall);
  POMONA_CHECK(installed, "an own record is invalid: {}", installed.error());
  synchronizer_.flood_record(kind, *installed);
  replace_at_[kind] = kNever;
  ++record_count_;
}

bool Originator::is_replacement_due(RecordKind kind) const {
  return context_.now.monotonic >= replace_at_[kind];
}

const Record& Originator::get_own_record(RecordKind kind) const {
  return database_.get_record(kind, database_.find_origin(database_.get_own_router()));
}

NodeIndex Originator::get_own_node() const {
  return database_.get_graph().find_node(database_.get_own_router());
}

}  // namespace pomona
