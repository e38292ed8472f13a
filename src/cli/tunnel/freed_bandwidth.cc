#include "cli/tunnel/freed_bandwidth.h"

#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include <ranges>

#include "core/paths/diverse_pair.h"
#include "prediction/model_query.h"

namespace pomona {
namespace {

// Each row is a tunnel without a path. The saved tunnel of its name keeps its path, under a name with this
// suffix.
constexpr const char* kSavedSuffix = " saved";
constexpr const char* kNoPathMessage =
    "no path has room after the deletions and decreases, and the return of the tunnels that are down";

ReportedNetwork add_rows(ReportedNetwork network, const ChangePlan& plan) {
  const auto specs = index_submitted_specs(plan);
  // A down tunnel that is decreased keeps no more than its row, and rows are tried without each other.
  std::erase_if(network.tunnels, [&](const TunnelView& tunnel) {
    const auto row = specs.find({tunnel.head_end, tunnel.name});
    return !tunnel.is_up && row != specs.end() && row->second->bandwidth_mbps < tunnel.spec.bandwidth_mbps;
  });
  for (TunnelView& tunnel : network.tunnels) {
    if (specs.contains({tunnel.head_end, tunnel.name})) {
      tunnel.name += kSavedSuffix;
      tunnel.spec.constraints.diverse_from.clear();
    }
  }
  for (const auto& [tunnel, spec] : specs) {
    network.tunnels.push_back({.name = tunnel.name, .head_end = tunnel.head_end, .spec = *spec});
  }
  return network;
}

class RowModel {
 public:
  RowModel(ReportedNetwork network, const ChangePlan& plan, const NetworkState& saved, bool allows_drained)
      : plan_(plan),
        saved_tunnels_(saved.tunnels),
        allows_drained_(allows_drained),
        network_(add_rows(std::move(network), plan)) {
    for (TunnelIndex index = 0; index < model_.get_tunnels().size(); ++index) {
      indexes_.emplace(model_.get_tunnels()[index].get_name(), index);
    }
  }

  void free_bandwidth() {
    for (const TunnelName& tunnel : plan_.deletions) {
      if (const auto index = indexes_.find(tunnel); index != indexes_.end()) {
        model_.set_path(index->second, {});
      }
    }
    for (const std::size_t row_index : plan_.decreases) {
      const TunnelRequest& request = plan_.rows[row_index].request;
      if (const ModelTunnel* saved = find_saved({request.head_end, request.name})) {
        for (const EdgeIndex edge : saved->edges) {
          model_.add_reservation(edge, saved->view->spec.priority,
                                 request.spec.bandwidth_mbps - saved->view->spec.bandwidth_mbps);
        }
      }
    }
  }

  // Returns those of `row_indexes` that have no path once the saved tunnels that are down have taken the
  // freed bandwidth. With `head_end`, only its tunnels do.
  std::set<std::size_t> list_rows_without_path(const std::vector<std::size_t>& row_indexes,
                                               const std::optional<std::string>& head_end = {}) {
    std::vector<TunnelIndex> down;
    for (const auto& [name, index] : indexes_) {
      const ModelTunnel& tunnel = model_.get_tunnels()[index];
      if (tunnel.edges.empty() && tunnel.view->revision != kNoRevision &&
          (!head_end || name.head_end == head_end) && !std::ranges::binary_search(plan_.deletions, name)) {
        down.push_back(index);
      }
    }
    model_.sort_for_setup(down);
    for (const TunnelIndex index : down) {
      ModelQuery query(model_, index);
      const Risks risks = collect_risks(model_.get_graph(), list_partner_edges(index));
      query.get().diverse_links = risks.links;
      query.get().diverse_srlgs = risks.srlgs;
      query.get().level = AdmissionLevel::kPreempt;
      model_.set_path(index, finder_.find_path(view_, query.get()).value_or(Path()).edges);
    }
    std::set<std::size_t> rows;
    std::ranges::remove_copy_if(row_indexes, std::inserter(rows, rows.end()),
                                std::bind_front(&RowModel::has_path, this));
    for (const TunnelIndex index : down) {
      model_.set_path(index, {});
    }
    return rows;
  }

  bool has_path(std::size_t row_index) {
    const TunnelRequest& request = plan_.rows[row_index].request;
    const TunnelIndex index = indexes_.at({request.head_end, request.name});
    ModelQuery query(model_, index);
    const auto partner = indexes_.find({request.head_end, request.spec.constraints.diverse_from});
    if (partner == indexes_.end() || model_.get_tunnels()[partner->second].view->revision != kNoRevision) {
      return finder_.find_path(view_, complete_query(query, index)) ||
             std::ranges::any_of(model_.get_tunnels()[index].partners,
                                 std::bind_front(&RowModel::can_move_partner, this, index));
    }
    // A new partner changes first, which frees its present path.
    if (const ModelTunnel* saved = find_saved(partner->first);
        saved != nullptr && std::ranges::count(plan_.changed_pairs, row_index,
                                               &std::pair<std::size_t, std::size_t>::second) == 0) {
      query.add_credits(*saved);
    }
    ModelQuery partner_query(model_, partner->second);
    return find_diverse_pair(finder_, view_, complete_query(query, index),
                             complete_query(partner_query, partner->second))
        .has_value();
  }

