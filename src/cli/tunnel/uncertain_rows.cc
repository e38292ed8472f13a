#include "cli/tunnel/uncertain_rows.h"

#include <ranges>

#include "cli/tunnel/diversity_groups.h"
#include "core/paths/diverse_pair.h"
#include "prediction/model_query.h"

namespace pomona {
namespace {

// Each row is a tunnel without a path or a partner, under its name with this suffix.
constexpr const char* kRowSuffix = " row";

struct Reservation {
  EdgeIndex edge = kNoEdge;
  Priority priority = kLowestPriority;
  Mbps delta_mbps = 0;
};

struct Row {
  std::size_t index = 0;
  TunnelName name;
  const TunnelSpec* spec = nullptr;
  TunnelIndex tunnel = 0;
  std::optional<TunnelIndex> saved_tunnel;
  bool is_admitted = false;      // By the dry run.
  bool may_be_admitted = false;  // By the real run.
  // The paths that it takes unless they lack bandwidth, and what it reserves there.
  std::set<EdgeIndex> preferred_edges;
  std::vector<Reservation> reservations;
};

// The tunnels that diverse_from connects.
struct Group {
  std::vector<Row*> rows;
  std::vector<TunnelIndex> unchanged_tunnels;
  std::size_t member_count = 0;
  std::size_t change_count = 0;  // Of its rows, its deletions, and its tunnels that move by themselves.
  Mbps bandwidth_mbps = 0;       // Of all its members.
  Priority lowest_priority = 0;
  bool has_saved_tunnel = false;
  bool is_displaced = false;  // Its tunnels may take any paths.
  bool is_uncertain = false;
};

struct SearchModel {
  explicit SearchModel(const ReportedNetwork& network) : model(network) {}

  NetworkModel model;
  BandwidthView view{model.get_graph()};
  PathFinder finder{model.get_graph(), RouterId{}};
};

ReportedNetwork append_rows(ReportedNetwork network, const ChangePlan& plan, const ChangeOptions& options) {
  for (const auto& [name, spec] : index_submitted_specs(plan)) {
    TunnelView& row = network.tunnels.emplace_back(
        TunnelView{.name = name.name + kRowSuffix, .head_end = name.head_end, .spec = *spec});
    row.spec.constraints.diverse_from.clear();
    if (const auto path = options.paths.find(name); path != options.paths.end()) {
      row.last_path = path->second;
    }
  }
  return network;
}

class CertaintyChecker {
 public:
  CertaintyChecker(const ChangePlan& plan, const NetworkState& network, const ChangeOptions& options,
                   ReportedNetwork live_network)
      : plan_(plan),
        options_(options),
        diversity_(find_diversity_groups(plan, network)),
        groups_(diversity_.group_count),
        network_(append_rows(std::move(live_network), plan, options)) {
    for (TunnelIndex index = 0; index < worst_.model.get_tunnels().size(); ++index) {
      tunnels_.emplace(worst_.model.get_tunnels()[index].get_name(), index);
    }
  }

  std::set<std::size_t> check_rows(const std::set<std::size_t>& row_indexes, const ChangeResults& results) {
    for (const std::size_t index : row_indexes) {
      add_row(index, !results.row_errors.contains(index) && !results.down_reasons.contains(index));
    }
    add_group_members();
    release_movable_tunnels();
    free_bandwidth();
    for (const std::vector<Submission>& wave : plan_.waves) {
      check_wave(wave);
    }
    for (const auto& [name, row] : rows_) {
      // The victims of a preemption leave all their links.
      const Group& group = get_group(name);
      if (!row.is_admitted && (row.may_be_admitted || group.is_uncertain || may_be_victim(group)) &&
          has_best_path(row, {}, std::min(row.spec->priority, preempting_priority_))) {
        uncertain_rows_.insert(row.index);
      }
    }
    return std::move(uncertain_rows_);
  }

 private:
  void add_row(std::size_t index, bool is_admitted) {
    const TunnelRequest& request = plan_.rows[index].request;
    const TunnelName name{request.head_end, request.name};
    Row& row = rows_[name] = {.index = index,
                              .name = name,
                              .spec = &request.spec,
                              .tunnel = tunnels_.at({name.head_end, name.name + kRowSuffix}),
                              .saved_tunnel = find_tunnel(name),
                              .is_admitted = is_admitted};
    get_group(name).rows.push_back(&row);
  }

