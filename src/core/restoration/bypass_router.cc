#include "core/restoration/bypass_router.h"

#include <algorithm>

#include "core/signaling/message_codec.h"

namespace pomona {
namespace {

// Routers whose views differ could pass a repair back and forth.
constexpr std::uint32_t kMaxSearchCount = 16;
// A search after a failed link counts as this many. A bypass that keeps meeting such links circles a lost
// region, in which its head-end may lie. So does the search of a router that batches, if its route has over
// kMaxBatchedHopCount links: evidence may not cross that many late routers in time, and the head-end finds a
// shorter route. See journal/region-loss.md.
constexpr std::uint32_t kCostlySearchCount = 4;
constexpr std::size_t kMaxBatchedHopCount = 16;
// Around a lost region every bypass is long, so an exact search needs this many times the usual stretch.
constexpr Mbps kRegionStretchFactor = 4;
constexpr WorkUnits kSearchedRepairUnits = 4;
// The searches may spend the budget of this many slices, about 3 ms. Each further slice would wait for a
// core, and send its own frames over every link of the bypasses.
constexpr WorkUnits kSearchBudgetMultiple = 12;

}  // namespace

BypassRouter::BypassRouter(Context& context, const RouterSettings& settings, TeDatabase& ted,
                           Signaling& signaling)
    : context_(context),
      settings_(settings),
      ted_(ted),
      signaling_(signaling),
      repair_(signaling.get_segment_repair()),
      full_links_(context),
      tree_(context.budget) {}

void BypassRouter::fill_status(StatusView& status) const {
  status.counters["repairs_searched"] = searched_count_;
  status.counters["repairs_rerouted"] = rerouted_count_;
  status.counters["repairs_abandoned"] = abandoned_count_;
}

void BypassRouter::add_hop(const DetachedHop& detached) {
  const Graph& graph = ted_.get_graph();
  if (const EdgeIndex edge = graph.find_edge(ted_.get_own_node(), detached.full_link.link); edge != kNoEdge) {
    full_links_.record_link(graph.get_node(graph.get_edge(edge).to).id, detached.full_link.link,
                            detached.full_link.free_mbps);
  }
  if (const Hop* hop = repair_.find_detached_hop(detached)) {
    queue_.push({hop->path.priority, hop->path.bandwidth_mbps, detached});
    queued_mbps_ += hop->path.bandwidth_mbps;
    ++queued_count_;
  }
}

void BypassRouter::route_queued_hops(std::size_t max_message_count) {
  full_links_.update_ted(ted_);
  update_incoming_edges();
  tree_.begin_searches(ted_.get_bandwidth(), excluded_edges_, context_.now.monotonic);
  const std::size_t end_count = message_count_ + max_message_count;
  do {
    context_.budget.charge(kSearchedRepairUnits);
    if (Hop* hop = repair_.find_detached_hop(queue_.top().detached)) {
      route_hop(*hop, queue_.top().detached.full_link.link);
    }
    queue_.pop();
  } while (!queue_.empty() && message_count_ < end_count &&
           !context_.budget.is_exhausted(kSearchBudgetMultiple));
}

// The hops that arrive on a link show what its owner has reserved, long before any record does.
void BypassRouter::update_incoming_edges() {
  const Graph& graph = ted_.get_graph();
  for (const EdgeIndex own_edge : graph.get_node(ted_.get_own_node()).out_edges) {
    if (const Edge& edge = graph.get_edge(own_edge); edge.is_usable) {
      const LinkId link = graph.get_details(own_edge).link;
      const RouterId owner = graph.get_node(edge.to).id;
      ted_.record_report(owner, link,
                         std::min(repair_.estimate_incoming_free_mbps(link, kLowestPriority),
                                  full_links_.get_max_free_mbps(owner, link)));
    }
  }
}

void BypassRouter::route_hop(Hop& hop, LinkId blocking_link) {
  const PathMessage& message = hop.path;
  const auto& detached = *hop.find_state<upstream::Detached>();
  RepairContext context = make_repair_context(hop);
  const std::optional<BrokenPath> path = resolve_path(hop, context.old_route);
  if (!path || !settings_.restoration.detours || detached.cause == DetachCause::kPrefixLost ||
      context.search_count >= kMaxSearchCount || is_overdue(hop, context)) {
    abandon_lsp(hop, std::nullopt);
    return;
  }
  const auto suffix = std::span(path->edges).subspan(path->gap_index + 1);
  if (std::ranges::any_of(suffix, [this](EdgeIndex edge) { return ted_.has_failed(edge); })) {
    repair_.abandon_hop(hop);  // The router beyond that failure repairs the LSP.
    return;
  }
  std::optional<Bypass> bypass = tree_.find_bypass(*path, message.bandwidth_mbps);
  if (!bypass && !tree_.has_last_resort(message.bandwidth_mbps)) {
    // If full links enclose this router, the first router of the suffix beyond them may have a bypass.
    const auto nodes = std::span(path->nodes).subspan(path->gap_index + 1);
    const auto node = std::ranges::find_if_not(nodes, std::bind_front(&BypassTree::is_reached, &tree_));
    node == nodes.end() ? abandon_lsp(hop, std::nullopt)
                        : pass_search(hop, std::move(context), node - nodes.begin());
    return;
  }
  if (!bypass ||
      !meets_constraints(ted_.get_bandwidth(), message.constraints.get(), bypass->apply(path->edges))) {
    bypass = search_exactly(message, *path);
  } else if (detached.cause == DetachCause::kBypassBlocked &&
             is_worth_exact_search(hop, context, bypass->apply(path->edges))) {
    if (std::optional<Bypass> shorter = search_exactly(message, *path)) {
      bypass = std::move(shorter);
    }
  }
  if (!bypass) {
    abandon_lsp(hop, std::nullopt);
    return;
  }
  ted_.assume_reserved(bypass->edges, message.bandwidth_mbps);
  ++(detached.cause == DetachCause::kBypassBlocked ? rerouted_count_ : searched_count_);
  const EdgeIndex blocking_edge = ted_.get_graph().find_edge(ted_.get_own_node(), blocking_link);
  const bool is_costly =
      (blocking_edge != kNoEdge && ted_.has_failed(blocking_edge)) ||
      (context_.overload.is_batching() && bypass->apply(path->edges).size() > kMaxBatchedHopCount);
  context.search_count += is_costly ? kCostlySearchCount : 1;
  Route route(context.old_route.begin(), context.old_route.begin() + bypass->branch_index);
  std::ranges::copy(ted_.make_route(bypass->edges), std::back_inserter(route));
  start_repair(hop, {.route = std::move(route), .context = std::move(context)},
               path->edges.size() - bypass->merge_index, measure_repair(ted_, path->edges, *bypass));
}

// Among late routers, a blocked repair can go on for seconds, long after its head-end has given the LSP up.
// The age of its failure shows that: the database has it, and the TED no longer counts it as recent.
bool BypassRouter::is_overdue(const Hop& hop, const RepairContext& context) const {
  if (!context_.overload.is_batching() ||
      hop.find_state<upstream::Detached>()->cause == DetachCause::kLinkFailure) {
    return false;
  }
  const EdgeList edges = ted_.resolve_route(hop.path.head_end, context.old_route);
  return edges.size() == context.old_route.size() && !ted_.get_graph().get_edge(edges.back()).is_usable &&
         !ted_.has_failed(edges.back());
}

// The tree leads every bypass to this router, however far the blocked one has strayed. So a tunnel searches
// its whole path if its stretch, weighted by its bandwidth, exceeds the mean bandwidth.
bool BypassRouter::is_worth_exact_search(const Hop& hop, const RepairContext& context,
                                         std::span<const EdgeIndex> repaired_path) const {
  const auto old_metric = static_cast<double>(
      ted_.measure_path(ted_.resolve_route(hop.path.head_end, context.old_route)).metric +
      ted_.get_finder().get_least_metric(ted_.get_graph().get_edge(repaired_path.back()).to));
  const double added_metric = static_cast<double>(ted_.measure_path(repaired_path).metric) - old_metric;
  return added_metric * static_cast<double>(hop.path.bandwidth_mbps * queued_count_) >
         old_metric * static_cast<double>(queued_mbps_ *
                                          (ted_.get_diagnosis().is_region_loss ? kRegionStretchFactor : 1));
}

// The prefix ends before any router that now lies downstream.
std::optional<BrokenPath> BypassRouter::resolve_path(const Hop& hop, const Route& old_route) const {
  const Graph& graph = ted_.get_graph();
  const auto links = hop.get_downstream_route();
  const EdgeList suffix =
      ted_.resolve_route(graph.get_node(ted_.get_own_node()).id, {links.begin(), links.end()});
  NodeList suffix_nodes{ted_.get_own_node()};
  for (const EdgeIndex edge : suffix) {
    suffix_nodes.push_back(graph.get_edge(edge).to);
  }
  BrokenPath path{.nodes = {graph.find_node(hop.path.head_end)}};
  if (suffix.size() != links.size() || path.nodes.front() == kNoNode ||
      std::ranges::count(suffix_nodes, path.nodes.front()) > 0) {
    return std::nullopt;
  }
  for (const EdgeIndex edge : resolve_prefix(hop.path.head_end, old_route)) {
    if (std::ranges::count(suffix_nodes, graph.get_edge(edge).to) > 0) {
      break;
    }
    path.edges.push_back(edge);
    path.nodes.push_back(graph.get_edge(edge).to);
  }
  path.gap_index = static_cast<std::uint32_t>(path.edges.size());
  path.edges.push_back(kNoEdge);
  path.edges.insert(path.edges.end(), suffix.begin(), suffix.end());
  path.nodes.insert(path.nodes.end(), suffix_nodes.begin(), suffix_nodes.end());
  return path;
}

EdgeList BypassRouter::resolve_prefix(RouterId head_end, const Route& old_route) const {
  EdgeList edges = ted_.resolve_route(head_end, old_route);
  edges.resize(std::min(edges.size(), old_route.size() - 1));
  const auto is_lost = [this](EdgeIndex edge) {
    return ted_.is_suspect(edge) || ted_.is_suspect(ted_.get_graph().get_edge(edge).reverse) ||
           std::ranges::binary_search(excluded_edges_, edge);
  };
  edges.erase(std::ranges::find_if(edges, is_lost), edges.end());
  return edges;
}

// This search obeys the constraints, and takes a drain or a congested link as a last resort.
std::optional<Bypass> BypassRouter::search_exactly(const PathMessage& message, const BrokenPath& path) {
  return find_bypass(ted_.get_finder(), ted_.get_bandwidth(),
                     {.bandwidth_mbps = message.bandwidth_mbps,
                      .priority = message.priority,
                      .constraints = message.constraints.get(),
                      .excluded_edges = excluded_edges_,
                      .hop_cost = tree_.get_hop_metric()},
                     path);
}

void BypassRouter::pass_search(Hop& hop, RepairContext context, std::size_t link_count) {
  repair_.splice_hop(hop, {.lsp = hop.path.lsp,
                           .route = hop.path.explicit_route,
                           .merge_index = static_cast<std::uint32_t>(hop.path.hop_index + link_count),
                           .needs_search = true,
                           .context = std::move(context)});
}

void BypassRouter::start_planned_repair(Hop& hop, const Bypass& bypass, RepairDelays delays) {
  const Route& old_route = hop.path.explicit_route;
  Route route;
  route.reserve(old_route.size() + bypass.edges.size());
  route.assign(old_route.begin(), old_route.begin() + bypass.branch_index);
  for (const EdgeIndex edge : bypass.edges) {
    route.push_back(ted_.get_graph().get_details(edge).link);
  }
  start_repair(hop, {.route = std::move(route), .is_planned = true, .context = make_repair_context(hop)},
               old_route.size() - bypass.merge_index, delays);
}

void BypassRouter::start_repair(Hop& hop, SpliceMessage splice, std::size_t suffix_size,
                                RepairDelays delays) {
  if (splice.route.size() + suffix_size > kMaxHopCount) {
    abandon_lsp(hop, std::nullopt);
    return;
  }
  message_count_ += splice.route.size();
  splice.lsp = hop.path.lsp;
  splice.merge_index = static_cast<std::uint32_t>(splice.route.size());
  std::ranges::copy(hop.get_downstream_route().last(suffix_size), std::back_inserter(splice.route));
  splice.age_limit = AgeLimit::compute_for_tail_end(splice.route.size(),
                                                    2 * delays.total + compute_undeclared_round_trip(hop))
                         .extend(2 * delays.suffix, static_cast<Duration::rep>(suffix_size));
  if (splice.is_planned) {  // A searched bypass is too likely to be blocked.
    splice.due_time = target_time_ - estimate_repair_time(hop, splice, delays);
  }
  repair_.splice_hop(hop, std::move(splice));
}

Duration BypassRouter::estimate_repair_time(const Hop& hop, const SpliceMessage& splice,
                                            RepairDelays delays) const {
  const Graph& graph = ted_.get_graph();
  const auto links = hop.get_downstream_route();
  Duration time = delays.total - delays.suffix + kRepairHopTime * splice.merge_index;
  NodeIndex node = ted_.get_own_node();
  for (const LinkId link : links.first(links.size() - (splice.route.size() - splice.merge_index))) {
    if (const EdgeIndex edge = graph.find_edge(node, link); edge != kNoEdge) {
      time += Duration(graph.get_edge(edge).delay_us) + kRepairHopTime;
      node = graph.get_edge(edge).to;
    }
  }
  return time;
}

// The age limit of a hop reflects the measured round trip from the head-end.
Duration BypassRouter::compute_undeclared_round_trip(const Hop& hop) const {
  const PathMessage& path = hop.path;
  const Duration round_trip =
      kTargetEvidenceAge - signaling_.get_evidence().get_limit(hop.in_label).extend({}, path.hop_index).age;
  if (round_trip <= kAgeLimitTolerance) {
    return {};
  }
  const EdgeList edges = ted_.resolve_route(path.head_end, path.explicit_route);
  return edges.size() < path.hop_index
             ? Duration{}
             : std::max(round_trip - 2 * ted_.measure_path(std::span(edges).first(path.hop_index)).delay,
                        Duration{});
}

void BypassRouter::abandon_lsp(Hop& hop, const PlannedRoute& planned_route) {
  ++abandoned_count_;
  report_abandoned_lsp(hop.path.lsp, hop.path.head_end, make_repair_context(hop), planned_route);
  repair_.abandon_hop(hop);
}

void BypassRouter::report_abandoned_lsp(LspId lsp, RouterId head_end, const RepairContext& context,
                                        const PlannedRoute& planned_route) {
  const EdgeList prefix = resolve_prefix(head_end, context.old_route);
  const Graph& graph = ted_.get_graph();
  const RouterId router = prefix.empty() ? head_end : graph.get_node(graph.get_edge(prefix.back()).to).id;
  wire::AbandonedLsps::Lsp& entry = *abandoned_lsps_[router].mutable_abandoned()->add_lsps();
  encode_lsp(lsp, entry);
  encode_planned_route(planned_route, entry);
  entry.set_head_end(to_integer(head_end));
  entry.set_lost_link(to_integer(context.old_route.back()));
  entry.set_earlier_lost_link(to_integer(context.earlier_lost_link));
}

void BypassRouter::handle_abandoned_lsps(const wire::AbandonedLsps& abandoned) {
  const RouterId own_id = make_router_id(settings_.name);
  for (const wire::AbandonedLsps::Lsp& entry : abandoned.lsps()) {
    const std::array lost_links{LinkId{entry.lost_link()}, LinkId{entry.earlier_lost_link()}};
    if (!repair_.handle_abandoned_lsp(decode_lsp(entry), lost_links, decode_planned_route(entry)) &&
        RouterId{entry.head_end()} != own_id) {
      *abandoned_lsps_[RouterId{entry.head_end()}].mutable_abandoned()->add_lsps() = entry;
    }
  }
  signaling_.resume_waiting_hops();
}

void BypassRouter::send_abandoned_lsps() {
  for (const auto& [router, payload] : std::exchange(abandoned_lsps_, {})) {
    ted_.send_datagram(router, payload);
  }
}

}  // namespace pomona
