#include "core/feedback/te_database.h"

#include <fmt/core.h>

#include <algorithm>

#include "core/datagram/datagram_forwarder.h"
#include "core/model/link_state_timing.h"

namespace pomona {
namespace {

using std::chrono::milliseconds;

// Longer than a keepalive interval, over which the links of a silently cut conduit are detected.
constexpr Duration kFeedbackLifetime = milliseconds(300);
// Bandwidth that an owner has reported as freed stays known while the other owners of a path are asked.
constexpr Duration kFreedBandwidthLifetime = std::chrono::seconds(2);
// Fewer scarcity reports in a row show only single refusals.
constexpr std::size_t kMinContentionReportCount = 16;
constexpr Duration kExpirySweepInterval = milliseconds(50);
constexpr Duration kPrepareDelay = milliseconds(300);
// For each router that the graph has gained. So a database that is being loaded must stop growing for a
// while, and one new router delays nothing.
constexpr Duration kSearchDelayPerNewRouter = std::chrono::microseconds(50);
// Holds the links around a lost machine, and bounds the cost of a diagnosis.
constexpr std::size_t kMaxFailureCount = 1024;

}  // namespace

TeDatabase::TeDatabase(Context& context, const RouterSettings& settings, const Graph& graph,
                       const Ledger& ledger, DatagramForwarder& datagrams)
    : context_(context),
      settings_(settings),
      graph_(graph),
      ledger_(ledger),
      datagrams_(datagrams),
      own_id_(make_router_id(settings.name)),
      bandwidth_(graph),
      finder_(graph, own_id_, &context.budget),
      srlg_index_(graph),
      ledger_queries_(context, own_id_, graph, ledger, std::bind_front(&TeDatabase::send_datagram, this)),
      ledger_proxy_(context, graph, ledger_queries_, std::bind_front(&TeDatabase::send_datagram, this)),
      topology_poll_(context, own_id_, graph, datagrams, std::bind_front(&TeDatabase::send_datagram, this),
                     [this] { return ledger_queries_.list_live_links(); }) {
  datagrams.add_handler(wire::DatagramPayload::kLedgerQuery, [this](const auto& payload, auto&& /*bytes*/) {
    const wire::LedgerQuery& query = payload.ledger_query();
    query.owners().empty() ? ledger_queries_.handle_query(query) : ledger_proxy_.handle_query(query);
  });
  datagrams.add_handler(wire::DatagramPayload::kLedgerReply, [this](const auto& payload, auto&& /*bytes*/) {
    handle_ledger_reply(payload.ledger_reply());
    ledger_proxy_.answer_finished_rounds();
  });
}

const BandwidthView& TeDatabase::get_bandwidth() {
  update_diagnosis();
  update_own_edges();
  return bandwidth_;
}

void TeDatabase::update_own_edges() {
  const std::pair versions{graph_.get_structure_version(), ledger_.get_version()};
  const auto old_versions = std::exchange(own_edge_versions_, versions);
  if (old_versions == versions) {
    return;
  }
  if (old_versions.first != versions.first) {
    for (const EdgeIndex edge : std::exchange(own_edges_, graph_.get_node(get_own_node()).out_edges)) {
      bandwidth_.clear_observed(edge);
    }
    // An own edge may have the index of another router's removed edge.
    std::ranges::for_each(own_edges_, [this](EdgeIndex edge) { observations_.erase(edge); });
  }
  for (const EdgeIndex edge : own_edges_) {
    const LinkLedger* link = ledger_.find_link(graph_.get_details(edge).link);
    bandwidth_.set_observed(edge,
                            link != nullptr ? link->get_unreserved() : std::array<Mbps, kPriorityCount>{});
  }
}

EdgeList TeDatabase::resolve_route(RouterId source, const Route& route) const {
  EdgeList edges;
  NodeIndex node = graph_.find_node(source);
  for (const LinkId link : route) {
    const EdgeIndex edge = node == kNoNode ? kNoEdge : graph_.find_edge(node, link);
    if (edge == kNoEdge) {
      break;
    }
    edges.push_back(edge);
    node = graph_.get_edge(edge).to;
  }
  return edges;
}

Route TeDatabase::make_route(std::span<const EdgeIndex> edges) const {
  Route route(edges.size());
  std::ranges::transform(edges, route.begin(),
                         [this](EdgeIndex edge) { return graph_.get_details(edge).link; });
  return route;
}

std::vector<std::string> TeDatabase::get_link_names(std::span<const EdgeIndex> edges) const {
  std::vector<std::string> names(edges.size());
  std::ranges::transform(edges, names.begin(), [this](EdgeIndex edge) { return graph_.get_link_name(edge); });
  return names;
}

std::vector<std::string> TeDatabase::find_route_names(const Route& route) const {
  const EdgeList edges = resolve_route(own_id_, route);
  return edges.size() == route.size() ? get_link_names(edges) : std::vector<std::string>();
}

std::string TeDatabase::describe_link(EdgeIndex edge) const {
  const std::string_view name = edge == kNoEdge ? "" : graph_.get_link_name(edge);
  return name.empty() ? "a link that has left the database" : fmt::format("link {}", name);
}

PathCost TeDatabase::measure_path(std::span<const EdgeIndex> edges) const {
  PathCost cost;
  for (const EdgeIndex edge : edges) {
    cost.metric += graph_.get_edge(edge).metric;
    cost.delay += Duration(graph_.get_edge(edge).delay_us);
  }
  return cost;
}

std::uint64_t TeDatabase::compute_delay_digest(std::span<const EdgeIndex> edges) const {
  constexpr std::uint64_t kFnvPrime = 0x100000001b3;
  std::uint64_t digest = 0;
  for (const EdgeIndex edge : edges) {
    for (const EdgeIndex direction : {edge, graph_.get_edge(edge).reverse}) {
      digest = (digest ^ (direction == kNoEdge ? 0 : graph_.get_edge(direction).delay_us)) * kFnvPrime;
    }
  }
  return digest;
}

std::size_t TeDatabase::count_drained(std::span<const EdgeIndex> edges) const {
  std::size_t count = 0;
  for (const EdgeIndex index : edges) {
    const Edge& edge = graph_.get_edge(index);
    count += edge.is_drained ? 1 : 0;
    count += index != edges.back() && graph_.get_node(edge.to).is_drained ? 1 : 0;
  }
  return count;
}

void TeDatabase::send_datagram(RouterId destination, const wire::DatagramPayload& payload) {
  if (destination == own_id_) {
    datagrams_.send_payload({}, payload);
    return;
  }
  const auto find_path = [&](bool honors_avoided) {
    return finder_.find_path(get_bandwidth(), {.source = get_own_node(),
                                               .destination = graph_.find_node(destination),
                                               .level = AdmissionLevel::kIgnoreBandwidth,
                                               .excluded_edges = get_failed_edges(),
                                               .honors_avoided = honors_avoided,
                                               .allows_drained = true,
                                               .limits_path_length = false});
  };
  std::optional<Path> path = find_path(is_urgent(payload));
  // An avoided link is only suspected, and each further failure in its SRLG renews the suspicion.
  if (!path && (payload.has_ledger_query() || payload.has_ledger_reply()) && has_avoided_edges()) {
    path = find_path(false);
  }
  if (path) {
    datagrams_.send_payload(make_route(path->edges), payload);
  }
}

void TeDatabase::add_pending(std::span<const EdgeIndex> edges, Mbps delta_mbps) {
  for (const EdgeIndex edge : edges) {
    bandwidth_.add_pending(edge, delta_mbps);
  }
}

void TeDatabase::assume_reserved(std::span<const EdgeIndex> edges, Mbps bandwidth_mbps) {
  for (const EdgeIndex edge : edges) {
    record_observation(edge, bandwidth_.get_free_mbps(edge) - bandwidth_mbps);
  }
}

void TeDatabase::record_samples(std::span<const EdgeIndex> edges, const BandwidthSamples& samples) {
  if (settings_.restoration.feedback && samples.size() == edges.size()) {
    for (std::size_t index = 0; index < samples.size(); ++index) {
      record_observation(edges[edges.size() - 1 - index], samples[index]);
    }
  }
}

EdgeIndex TeDatabase::find_edge(RouterId owner, LinkId link) const {
  const NodeIndex node = graph_.find_node(owner);
  return node == kNoNode ? kNoEdge : graph_.find_edge(node, link);
}

bool TeDatabase::record_report(RouterId owner, LinkId link, Mbps free_mbps) {
  const EdgeIndex edge = find_edge(owner, link);
  return edge != kNoEdge && record_report(edge, free_mbps);
}

bool TeDatabase::record_report(EdgeIndex edge, Mbps free_mbps) {
  const Mbps assumed_mbps = bandwidth_.get_free_mbps(edge);
  record_observation(edge, free_mbps);
  return bandwidth_.get_free_mbps(edge) > assumed_mbps;
}

bool TeDatabase::record_scarcity(RouterId owner, LinkId link, Mbps free_mbps, TimePoint origin_time) {
  const EdgeIndex edge = find_edge(owner, link);
  if (edge == kNoEdge || is_own_edge(edge)) {
    return false;
  }
  const TimePoint now = context_.now.monotonic;
  const bool continues_series = now < std::exchange(last_report_time_, now) + kFeedbackLifetime;
  series_report_count_ = continues_series ? series_report_count_ + 1 : 1;
  if (series_report_count_ >= kMinContentionReportCount) {
    contention_end_time_ = now + kFeedbackLifetime;
  }
  observations_[edge].scarcity = {origin_time + get_scarcity_lifetime(), free_mbps,
                                  graph_.get_edge(edge).free_mbps};
  return record_report(edge, free_mbps);
}

Duration TeDatabase::get_scarcity_lifetime() const {
  return get_max_ted_lag(settings_.timers);
}

void TeDatabase::handle_ledger_reply(const wire::LedgerReply& reply) {
  ++ledger_reply_count_;
  for (const EdgeIndex edge : ledger_queries_.handle_reply(reply)) {
    if (is_own_edge(edge)) {
      continue;
    }
    const LedgerReport& report = *ledger_queries_.find_report(edge, TimePoint::min());
    bool exceeds_record = false;
    for (Priority priority = 0; priority < kPriorityCount; ++priority) {
      const Mbps unreserved_mbps = report.unreserved_mbps[priority];
      exceeds_record |= unreserved_mbps > graph_.get_details(edge).unreserved_mbps[priority];
      has_feedback_expired_ |= unreserved_mbps > bandwidth_.get_unreserved_mbps(edge, priority) +
                                                     bandwidth_.get_pending_mbps(edge);
    }
    bandwidth_.set_observed(edge, report.unreserved_mbps);
    set_observation_lifetime(edge, exceeds_record ? kFreedBandwidthLifetime : kFeedbackLifetime);
  }
}

EdgeIndex TeDatabase::record_path_error(EdgeList edges, const PathErrMessage& error) {
  if (!error.recorded_route.empty()) {
    edges = resolve_route(own_id_, error.recorded_route);
  }
  if (error.hop_index >= edges.size()) {
    return kNoEdge;
  }
  record_samples(std::span(edges).first(error.hop_index + 1), error.samples);
  if (error.reason == ReasonCode::kLinkDown) {
    record_failure(edges[error.hop_index]);
  }
  for (const LinkSample& sample : error.full_links) {
    if (const EdgeIndex sibling = graph_.find_edge(graph_.get_edge(edges[error.hop_index]).from, sample.link);
        sibling != kNoEdge) {
      ledger_queries_.record_notice(sibling, sample.free_mbps);
    }
  }
  return edges[error.hop_index];
}

void TeDatabase::handle_graph_changes(const GraphChanges& changes) {
  if (!changes.lost_edges.empty() || !changes.gained_edges.empty()) {
    last_link_change_time_ = context_.now.monotonic;
  }
  if (!changes.gained_edges.empty()) {
    last_link_gain_time_ = context_.now.monotonic;
  }
  for (const EdgeIndex edge : changes.lost_edges) {
    // A record withdraws a link by clearing its own end's adjacency ID.
    const EdgeIndex reverse = graph_.get_edge(edge).reverse;
    record_failure(graph_.get_details(edge).adjacency_id != 0 && reverse != kNoEdge ? reverse : edge);
  }
  const bool is_structure_changed =
      std::exchange(structure_version_, graph_.get_structure_version()) != graph_.get_structure_version();
  if (is_structure_changed) {
    prepare_time_ = context_.now.monotonic + kPrepareDelay;
    if (const auto count = std::ssize(graph_.get_nodes()); std::exchange(node_count_, count) != count) {
      loading_end_time_ = context_.now.monotonic + kSearchDelayPerNewRouter * (count - prepared_node_count_);
    }
  } else if (changes.lost_edges.empty() && changes.gained_edges.empty()) {
    return;
  }
  is_diagnosis_current_ = false;
  std::erase_if(failures_, [&](const LinkFailure& failure) {
    return graph_.get_edge(failure.edge).is_usable &&
           std::ranges::count(changes.gained_edges, failure.edge) > 0;
  });
}

std::span<const EdgeIndex> TeDatabase::get_failed_edges() {
  update_diagnosis();
  return failed_edges_;
}

bool TeDatabase::has_unproven_failures() {
  // A region's failures also reach routers after their own flood has ended.
  return !get_failed_edges().empty() && (are_failures_unproven_ || diagnosis_.is_region_loss);
}

const FailureDiagnosis& TeDatabase::get_diagnosis() {
  update_diagnosis();
  return diagnosis_;
}

bool TeDatabase::has_avoided_edges() {
  update_diagnosis();
  return !avoided_edges_.empty();
}

void TeDatabase::expire_feedback() {
  const TimePoint now = context_.now.monotonic;
  if (now < next_expiry_) {
    return;
  }
  absl::erase_if(observations_, [&](const auto& entry) {
    return entry.second.expiry <= now && expire_observation(entry.first, entry.second.scarcity);
  });
  const bool has_region_loss = has_independent_failures(graph_, srlg_index_, failures_, kMinRegionCauseCount);
  const auto has_expired = [&](const LinkFailure& failure) {
    // A late router gets the records late too.
    const Duration grace =
        graph_.get_edge(failure.edge).is_usable ? context_.overload.get_timeout_grace() : Duration{};
    return failure.time + (has_region_loss ? kRegionFailureLifetime + grace : kFeedbackLifetime) <= now;
  };
  if (std::erase_if(failures_, has_expired) > 0) {
    is_diagnosis_current_ = false;
    has_feedback_expired_ = true;
  }
  // An expiry wakes blocked setups. Without jitter, two that blocked each other would collide again each
  // time.
  next_expiry_ = observations_.empty() && failures_.empty()
                     ? kNever
                     : now + kExpirySweepInterval / 2 + context_.draw_jitter(kExpirySweepInterval);
}

bool TeDatabase::expire_observation(EdgeIndex edge, const Scarcity& scarcity) {
  // A record that has arrived after the report may still be older, unless it shows an increase.
  const Mbps advertised_mbps = graph_.get_edge(edge).free_mbps;
  const bool keeps_report = has_contention() && context_.now.monotonic < scarcity.expiry &&
                            scarcity.free_mbps < advertised_mbps &&
                            advertised_mbps <= scarcity.advertised_mbps;
  std::array<Mbps, kPriorityCount> observed_mbps{};
  for (Priority priority = 0; priority < kPriorityCount; ++priority) {
    observed_mbps[priority] = bandwidth_.get_unreserved_mbps(edge, priority);
  }
  keeps_report ? bandwidth_.set_observed(edge, scarcity.free_mbps) : bandwidth_.clear_observed(edge);
  for (Priority priority = 0; priority < kPriorityCount; ++priority) {
    has_feedback_expired_ |= bandwidth_.get_unreserved_mbps(edge, priority) > observed_mbps[priority];
  }
  return !keeps_report;
}

bool TeDatabase::rebuild_index_if_due() {
  if (context_.now.monotonic < prepare_time_) {
    return false;
  }
  finder_.prepare_searches();
  prepare_time_ = kNever;
  prepared_node_count_ = node_count_;
  return true;
}

void TeDatabase::record_observation(EdgeIndex edge, Mbps free_mbps) {
  if (!is_own_edge(edge)) {
    bandwidth_.set_observed(edge, free_mbps);
    set_observation_lifetime(edge, kFeedbackLifetime);
  }
}

void TeDatabase::set_observation_lifetime(EdgeIndex edge, Duration lifetime) {
  const TimePoint expiry = context_.now.monotonic + lifetime;
  observations_[edge].expiry = expiry;
  next_expiry_ = std::min(next_expiry_, expiry);
}

bool TeDatabase::has_failed(EdgeIndex edge) const {
  const EdgeIndex reverse = graph_.get_edge(edge).reverse;
  return std::ranges::any_of(
      failures_, [&](const LinkFailure& failure) { return failure.edge == edge || failure.edge == reverse; });
}

bool TeDatabase::record_failure(EdgeIndex edge) {
  const TimePoint now = context_.now.monotonic;
  last_failure_time_ = now;
  if (const auto other = std::ranges::find(failures_, graph_.get_edge(edge).reverse, &LinkFailure::edge);
      other != failures_.end() && !std::exchange(other->has_both_reports, true)) {
    is_diagnosis_current_ = false;
  }
  if (has_failed(edge)) {
    return false;
  }
  if (failures_.size() == kMaxFailureCount) {
    failures_.erase(failures_.begin());
  }
  are_failures_unproven_ &= !failures_.empty();
  failures_.push_back({edge, now});
  ++failure_count_;
  is_diagnosis_current_ = false;
  next_expiry_ = std::min(next_expiry_, now + kFeedbackLifetime);
  return true;
}

void TeDatabase::update_diagnosis() {
  if (std::exchange(is_diagnosis_current_, true)) {
    return;
  }
  const auto is_usable = [this](EdgeIndex edge) {
    return edge != kNoEdge && graph_.get_edge(edge).is_usable;
  };
  failed_edges_.clear();
  for (const LinkFailure& failure : failures_) {
    const std::array directions{failure.edge, graph_.get_edge(failure.edge).reverse};
    std::ranges::copy_if(directions, std::back_inserter(failed_edges_), is_usable);
  }
  for (const EdgeIndex edge : std::exchange(avoided_edges_, {})) {
    bandwidth_.set_avoided(edge, false);
  }
  const bool needs_diagnosis = settings_.restoration.feedback || settings_.restoration.repairs_segments();
  diagnosis_ = needs_diagnosis ? diagnose_failures(graph_, srlg_index_, failures_, get_own_node())
                               : FailureDiagnosis{};
  for (const GroupId srlg : diagnosis_.suspects) {
    std::ranges::copy_if(srlg_index_.find_edges(srlg), std::back_inserter(avoided_edges_), is_usable);
  }
  for (const NodeIndex router : diagnosis_.suspected_routers) {
    // Without its outgoing edges, a router can still be a tail-end.
    std::ranges::copy_if(graph_.get_node(router).out_edges, std::back_inserter(avoided_edges_), is_usable);
  }
  for (const EdgeIndex edge : avoided_edges_) {
    bandwidth_.set_avoided(edge, true);
  }
}

}  // namespace pomona