  void add_group_members() {
    for (const auto& [name, group_index] : diversity_.group_indexes) {
      Group& group = groups_[group_index];
      const Row* row = find_row(name);
      const std::optional<TunnelIndex> saved = find_tunnel(name);
      ++group.member_count;
      group.has_saved_tunnel |= saved.has_value();
      if (row != nullptr || is_deleted(name)) {
        ++group.change_count;
      } else if (saved) {
        group.unchanged_tunnels.push_back(*saved);
      }
      Mbps bandwidth_mbps = 0;
      for (const TunnelSpec* spec :
           {row != nullptr ? row->spec : nullptr, saved && !is_deleted(name) ? &get_spec(*saved) : nullptr}) {
        if (spec != nullptr) {
          bandwidth_mbps = std::max(bandwidth_mbps, spec->bandwidth_mbps);
          group.lowest_priority = std::max(group.lowest_priority, spec->priority);
        }
      }
      group.bandwidth_mbps += bandwidth_mbps;
    }
  }

  // Builds best_: each release may admit a refused row, or give another tunnel a better path.
  void release_movable_tunnels() {
    std::map<TunnelIndex, PathRank> candidates = list_tunnels_with_detours();
    for (const TunnelName& name : plan_.deletions) {
      if (const auto index = find_tunnel(name)) {
        best_.model.set_path(*index, {});
      }
    }
    // A restore takes down a tunnel whose row has no path, and returns others to their paths.
    for (const auto& [name, index] : tunnels_) {
      const auto path = options_.paths.find(name);
      if ((options_.is_backup && rows_.contains(name)) ||
          (path != options_.paths.end() && path->second != best_.model.get_tunnels()[index].view->path)) {
        best_.model.set_path(index, {});
      }
    }
    for (bool is_stable = false; !std::exchange(is_stable, true);) {
      for (auto& [name, row] : rows_) {
        if (!row.may_be_admitted &&
            (row.is_admitted || has_best_path(row, find_binding_partner(row), row.spec->priority))) {
          release_row(row);
          is_stable = false;
        }
      }
      const std::size_t moved_count = std::erase_if(candidates, [this](const auto& candidate) {
        const bool may_move = rank_available_path(best_, candidate.first) < candidate.second;
        if (may_move) {
          release_moving_tunnel(candidate.first);
        }
        return may_move;
      });
      is_stable = is_stable && moved_count == 0;
    }
  }

  // The less, the better: whether there is no path, its drained elements, and its metric.
  using PathRank = std::tuple<bool, std::size_t, std::uint64_t>;

  [[nodiscard]] PathRank rank_path(std::span<const EdgeIndex> edges) const {
    std::uint64_t metric = 0;
    for (const EdgeIndex edge : edges) {
      metric += worst_.model.get_graph().get_edge(edge).metric;
    }
    return {edges.empty(), worst_.model.list_drained_edges(edges).size(), metric};
  }

  PathRank rank_available_path(SearchModel& search, TunnelIndex index) const {
    ModelQuery query(search.model, index);
    if (get_edges(index).empty()) {
      query.get().level = AdmissionLevel::kPreempt;
    }
    return rank_path(search.finder.find_path(search.view, query.get()).value_or(Path()).edges);
  }

  // Returns the unchanged tunnels that lack their best path, each with the rank that it can reach already.
  std::map<TunnelIndex, PathRank> list_tunnels_with_detours() {
    std::map<TunnelIndex, PathRank> ranks;
    if (plan_.deletions.empty() && std::ranges::none_of(rows_, [this](const auto& entry) {
          return get_group(entry.first).has_saved_tunnel;
        })) {
      return ranks;  // New tunnels release nothing.
    }
    for (const auto& [name, index] : tunnels_) {
      const Row* row = find_row(name);
      if (!diversity_.group_indexes.contains(name) || is_deleted(name) ||
          (row != nullptr && !get_edges(index).empty())) {
        continue;
      }
      ModelQuery query(worst_.model, index);
      query.get().level = AdmissionLevel::kIgnoreBandwidth;
      query.get().diverse_links = {};
      query.get().diverse_srlgs = {};
      const PathRank rank = rank_path(get_edges(index));
      if (rank_path(worst_.finder.find_path(worst_.view, query.get()).value_or(Path()).edges) < rank) {
        // A tunnel that is down may be about to return.
        ranks.emplace(index,
                      get_edges(index).empty() ? rank : std::min(rank, rank_available_path(worst_, index)));
      }
    }
    return ranks;
  }

