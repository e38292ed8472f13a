#include "prediction/head_end_model.h"

#include <algorithm>
#include <cmath>

#include "core/paths/edge_filter.h"
#include "core/paths/path_check.h"
#include "core/placement/bypass.h"

namespace pomona {
namespace {

// Another path is the best one without some random edges of the previous choices.
constexpr std::uint32_t kMaxExclusionCount = 5;
constexpr std::uint32_t kMinContendedRunCount = 100;
// The number of runs grows with the square of the number of tunnels that have changed in any of them.
constexpr std::uint32_t kRandomRunsPerTunnelPair = 40;
constexpr std::size_t kMaxRandomRunCount = 1000;
constexpr std::uint64_t kEffortPerDraw = 20;  // Accounts for the work outside of searches.

std::tuple<bool, bool, bool, std::uint64_t> get_path_cost(const Path& path) {
  return {path.needs_preemption, path.is_drained, path.is_congested, path.metric};
}

}  // namespace

HeadEndModel::HeadEndModel(const NetworkModel& initial) : initial_(initial), model_(initial) {
  for (TunnelIndex index = 0; index < model_.get_tunnels().size(); ++index) {
    if (model_.get_tunnels()[index].edges.empty()) {
      down_tunnels_.insert(index);
    } else if (is_on_drain(index)) {
      draining_tunnels_.push_back(index);
    }
  }
}

void HeadEndModel::restart(std::span<const EdgeIndex> failed_edges) {
  start_ordered_run();
  for (BandwidthView* view : {&view_, &stale_view_}) {
    view->clear();
    for (const EdgeIndex edge : failed_edges) {
      view->set_avoided(edge, true);
    }
  }
  finder_.prepare_landmarks();
  stale_finder_.prepare_landmarks();
  involved_tunnels_.clear();
  can_ever_fit_.clear();
  has_contention_ = has_had_shortage_ = false;
  preempting_priority_ = kLowestPriority;
  random_run_count_ = 0;
  other_effort_ = 0;
  past_effort_ = get_search_effort();
  random_.seed(random_run_count_);
}

std::vector<TunnelIndex> HeadEndModel::list_down_tunnels() const {
  std::vector<TunnelIndex> indexes(down_tunnels_.begin(), down_tunnels_.end());
  std::erase_if(indexes, [this](TunnelIndex index) { return !model_.get_tunnels()[index].is_saved; });
  model_.sort_for_setup(indexes);
  return indexes;
}

bool HeadEndModel::is_on_drain(TunnelIndex index) const {
  const ModelTunnel& tunnel = model_.get_tunnels()[index];
  return !model_.list_drained_edges(tunnel.edges).empty() ||
         !model_.list_drained_edges(tunnel.standby_edges).empty();
}

void HeadEndModel::start_ordered_run() {
  blocked_tunnels_.clear();
  for (const TunnelIndex index : changed_tunnels_) {
    const ModelTunnel& initial = initial_.get_tunnels()[index];
    if (const ModelTunnel& tunnel = model_.get_tunnels()[index];
        tunnel.view != initial.view || tunnel.is_saved != initial.is_saved) {
      replace_request(index, *initial.view, initial.is_saved);
    }
    set_path(index, initial.edges, initial.standby_edges);
  }
  involved_tunnels_.merge(std::exchange(changed_tunnels_, {}));
  path_changes_.clear();
  victims_.clear();
  preemptions_.clear();
  recent_victims_.clear();
  has_shortage_ = false;
  deviation_probability_ = 0;
}

bool HeadEndModel::start_random_run(const RunLimits& limits) {
  start_ordered_run();
  deviation_probability_ = 0.7 * draw_fraction();
  const std::uint64_t effort = get_search_effort() - past_effort_ + other_effort_;
  ++random_run_count_;
  return random_run_count_ <= limits.min_run_count ||
         (random_run_count_ <= limits.extended_run_count && effort < limits.max_extended_effort) ||
         (random_run_count_ <= get_max_run_count() &&
          effort < (has_contention_ ? limits.max_contended_effort : limits.max_effort));
}

std::size_t HeadEndModel::get_max_run_count() const {
  const std::size_t tunnel_count = involved_tunnels_.size() + 1;
  return std::min(kRandomRunsPerTunnelPair * tunnel_count * tunnel_count, kMaxRandomRunCount);
}

bool HeadEndModel::is_sample_small() const {
  return random_run_count_ <= get_max_run_count();
}

bool HeadEndModel::has_few_runs() const {
  return random_run_count_ < kMinContendedRunCount;
}

double HeadEndModel::draw_fraction() {
  add_effort(kEffortPerDraw);
  return std::ldexp(random_(), -32);
}

void HeadEndModel::set_path(TunnelIndex index, std::span<const EdgeIndex> edges,
                            std::span<const EdgeIndex> standby_edges) {
  const ModelTunnel& tunnel = model_.get_tunnels()[index];
  path_changes_.push_back({index, tunnel.list_held_edges(), tunnel.view->spec.bandwidth_mbps});
  changed_tunnels_.insert(index);
  if (edges.empty()) {
    down_tunnels_.insert(index);
  } else {
    down_tunnels_.erase(index);
    has_contention_ |= blocked_tunnels_.contains(index);
  }
  model_.set_path(index, edges, standby_edges);
}

void HeadEndModel::replace_request(TunnelIndex index, const TunnelView& view, bool is_saved) {
  set_path(index, {});
  model_.replace_request(index, view, is_saved);
}

bool HeadEndModel::signal_path(const ModelSetup& setup, std::span<const EdgeIndex> edges, bool may_preempt) {
  const std::vector<EdgeIndex>& standby_edges = model_.get_tunnels()[setup.index].standby_edges;
  const bool keeps_standby = setup.request == nullptr && !standby_edges.empty() &&
                             assess_diversity(model_.get_graph(), edges, standby_edges) == Diversity::kNode;
  return signal_paths(setup, edges, keeps_standby ? standby_edges : std::vector<EdgeIndex>(), may_preempt);
}

bool HeadEndModel::signal_paths(const ModelSetup& setup, std::span<const EdgeIndex> active_edges,
                                std::span<const EdgeIndex> standby_edges, bool may_preempt) {
  const TunnelView& view = *get_request(setup).view;
  EdgeList edges(standby_edges.begin(), standby_edges.end());
  edges.insert(edges.end(), active_edges.begin(), active_edges.end());
  // Each LSP claims its own victims. Only if the other one is late do its victims count as gone.
  std::map<TunnelIndex, EdgeList> lost_edges;
  const auto claim_victims = [&](std::span<const EdgeIndex> lsp_edges) {
    EdgeList full_edges;
    std::ranges::copy_if(lsp_edges, std::back_inserter(full_edges), [&](EdgeIndex edge) {
      return model_.get_missing_mbps(setup.index, view.spec.bandwidth_mbps, edge) > 0;
    });
    if (full_edges.empty()) {
      return true;
    }
    const auto victims = may_preempt ? model_.find_victims(setup.index, view.spec, lsp_edges) : std::nullopt;
    for (const TunnelIndex victim : victims.value_or(std::vector<TunnelIndex>())) {
      lost_edges[victim].insert(lost_edges[victim].end(), full_edges.begin(), full_edges.end());
    }
    return victims.has_value();
  };
  const auto preempt_victims = [&] {
    for (const auto& [victim, full_edges] : std::exchange(lost_edges, {})) {
      release_lost_paths(
          victim, [&, &lost = full_edges](EdgeIndex edge) { return std::ranges::count(lost, edge) > 0; });
      record_shortage();
      preempting_priority_ = std::min(preempting_priority_, view.spec.priority);
      recent_victims_.push_back(victim);
      if (!initial_.get_tunnels()[victim].edges.empty()) {
        victims_.insert(victim);
      }
    }
  };
  if (!claim_victims(standby_edges) || !claim_victims(active_edges)) {
    return false;
  }
  for (const EdgeIndex edge :
       may_preempt ? std::span<const EdgeIndex>(edges) : std::span<const EdgeIndex>()) {
    if (model_.get_missing_mbps(setup.index, view.spec.bandwidth_mbps, edge) > 0) {
      preemptions_.emplace(edge, setup.index);
    }
  }
  if (!lost_edges.empty() && !standby_edges.empty() && draw_deviation()) {
    const bool is_standby_first = draw_fraction() < 0.5;
    lost_edges.clear();
    claim_victims(is_standby_first ? standby_edges : active_edges);
    preempt_victims();
    claim_victims(is_standby_first ? active_edges : standby_edges);
  }
  preempt_victims();
  if (setup.request != nullptr) {
    replace_request(setup.index, view);
  }
  set_path(setup.index, std::span(edges).subspan(standby_edges.size()),
           std::span(edges).first(standby_edges.size()));
  return true;
}

bool HeadEndModel::repair_tunnel(TunnelIndex index) {
  if (is_known_to_never_fit(index)) {
    return false;
  }
  const std::vector<EdgeIndex>& edges = model_.get_tunnels()[index].edges;
  const LostRange lost = find_lost_range(view_, {}, edges);
  ModelQuery query(model_, index);
  Exclusions exclusions;
  std::optional<Bypass> bypass = find_bypass(finder_, view_, query.get(), edges, lost, {});
  for (std::uint32_t count = draw_exclusion_count(); bypass && count > 0; --count) {
    exclude_random_edge(bypass->edges, exclusions, query.get());
    if (std::optional<Bypass> other = find_bypass(finder_, view_, query.get(), edges, lost, {})) {
      bypass = std::move(other);
    } else {
      exclusions.pop_back();
    }
  }
  return bypass && signal_path({index}, bypass->apply(edges));
}

bool HeadEndModel::restore_tunnel(TunnelIndex index) {
  if (is_known_to_never_fit(index)) {
    return false;
  }
  const ModelTunnel& tunnel = model_.get_tunnels()[index];
  if (!tunnel.last_edges.empty() && !draw_deviation()) {
    ModelQuery query(model_, index);
    query.get().allows_drained = false;
    if (!check_path(view_, query.get(), tunnel.last_edges)) {
      return signal_path({index}, tunnel.last_edges);
    }
  }
  // Before it preempts, a head-end asks the owners about its own path, but not about a move of its partner.
  const bool is_stale = !tunnel.partners.empty() && draw_deviation();
  const ModelSetup setup{index};
  return set_up_path(setup, AdmissionLevel::kUnreservedOnly, !is_stale) ||
         (tunnel.view->spec.priority < kLowestPriority && set_up_path(setup, AdmissionLevel::kPreempt)) ||
         (is_stale && set_up_path(setup, AdmissionLevel::kUnreservedOnly));
}

bool HeadEndModel::move_tunnel(TunnelIndex index, SetupKind kind, std::span<const EdgeIndex> edges_to_leave) {
  return model_.get_tunnels()[index].standby_edges.empty() ? move_active_path(index, kind, edges_to_leave)
                                                           : move_pair(index, kind, edges_to_leave);
}

bool HeadEndModel::move_active_path(TunnelIndex index, SetupKind kind,
                                    std::span<const EdgeIndex> edges_to_leave) {
  const SetupPolicy& policy = get_setup_policy(kind);
  if (policy.may_move_partners) {
    return set_up_path({index, kind}, AdmissionLevel::kUnreservedOnly);
  }
  const std::vector<EdgeIndex>& edges = model_.get_tunnels()[index].edges;
  const bool leaves_drains = policy.drain_use == DrainUse::kFewerDrains;
  Exclusions excluded_edges(edges_to_leave.begin(), edges_to_leave.end());
  ModelQuery model_query(model_, index);
  PathQuery& query = complete_move_query(model_query, {index, kind}, edges, excluded_edges);
  query.leaves_congested_links = kind == SetupKind::kCongestionMove;
  if (kind == SetupKind::kReoptimization) {
    query.max_metric = describe_path(view_, query, edges).metric - 1;
  }
  const std::optional<Path> path = choose_path(index, query, may_spread_retries({index, kind}, query));
  return path &&
         (!leaves_drains ||
          model_.list_drained_edges(path->edges).size() < model_.list_drained_edges(edges).size()) &&
         signal_path({index, kind}, path->edges);
}

bool HeadEndModel::relieve_congestion(TunnelIndex index) {
  for (const EdgeIndex edge : model_.get_tunnels()[index].list_held_edges()) {
    if (model_.is_congested(edge) && move_tunnel(index, SetupKind::kCongestionMove, {&edge, 1})) {
      return true;
    }
  }
  return false;
}

bool HeadEndModel::restore_down_tunnels() {
  return std::ranges::count_if(list_down_tunnels(), std::bind_front(&HeadEndModel::restore_tunnel, this)) > 0;
}

bool HeadEndModel::can_ever_fit(TunnelIndex index) {
  const auto [answer, is_new] = can_ever_fit_.try_emplace(index);
  if (is_new) {
    const ModelTunnel& tunnel = model_.get_tunnels()[index];
    ModelQuery query(model_, index, tunnel, tunnel.partners);
    query.get().level = AdmissionLevel::kEmptyNetwork;
    answer->second = finder_.find_path(view_, query.get()).has_value();
  }
  return answer->second;
}

bool HeadEndModel::draw_deviation() {
  return draw_fraction() < deviation_probability_;
}

std::uint32_t HeadEndModel::draw_exclusion_count() {
  return draw_deviation() ? 1 + (random_() % kMaxExclusionCount) : 0;
}

void HeadEndModel::exclude_random_edge(std::span<const EdgeIndex> edges, Exclusions& exclusions,
                                       PathQuery& query) {
  exclusions.push_back(edges[random_() % edges.size()]);
  query.excluded_edges = exclusions;
}

std::optional<Path> HeadEndModel::choose_path(TunnelIndex index, PathQuery query, bool allows_detour) {
  std::optional<Path> path = finder_.find_path(view_, query);
  if (!path && query.level != AdmissionLevel::kUncongested) {
    blocked_tunnels_.insert(index);
  }
  // A stale database may lack room for this path, or show a better one that the ledgers then admit too.
  if (path && draw_deviation()) {
    allows_detour = allows_detour || check_path(stale_view_, query, path->edges) ||
                    get_path_cost(describe_path(stale_view_, query, path->edges)) > get_path_cost(*path);
    if (const std::optional<Path> stale_path = stale_finder_.find_path(stale_view_, query);
        stale_path && !check_path(view_, query, stale_path->edges)) {
      path = describe_path(view_, query, stale_path->edges);
    } else if (stale_path) {
      record_shortage();
    }
  }
  Exclusions exclusions(query.excluded_edges.begin(), query.excluded_edges.end());
  for (std::uint32_t count = draw_exclusion_count(); path && count > 0; --count) {
    exclude_random_edge(path->edges, exclusions, query);
    std::optional<Path> other = finder_.find_path(view_, query);
    if (other && (allows_detour ? other->is_drained <= path->is_drained
                                : get_path_cost(*other) <= get_path_cost(*path))) {
      path = std::move(other);
    } else {
      exclusions.pop_back();
    }
  }
  return path;
}

// For a moment, a head-end counts the links of a lost path as its tunnel's own, and so as uncongested.
void HeadEndModel::credit_released_path(TunnelIndex index, ModelQuery& query) {
  if (model_.get_tunnels()[index].edges.empty() && !draw_deviation()) {
    ModelTunnel released = initial_.get_tunnels()[index];
    for (std::vector<EdgeIndex>* edges : {&released.edges, &released.standby_edges}) {
      std::erase_if(*edges, [&](EdgeIndex edge) {
        return view_.get_free_mbps(edge) < released.view->spec.bandwidth_mbps;
      });
    }
    query.add_credits(released);
  }
}

PathQuery& HeadEndModel::complete_query(ModelQuery& query, const ModelSetup& setup, AdmissionLevel level) {
  credit_released_path(setup.index, query);
  query.get().level = level;
  query.get().allows_drained = get_setup_policy(setup.kind).drain_use != DrainUse::kNoDrains;
  // The credit of a lost path admits a tunnel to no drained element.
  query.get().allows_credited_drained =
      query.get().allows_drained || !model_.get_tunnels()[setup.index].edges.empty();
  return query.get();
}

PathQuery& HeadEndModel::complete_move_query(ModelQuery& model_query, const ModelSetup& setup,
                                             std::span<const EdgeIndex> present_edges,
                                             Exclusions& excluded_edges) {
  const SetupPolicy& policy = get_setup_policy(setup.kind);
  if (policy.drain_use == DrainUse::kFewerDrains) {
    excluded_edges = list_other_drained_edges(view_.get_graph(), present_edges);
  }
  PathQuery& query =
      complete_query(model_query, setup,
                     policy.admission == PathAdmission::kUncongested ? AdmissionLevel::kUncongested
                                                                     : AdmissionLevel::kUnreservedOnly);
  query.excluded_edges = excluded_edges;
  return query;
}

const ModelTunnel& HeadEndModel::get_request(const ModelSetup& setup) const {
  return setup.request != nullptr ? *setup.request : model_.get_tunnels()[setup.index];
}

// Whether the setup may get a worse path than the best. A request must avoid what other setups hold only
// briefly: the links of a Path that a later hop refuses, and the former path of a partner that has just
// changed.
bool HeadEndModel::may_take_detour(const ModelSetup& setup) const {
  const ModelTunnel& tunnel = get_request(setup);
  const auto has_left_path = [this](TunnelIndex index) {
    return changed_tunnels_.contains(index) && !initial_.get_tunnels()[index].edges.empty();
  };
  return setup.request != nullptr
             ? has_shortage_ || std::ranges::any_of(tunnel.partners, has_left_path)
             : get_setup_policy(setup.kind).detour_use == DetourUse::kDetour && !tunnel.is_head_end_routed();
}

// Whether links may have refused the setup, so that its search has random costs (is_racing in
// core/tunnels/path_selector.cc). In a preempting search, those choose the victims too.
bool HeadEndModel::may_spread_retries(const ModelSetup& setup, PathQuery query) {
  if (deviation_probability_ == 0 || (get_setup_policy(setup.kind).work_class == WorkClass::kMove &&
                                      setup.kind != SetupKind::kReoptimization)) {
    return false;
  }
  // Before it preempts, a head-end tries the unreserved paths of its stale database.
  const bool may_preempt =
      std::exchange(query.level, AdmissionLevel::kUnreservedOnly) == AdmissionLevel::kPreempt;
  return has_shortage_ || (may_preempt && stale_finder_.find_path(stale_view_, query));
}

bool HeadEndModel::signal_suggestion(const ModelSetup& setup, std::span<const EdgeIndex> edges,
                                     bool allows_drained) {
  ModelQuery query(model_, setup.index, get_request(setup));
  complete_query(query, setup, AdmissionLevel::kIgnoreBandwidth).allows_drained = allows_drained;
  if (edges.empty() || needs_pair(setup) || check_path(view_, query.get(), edges)) {
    return false;
  }
  // The Path that another hop refuses may hold the bandwidth just then.
  const bool is_own_path = std::ranges::equal(edges, model_.get_tunnels()[setup.index].edges);
  if ((has_shortage_ && !is_own_path && draw_deviation()) || !signal_path(setup, edges)) {
    record_shortage();
    return false;
  }
  return true;
}

bool HeadEndModel::has_stale_path(const ModelSetup& setup) {
  ModelQuery model_query(model_, setup.index, get_request(setup));
  const PathQuery& query = complete_query(model_query, setup, AdmissionLevel::kUnreservedOnly);
  return needs_pair(setup) ? find_protected_pair(stale_finder_, stale_view_, query).has_value()
                           : stale_finder_.find_path(stale_view_, query).has_value();
}

bool HeadEndModel::set_up_path(const ModelSetup& setup, AdmissionLevel level, bool may_move_partners) {
  if (needs_pair(setup)) {
    return set_up_pair(setup, level) ||
           (may_move_partners && move_partners(setup, level, /*avoids_drains=*/false));
  }
  const bool may_preempt = level == AdmissionLevel::kPreempt;
  ModelQuery query(model_, setup.index, get_request(setup));
  complete_query(query, setup, level);
  const bool allows_detour =
      (!may_preempt && may_take_detour(setup)) || may_spread_retries(setup, query.get());
  const std::optional<Path> path = choose_path(setup.index, query.get(), allows_detour);
  if (!path) {
    return may_move_partners && move_partners(setup, level, /*avoids_drains=*/false);
  }
  return (path->is_drained && query.get().allows_drained && may_move_partners && !may_preempt &&
          move_partners(setup, level, /*avoids_drains=*/true)) ||
         signal_path(setup, path->edges, may_preempt);
}

std::vector<TunnelIndex> HeadEndModel::list_movable_partners(const ModelSetup& setup) const {
  std::vector<TunnelIndex> partners = get_request(setup).partners;
  std::erase_if(partners, [this](TunnelIndex index) {
    return model_.get_tunnels()[index].edges.empty() || model_.get_tunnels()[index].is_protected();
  });
  std::ranges::sort(partners, {}, [this](TunnelIndex index) { return model_.get_tunnels()[index].id; });
  partners.erase(std::ranges::unique(partners).begin(), partners.end());
  return partners;
}

std::string HeadEndModel::explain_impossible_swap(const ModelSetup& setup) {
  const std::vector<TunnelIndex> partners = list_movable_partners(setup);
  if (partners.empty() || model_.get_tunnels()[setup.index].edges.empty() || needs_pair(setup)) {
    return {};
  }
  ModelQuery query(model_, setup.index, get_request(setup), partners);
  for (const TunnelIndex partner : partners) {
    query.add_partner_credits(model_.get_tunnels()[partner]);
  }
  complete_query(query, setup, AdmissionLevel::kPreempt).allows_credited_drained = false;
  const std::optional<DiverseSet> set =
      choose_diverse_set(setup, query.get(), partners, {&setup.index, 1}, /*credits_swapped=*/true);
  return set && !set->partner_paths.empty()
             ? describe_impossible_swap(
                   model_.get_tunnels()[partners[set->partner_paths.front().first]].view->name)
             : std::string();
}

bool HeadEndModel::move_partners(const ModelSetup& setup, AdmissionLevel level, bool avoids_drains) {
  const ModelTunnel& tunnel = get_request(setup);
  const std::vector<TunnelIndex> partners = list_movable_partners(setup);
  if (partners.empty()) {
    return false;
  }
  ModelQuery model_query(model_, setup.index, tunnel, partners);
  PathQuery& query = complete_query(model_query, setup, level);
  if (avoids_drains) {
    query.allows_drained = query.allows_credited_drained = false;
  }
  std::optional<DiverseSet> set = choose_diverse_set(setup, query, partners);
  if (!set) {  // The partners may move first, which frees their bandwidth.
    ModelQuery credited(model_, setup.index, tunnel, partners);
    complete_query(credited, setup, level).allows_drained = query.allows_drained;
    for (const TunnelIndex partner : partners) {
      credited.add_partner_credits(model_.get_tunnels()[partner]);
    }
    credited.get().allows_credited_drained = false;
    set = choose_diverse_set(setup, credited.get(), partners);
  }
  const auto move_partner = [&](const auto& move) {
    return signal_path({partners[move.first], SetupKind::kPartnerMove}, move.second.edges);
  };
  const bool may_preempt = level == AdmissionLevel::kPreempt;
  if (set) {
    return std::ranges::all_of(set->partner_paths, move_partner) &&
           (set->standby ? signal_paths(setup, set->first.edges, set->standby->edges, may_preempt)
                         : signal_path(setup, set->first.edges, may_preempt));
  }
  // In a swap, the partners hold their present paths until the tunnel has its new one.
  set = model_.get_tunnels()[setup.index].edges.empty() || needs_pair(setup)
            ? std::nullopt
            : choose_diverse_set(setup, query, partners, {&setup.index, 1});
  return set && signal_path(setup, set->first.edges, may_preempt) &&
         std::ranges::all_of(set->partner_paths, move_partner);
}

// The search for a set returns the first solution, which ties decide, and not the best one.
std::optional<DiverseSet> HeadEndModel::choose_diverse_set(const ModelSetup& setup, PathQuery query,
                                                           std::span<const TunnelIndex> partners,
                                                           std::span<const TunnelIndex> swapped,
                                                           bool credits_swapped) {
  const ModelTunnel& request = get_request(setup);
  const auto find_set = needs_pair(setup) ? find_protected_diverse_set : find_diverse_set;
  std::vector<std::span<const EdgeIndex>> present_paths(partners.size());
  std::ranges::transform(partners, present_paths.begin(),
                         [this](TunnelIndex index) { return std::span(model_.get_tunnels()[index].edges); });
  std::vector<Diversity> diversities(partners.size());
  std::ranges::transform(partners, diversities.begin(),
                         [&](TunnelIndex index) { return model_.get_required_diversity(request, index); });
  Exclusions own_exclusions;
  std::vector<Exclusions> partner_exclusions(partners.size());
  std::optional<ModelQuery> partner_query;
  const auto make_partner_query = [&](std::size_t index) {
    partner_query.emplace(model_, partners[index], model_.get_tunnels()[partners[index]], swapped);
    if (credits_swapped) {
      partner_query->add_credits(model_.get_tunnels()[swapped.front()]);
    }
    PartnerQuery result{partner_query->get()};
    result.may_follow = swapped.empty();
    result.query.allows_drained = false;
    result.query.allows_credited_drained = !credits_swapped;
    result.query.excluded_edges = partner_exclusions[index];
    for (const TunnelIndex other : model_.get_tunnels()[partners[index]].partners) {
      if (const auto match = std::ranges::find(partners, other); match != partners.end()) {
        result.diverse_indexes.push_back(static_cast<std::size_t>(match - partners.begin()));
        if (model_.get_required_diversity(model_.get_tunnels()[partners[index]], other) == Diversity::kNode) {
          result.node_diverse_indexes.push_back(result.diverse_indexes.back());
        }
      }
    }
    return result;
  };
  std::optional<DiverseSet> set =
      find_set(finder_, view_, query, present_paths, make_partner_query, diversities);
  while (set && draw_deviation()) {
    if (const std::size_t choice = random_() % (set->partner_paths.size() + 1); choice == 0) {
      exclude_random_edge(set->first.edges, own_exclusions, query);
    } else {
      const auto& [index, path] = set->partner_paths[choice - 1];
      partner_exclusions[index].push_back(path.edges[random_() % path.edges.size()]);
    }
    std::optional<DiverseSet> other =
        find_set(finder_, view_, query, present_paths, make_partner_query, diversities);
    if (!other) {
      break;
    }
    set = std::move(other);
  }
  return set;
}

}  // namespace pomona