  // For the rows of a saved pair: whether they have new paths of which the first is also diverse from the
  // present path of the second, or from one to which the second can move before.
  bool can_change_first(std::size_t first_row, std::size_t second_row) {
    const TunnelName first{plan_.rows[first_row].request.head_end, plan_.rows[first_row].request.name};
    const TunnelName second{first.head_end, plan_.rows[second_row].request.name};
    const ModelTunnel* saved_first = find_saved(first);
    const ModelTunnel* saved_second = find_saved(second);
    if (saved_first == nullptr || saved_second == nullptr) {
      return true;
    }
    const auto avoid_edges = [this](ModelQuery& query, Risks& risks, std::span<const EdgeIndex> edges) {
      risks = collect_risks(model_.get_graph(), edges);
      query.get().diverse_links = risks.links;
      query.get().diverse_srlgs = risks.srlgs;
    };
    ModelQuery first_query(model_, indexes_.at(first));
    ModelQuery second_query(model_, indexes_.at(second));
    complete_query(first_query, indexes_.at(first));
    complete_query(second_query, indexes_.at(second));
    Risks risks;
    if (auto pair = find_diverse_pair(finder_, view_, first_query.get(), second_query.get())) {
      std::ranges::copy(saved_first->edges, std::back_inserter(pair->first.edges));
      ModelQuery move_query(model_, indexes_.at(saved_second->get_name()));
      avoid_edges(move_query, risks, pair->first.edges);
      if (finder_.find_path(view_, move_query.get())) {
        return true;
      }
    }
    avoid_edges(first_query, risks, saved_second->edges);
    return find_diverse_pair(finder_, view_, first_query.get(), second_query.get()).has_value();
  }

  // For the rows of a saved pair: whether the first can avoid the present path of the second, and leave the
  // second a path with the bandwidth that it releases.
  bool can_release_for_partner(std::size_t first_row, std::size_t second_row) {
    const TunnelName first{plan_.rows[first_row].request.head_end, plan_.rows[first_row].request.name};
    const TunnelName second{first.head_end, plan_.rows[second_row].request.name};
    const ModelTunnel* saved_first = find_saved(first);
    if (saved_first == nullptr || find_saved(second) == nullptr) {
      return false;
    }
    ModelQuery first_query(model_, indexes_.at(first));
    ModelQuery second_query(model_, indexes_.at(second));
    const Risks risks = collect_risks(model_.get_graph(), list_partner_edges(indexes_.at(first)));
    first_query.get().diverse_links = risks.links;
    first_query.get().diverse_srlgs = risks.srlgs;
    second_query.add_credits(*saved_first);
    return find_diverse_pair(finder_, view_, complete_query(first_query, indexes_.at(first)),
                             complete_query(second_query, indexes_.at(second)))
        .has_value();
  }

 private:
  // Returns the present paths of a saved tunnel's partners. Where the table changes a tunnel, its row has the
  // partners, and its saved tunnel the path.
  [[nodiscard]] std::vector<EdgeIndex> list_partner_edges(TunnelIndex index) const {
    TunnelName name = model_.get_tunnels()[index].get_name();
    name.name = name.name.substr(0, name.name.find(kSavedSuffix));
    std::vector<EdgeIndex> edges;
    for (const TunnelIndex partner_index : model_.get_tunnels()[indexes_.at(name)].partners) {
      const ModelTunnel& partner = model_.get_tunnels()[partner_index];
      const ModelTunnel* saved = find_saved(partner.get_name());
      std::ranges::copy(saved != nullptr ? saved->edges : partner.edges, std::back_inserter(edges));
    }
    return edges;
  }

  bool can_move_partner(TunnelIndex index, TunnelIndex partner) {
    ModelQuery query(model_, index, model_.get_tunnels()[index], {&partner, 1});
    ModelQuery partner_query(model_, partner);
    partner_query.get().allows_drained = false;
    partner_query.get().allows_credited_drained = true;
    // The partner moves while the row's saved tunnel still has its present path.
    const TunnelName name = model_.get_tunnels()[index].get_name();
    const TunnelView& partner_view = *model_.get_tunnels()[partner].view;
    Risks risks;
    if (const auto saved = saved_tunnels_.find(name);
        saved != saved_tunnels_.end() && (saved->second.spec.constraints.diverse_from == partner_view.name ||
                                          partner_view.spec.constraints.diverse_from == name.name)) {
      risks = collect_risks(model_.get_graph(), list_partner_edges(partner));
      partner_query.get().diverse_links = risks.links;
      partner_query.get().diverse_srlgs = risks.srlgs;
    }
    return !model_.get_tunnels()[partner].edges.empty() &&
           find_diverse_pair(finder_, view_, complete_query(query, index), partner_query.get());
  }