  void release_row(Row& row) {
    row.may_be_admitted = true;
    if (row.saved_tunnel) {
      best_.model.set_path(*row.saved_tunnel, {});
    }
    if (is_decrease(row)) {
      return;
    }
    for (const TunnelName& partner : diversity_.partners.at(row.name)) {
      if (const auto index = find_tunnel(partner)) {
        best_.model.set_path(*index, {});
      }
    }
  }

  void release_moving_tunnel(TunnelIndex index) {
    best_.model.set_path(index, {});
    Group& group = get_group(best_.model.get_tunnels()[index].get_name());
    ++group.change_count;
    displace_group(group);
    if (ModelQuery query(worst_.model, index);
        get_edges(index).empty() && !worst_.finder.find_path(worst_.view, query.get())) {
      preempting_priority_ = std::min(preempting_priority_, get_spec(index).priority);
    }
  }

  // Returns a partner that the row must be diverse from in any order of the requests.
  [[nodiscard]] std::optional<TunnelIndex> find_binding_partner(const Row& row) const {
    for (const TunnelName& name : diversity_.partners.at(row.name)) {
      const bool is_named = row.spec->constraints.diverse_from == name.name;
      const std::optional<TunnelIndex> saved = find_tunnel(name);
      if (const Row* partner = find_row(name)) {
        if (is_named && !saved) {
          return partner->tunnel;
        }
      } else if (saved && !is_deleted(name) && !get_edges(*saved).empty() &&
                 (is_named || get_spec(*saved).constraints.diverse_from == row.name.name)) {
        return saved;
      }
    }
    return std::nullopt;
  }

  bool has_best_path(const Row& row, std::optional<TunnelIndex> partner, Priority priority) {
    ModelQuery query(best_.model, row.tunnel);
    complete_query(query, best_, row, AdmissionLevel::kPreempt).priority = priority;
    if (!partner) {
      return best_.finder.find_path(best_.view, query.get()).has_value();
    }
    ModelQuery partner_query(best_.model, *partner, best_.model.get_tunnels()[*partner],
                             {row.saved_tunnel ? &*row.saved_tunnel : nullptr, row.saved_tunnel ? 1U : 0U});
    partner_query.get().level = AdmissionLevel::kPreempt;
    return find_diverse_pair(best_.finder, best_.view, query.get(), partner_query.get()).has_value();
  }

  void free_bandwidth() {
    for (const TunnelName& name : plan_.deletions) {
      if (const auto index = find_tunnel(name)) {
        worst_.model.set_path(*index, {});
      }
    }
    for (const auto& [name, row] : rows_) {
      if (is_decrease(row) && row.saved_tunnel) {
        const TunnelSpec& saved = get_spec(*row.saved_tunnel);
        for (const EdgeIndex edge : get_edges(*row.saved_tunnel)) {
          worst_.model.add_reservation(edge, saved.priority, -saved.bandwidth_mbps);
          worst_.model.add_reservation(edge, row.spec->priority, row.spec->bandwidth_mbps);
        }
      }
    }
  }

  // A later wave changes no admission of this one.
  void check_wave(std::span<const Submission> wave) {
    std::vector<Row*> rows;
    for (const Submission& submission : wave) {
      const TunnelRequest& request = plan_.rows[submission.row_index].request;
      if (const auto row = rows_.find({request.head_end, request.name});
          row != rows_.end() && row->second.may_be_admitted && !is_decrease(row->second)) {
        reserve_preferred_paths(*rows.emplace_back(&row->second));
      }
    }
    for (bool is_stable = false; !is_stable;) {
      std::vector<Row*> contested = rows;
      std::erase_if(contested, [this](const Row* row) { return !is_contested(*row); });
      for (const Row* row : contested) {
        displace_group(get_group(row->name));
      }
      is_stable = contested.empty();
    }
    for (const Row* row : rows) {
      Group& group = get_group(row->name);
      const bool needs_preemption =
          group.is_displaced && !has_worst_path(*row, AdmissionLevel::kUnreservedOnly);
      group.is_uncertain |= !row->is_admitted || has_refused_partner(*row) ||
                            (group.member_count > 2 && group.change_count > 1) ||
                            (needs_preemption && !has_worst_path(*row, AdmissionLevel::kPreempt));
      if (needs_preemption) {
        preempting_priority_ = std::min(preempting_priority_, row->spec->priority);
      }
    }
    for (const Row* row : rows) {
      Group& group = get_group(row->name);
      group.is_uncertain |= may_be_victim(group);
      if (row->is_admitted && group.is_uncertain) {
        uncertain_rows_.insert(row->index);
      }
    }
  }

  void reserve_preferred_paths(Row& row) {
    Group& group = get_group(row.name);
    if (group.is_displaced || !row.preferred_edges.empty()) {
      return;
    }
    const std::vector<EdgeIndex>& backup_edges = worst_.model.get_tunnels()[row.tunnel].last_edges;
    const std::optional<Path> path = find_diverse_path(row, AdmissionLevel::kIgnoreBandwidth, 0);
    const auto is_usable = [this](EdgeIndex edge) {
      return worst_.model.get_graph().get_edge(edge).is_usable;
    };
    if (!backup_edges.empty() && std::ranges::all_of(backup_edges, is_usable) &&
        (group.member_count == 1 || !group.has_saved_tunnel)) {
      row.preferred_edges.insert(backup_edges.begin(), backup_edges.end());
    } else if (path && backup_edges.empty() && (group.member_count <= 2 || group.change_count == 1)) {
      row.preferred_edges.insert(path->edges.begin(), path->edges.end());
    } else {
      displace_group(group);
      return;
    }
    if (row.saved_tunnel) {
      // A change keeps the present path if it can, and shares the reservations there.
      const TunnelSpec& saved = get_spec(*row.saved_tunnel);
      for (const EdgeIndex edge : get_edges(*row.saved_tunnel)) {
        if (saved.tail_end == row.spec->tail_end || row.preferred_edges.contains(edge)) {
          row.preferred_edges.insert(edge);
          row.reservations.push_back(
              {edge, saved.priority, -std::min(saved.bandwidth_mbps, row.spec->bandwidth_mbps)});
        }
      }
    }
    for (const EdgeIndex edge : row.preferred_edges) {
      row.reservations.push_back({edge, row.spec->priority, row.spec->bandwidth_mbps});
    }
    for (const Reservation& reservation : row.reservations) {
      worst_.model.add_reservation(reservation.edge, reservation.priority, reservation.delta_mbps);
    }
  }

  [[nodiscard]] bool is_contested(const Row& row) const {
    return std::ranges::any_of(row.reservations, [this](const Reservation& reservation) {
      return worst_.model.get_graph().get_edge(reservation.edge).free_mbps < displaced_mbps_;
    });
  }

  void displace_group(Group& group) {
    if (std::exchange(group.is_displaced, true)) {
      return;
    }
    displaced_mbps_ += group.bandwidth_mbps;
    for (Row* row : group.rows) {
      for (const Reservation& reservation : std::exchange(row->reservations, {})) {
        worst_.model.add_reservation(reservation.edge, reservation.priority, -reservation.delta_mbps);
      }
    }
  }

  // For a row of a displaced group: whether it has a path even if all other displaced tunnels share it.
  bool has_worst_path(const Row& row, AdmissionLevel level) {
    const Group& group = get_group(row.name);
    const Mbps extra_mbps = displaced_mbps_ - group.bandwidth_mbps;
    const bool has_pair_of_rows = group.rows.size() == 2;
    if (group.rows.size() == 1 &&
        (group.member_count == 1 || group.change_count == 1 || group.unchanged_tunnels.empty()) &&
        find_diverse_path(row, level, extra_mbps)) {
      return true;
    }
    // The head-end moves one partner out of the way. Two saved tunnels may each be in the way of the other.
    if (group.member_count != 2 ||
        (has_pair_of_rows ? group.has_saved_tunnel : group.unchanged_tunnels.empty())) {
      return false;
    }
    ModelQuery query(worst_.model, row.tunnel);
    ModelQuery partner_query(worst_.model, has_pair_of_rows
                                               ? group.rows[group.rows[0] == &row ? 1 : 0]->tunnel
                                               : group.unchanged_tunnels.front());
    complete_query(query, worst_, row, level).bandwidth_mbps += extra_mbps;
    partner_query.get().bandwidth_mbps += extra_mbps;
    partner_query.get().allows_drained = false;
    partner_query.get().allows_credited_drained = true;
    return find_diverse_pair(worst_.finder, worst_.view, query.get(), partner_query.get()).has_value();
  }

  // The path is diverse from the present and the preferred paths of the row's partners.
  std::optional<Path> find_diverse_path(const Row& row, AdmissionLevel level, Mbps extra_mbps) {
    std::vector<EdgeIndex> edges;
    for (const TunnelName& name : diversity_.partners.at(row.name)) {
      if (const auto saved = find_tunnel(name)) {
        std::ranges::copy(get_edges(*saved), std::back_inserter(edges));
      }
      if (const Row* partner = find_row(name)) {
        std::ranges::copy(partner->preferred_edges, std::back_inserter(edges));
      }
    }
    const Risks risks = collect_risks(worst_.model.get_graph(), edges);
    ModelQuery query(worst_.model, row.tunnel);
    complete_query(query, worst_, row, level).bandwidth_mbps += extra_mbps;
    query.get().diverse_links = risks.links;
    query.get().diverse_srlgs = risks.srlgs;
    return worst_.finder.find_path(worst_.view, query.get());
  }