  [[nodiscard]] const ModelTunnel* find_saved(const TunnelName& tunnel) const {
    const auto index = indexes_.find({tunnel.head_end, tunnel.name + kSavedSuffix});
    return index == indexes_.end() ? nullptr : &model_.get_tunnels()[index->second];
  }

  const PathQuery& complete_query(ModelQuery& query, TunnelIndex index) const {
    if (const ModelTunnel* saved = find_saved(model_.get_tunnels()[index].get_name())) {
      query.add_credits(*saved);
    }
    query.get().level = AdmissionLevel::kPreempt;
    query.get().allows_drained = allows_drained_;
    query.get().allows_credited_drained = true;
    return query.get();
  }

  const ChangePlan& plan_;
  const std::map<TunnelName, TunnelView>& saved_tunnels_;
  bool allows_drained_;
  ReportedNetwork network_;
  NetworkModel model_{network_};
  BandwidthView view_{model_.get_graph()};
  PathFinder finder_{model_.get_graph(), RouterId{}};
  std::map<TunnelName, TunnelIndex> indexes_;
};

// A preview counts the tunnels that are to be deleted. Returns the rows that their head-ends refused for
// max_tunnels, and that the deletions make room for.
std::set<std::size_t> list_rows_within_limit(const ChangePlan& plan, const NetworkState& network,
                                             const ChangeResults& results) {
  std::map<std::string, std::size_t> tunnel_counts;
  for (const auto& [name, tunnel] : network.tunnels) {
    tunnel_counts[name.head_end] += std::ranges::binary_search(plan.deletions, name) ? 0 : 1;
  }
  std::set<std::size_t> row_indexes;
  for (const Submission& submission : plan.waves | std::views::join) {
    const TunnelRequest& request = plan.rows[submission.row_index].request;
    if (submission.omits_partner || network.tunnels.contains({request.head_end, request.name})) {
      continue;
    }
    const auto error = results.row_errors.find(submission.row_index);
    std::size_t& tunnel_count = tunnel_counts[request.head_end];
    std::size_t max_tunnels = 0;  // Only the last word of the message reports it.
    if (error == results.row_errors.end()) {
      ++tunnel_count;
    } else if (const std::string& message = error->second.message;
               error->second.code == ErrorCode::kLimitExceeded &&
               absl::SimpleAtoi(message.substr(message.rfind(' ') + 1), &max_tunnels) &&
               tunnel_count < max_tunnels) {
      ++tunnel_count;
      row_indexes.insert(submission.row_index);
    }
  }
  return row_indexes;
}

// Returns the refused rows whose preview saw an obstacle that the table removes: the saved diverse_from of
// another tunnel, or the present path of a new partner.
std::set<std::size_t> list_released_rows(const ChangePlan& plan, const NetworkState& network,
                                         const ChangeResults& results) {
  const auto specs = index_submitted_specs(plan);
  std::set<TunnelName> released;
  for (const TunnelName& name : plan.deletions) {
    released.insert({name.head_end, network.tunnels.at(name).spec.constraints.diverse_from});
  }
  for (const auto& [name, spec] : specs) {
    const auto saved = network.tunnels.find(name);
    const TunnelName old_partner{
        name.head_end, saved == network.tunnels.end() ? "" : saved->second.spec.constraints.diverse_from};
    const TunnelName new_partner{name.head_end, spec->constraints.diverse_from};
    if (old_partner != new_partner) {
      released.insert(old_partner);
      if (specs.contains(new_partner) && network.tunnels.contains(new_partner)) {
        released.insert(name);
      }
    }
  }
  std::set<std::size_t> row_indexes;
  for (const auto& [row_index, error] : results.row_errors) {
    const TunnelRequest& request = plan.rows[row_index].request;
    if (error.code == ErrorCode::kRefused && released.contains({request.head_end, request.name})) {
      row_indexes.insert(row_index);
    }
  }
  return row_indexes;
}

// Keeps an earlier refusal. A restore is saved without a path.
void refuse_row(std::size_t row_index, const Reason& reason, const ChangeOptions& options,
                ChangeResults& results) {
  if (options.is_backup) {
    results.down_reasons.emplace(row_index, reason.message);
  } else {
    results.row_errors.emplace(row_index, ChangeError{{ErrorCode::kRefused, reason.message, reason}});
  }
}

// A preview gives neither row of a saved pair the bandwidth that the other releases.
void admit_sequential_pairs(RowModel& model, const ChangePlan& plan, const NetworkState& network,
                            ChangeResults& results) {
  for (const auto& [named_row, naming_row] : plan.changed_pairs) {
    std::size_t refusal_count = 0;
    bool is_modeled = true;
    for (const std::size_t row_index : {named_row, naming_row}) {
      const auto error = results.row_errors.find(row_index);
      refusal_count += error != results.row_errors.end() ? 1 : 0;
      is_modeled = is_modeled && needs_path(plan.rows[row_index].request, network) &&
                   !results.uncertain_rows.contains(row_index) &&
                   (error == results.row_errors.end() || error->second.code == ErrorCode::kRefused);
    }
    if (is_modeled && refusal_count > 0 &&
        (model.can_release_for_partner(named_row, naming_row) ||
         model.can_release_for_partner(naming_row, named_row))) {
      results.row_errors.erase(named_row);
      results.row_errors.erase(naming_row);
    }
  }
}

void refuse_deadlocked_pairs(RowModel& model, const ChangePlan& plan, const NetworkState& network,
                             const ChangeOptions& options, ChangeResults& results) {
  for (const auto& [named_row, naming_row] : plan.changed_pairs) {
    const std::size_t refused_row =
        needs_path(plan.rows[naming_row].request, network) ? naming_row : named_row;
    if (needs_path(plan.rows[refused_row].request, network) && !results.row_errors.contains(named_row) &&
        model.has_path(naming_row) && !model.can_change_first(named_row, naming_row) &&
        !model.can_change_first(naming_row, named_row)) {
      refuse_row(
          refused_row,
          {ReasonCode::kDiversity, "each tunnel of the pair needs links that the other has yet to leave"},
          options, results);
    }
  }
}

}  // namespace

std::vector<std::string> apply_freed_bandwidth(const ReportedNetwork& live_network, const ChangePlan& plan,
                                               const NetworkState& network, const ChangeOptions& options,
                                               ChangeResults& results) {
  const std::set<std::size_t> released_rows = list_released_rows(plan, network, results);
  if (plan.waves.empty() || (plan.deletions.empty() && plan.decreases.empty() && plan.changed_pairs.empty() &&
                             released_rows.empty())) {
    return {};
  }
  RowModel model(live_network, plan, network, options.is_backup);
  const std::set<std::size_t> unsearched_rows = list_rows_within_limit(plan, network, results);
  // A verdict that the model does not explain stands.
  std::vector<std::size_t> row_indexes(unsearched_rows.begin(), unsearched_rows.end());
  for (const Submission& submission : plan.waves | std::views::join) {
    const std::size_t row_index = submission.row_index;
    const auto error = results.row_errors.find(row_index);
    const bool has_error = error != results.row_errors.end();
    if (!submission.omits_partner && (!has_error || error->second.code == ErrorCode::kRefused) &&
        needs_path(plan.rows[row_index].request, network) &&
        (released_rows.contains(row_index) ||
         model.has_path(row_index) != (has_error || results.down_reasons.contains(row_index)))) {
      row_indexes.push_back(row_index);
    }
  }
  model.free_bandwidth();

  // A row follows the deletions at once, and races with the down tunnels. Those of its own head-end usually
  // win.
  std::map<std::string, std::vector<std::size_t>> contested_rows;
  for (const std::size_t row_index : model.list_rows_without_path(row_indexes)) {
    contested_rows[plan.rows[row_index].request.head_end].push_back(row_index);
  }
  std::set<std::size_t> refused_rows;
  std::vector<std::string> warnings;
  for (const auto& [head_end, rows] : contested_rows) {
    refused_rows.merge(model.list_rows_without_path(rows, head_end));
    for (const std::size_t row_index : rows) {
      if (model.has_path(row_index)) {
        results.uncertain_rows.insert(row_index);
        warnings.push_back(fmt::format(
            "row {} races for the freed bandwidth with tunnels that are down, so the real run may differ",
            plan.rows[row_index].row_number));
      }
    }
  }

  for (const std::size_t row_index : row_indexes) {
    const bool is_refused = refused_rows.contains(row_index);
    if (!is_refused || unsearched_rows.contains(row_index)) {
      results.row_errors.erase(row_index);
      results.down_reasons.erase(row_index);
    }
    if (is_refused) {
      refuse_row(row_index, {ReasonCode::kInsufficientBandwidth, kNoPathMessage}, options, results);
    }
  }
  refuse_deadlocked_pairs(model, plan, network, options, results);
  admit_sequential_pairs(model, plan, network, results);
  return warnings;
}

}  // namespace pomona