  PathQuery& complete_query(ModelQuery& query, const SearchModel& search, const Row& row,
                            AdmissionLevel level) const {
    if (row.saved_tunnel) {
      query.add_credits(search.model.get_tunnels()[*row.saved_tunnel]);
    }
    query.get().level = level;
    // best_ has no credits for a released path, which may be drained.
    query.get().allows_drained =
        options_.is_backup || (row.saved_tunnel && &search == &best_ &&
                               !search.model.list_drained_edges(get_edges(*row.saved_tunnel)).empty());
    query.get().allows_credited_drained = true;
    return query.get();
  }

  // The preview of a row assumes the row of its partner.
  [[nodiscard]] bool has_refused_partner(const Row& row) const {
    return std::ranges::any_of(diversity_.partners.at(row.name), [&](const TunnelName& name) {
      const Row* partner = find_row(name);
      return partner != nullptr && !partner->is_admitted &&
             (partner->saved_tunnel || row.spec->constraints.diverse_from == name.name);
    });
  }

  [[nodiscard]] bool may_be_victim(const Group& group) const {
    return group.lowest_priority > preempting_priority_;
  }

  [[nodiscard]] bool is_decrease(const Row& row) const {
    return row.is_admitted && std::ranges::binary_search(plan_.decreases, row.index);
  }

  [[nodiscard]] bool is_deleted(const TunnelName& name) const {
    return std::ranges::binary_search(plan_.deletions, name);
  }

  Group& get_group(const TunnelName& name) { return groups_[diversity_.group_indexes.at(name)]; }

  [[nodiscard]] const Row* find_row(const TunnelName& name) const {
    const auto row = rows_.find(name);
    return row == rows_.end() ? nullptr : &row->second;
  }

  [[nodiscard]] std::optional<TunnelIndex> find_tunnel(const TunnelName& name) const {
    const auto index = tunnels_.find(name);
    return index == tunnels_.end() ? std::nullopt : std::optional(index->second);
  }

  [[nodiscard]] const TunnelSpec& get_spec(TunnelIndex index) const {
    return worst_.model.get_tunnels()[index].view->spec;
  }

  // Empty for a deleted tunnel after free_bandwidth.
  [[nodiscard]] std::span<const EdgeIndex> get_edges(TunnelIndex index) const {
    return worst_.model.get_tunnels()[index].edges;
  }

  const ChangePlan& plan_;
  const ChangeOptions& options_;
  DiversityGroups diversity_;
  std::vector<Group> groups_;
  ReportedNetwork network_;
  SearchModel best_{network_};   // Without the tunnels that can move.
  SearchModel worst_{network_};  // With every present path, and the preferred paths of the rows.
  std::map<TunnelName, TunnelIndex> tunnels_;
  std::map<TunnelName, Row> rows_;
  Mbps displaced_mbps_ = 0;                         // It may arrive on any link.
  Priority preempting_priority_ = kLowestPriority;  // The highest of a tunnel that may have to preempt.
  std::set<std::size_t> uncertain_rows_;
};

}  // namespace

std::set<std::size_t> list_interacting_rows(const ChangePlan& plan, const NetworkState& network,
                                            const ChangeResults& results) {
  std::set<std::size_t> row_indexes;
  for (const Submission& submission : plan.waves | std::views::join) {
    const auto error = results.row_errors.find(submission.row_index);
    if (needs_path(plan.rows[submission.row_index].request, network) &&
        (error == results.row_errors.end() || error->second.code == ErrorCode::kRefused)) {
      row_indexes.insert(submission.row_index);
    }
  }
  return row_indexes.size() + plan.deletions.size() > 1 || !results.down_reasons.empty()
             ? row_indexes
             : std::set<std::size_t>();
}

std::set<std::size_t> list_uncertain_rows(const ChangePlan& plan, const NetworkState& network,
                                          const ChangeOptions& options, const ChangeResults& results,
                                          ReportedNetwork live_network) {
  return CertaintyChecker(plan, network, options, std::move(live_network))
      .check_rows(list_interacting_rows(plan, network, results), results);
}

}  // namespace pomona
