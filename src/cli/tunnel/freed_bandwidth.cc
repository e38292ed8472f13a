#include "cli/tunnel/freed_bandwidth.h"

#include "cli/network/live_network.h"
#include "core/paths/diverse_pair.h"
#include "prediction/model_query.h"

namespace pomona {
namespace {

// Each row is a tunnel without a path. The saved tunnel of its name keeps its path, under a name with this
// suffix.
constexpr const char* kSavedSuffix = " saved";

ReportedNetwork add_rows(ReportedNetwork network, const ChangePlan& plan) {
  const auto specs = index_submitted_specs(plan);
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
  RowModel(ReportedNetwork network, const ChangePlan& plan, bool allows_drained)
      : plan_(plan), allows_drained_(allows_drained), network_(add_rows(std::move(network), plan)) {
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

  // The saved tunnels that are down take the freed bandwidth before any row.
  void restore_down_tunnels() {
    std::vector<TunnelIndex> down;
    for (const auto& [name, index] : indexes_) {
      const ModelTunnel& tunnel = model_.get_tunnels()[index];
      if (tunnel.edges.empty() && tunnel.view->revision != kNoRevision &&
          !std::ranges::binary_search(plan_.deletions, name)) {
        down.push_back(index);
      }
    }
    model_.sort_for_setup(down);
    for (const TunnelIndex index : down) {
      ModelQuery query(model_, index);
      query.get().level = AdmissionLevel::kPreempt;
      model_.set_path(index, finder_.find_path(view_, query.get()).value_or(Path()).edges);
    }
  }

  bool has_path(std::size_t row_index) {
    const TunnelRequest& request = plan_.rows[row_index].request;
    const TunnelIndex index = indexes_.at({request.head_end, request.name});
    ModelQuery query(model_, index);
    const auto partner = indexes_.find({request.head_end, request.spec.constraints.diverse_from});
    if (partner == indexes_.end() || model_.get_tunnels()[partner->second].view->revision != kNoRevision) {
      return finder_.find_path(view_, complete_query(query, index)).has_value();
    }
    ModelQuery partner_query(model_, partner->second);
    return find_diverse_pair(finder_, view_, complete_query(query, index),
                             complete_query(partner_query, partner->second))
        .has_value();
  }

 private:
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
  bool allows_drained_;
  ReportedNetwork network_;
  NetworkModel model_{network_};
  BandwidthView view_{model_.get_graph()};
  PathFinder finder_{model_.get_graph(), RouterId{}};
  std::map<TunnelName, TunnelIndex> indexes_;
};

}  // namespace

void admit_rows_on_freed_bandwidth(Application& application, const ChangePlan& plan,
                                   const ChangeOptions& options, ChangeResults& results) {
  std::vector<std::size_t> row_indexes;
  for (const auto& [row_index, error] : results.row_errors) {
    if (error.code == ErrorCode::kRefused) {
      row_indexes.push_back(row_index);
    }
  }
  for (const auto& [row_index, reason] : results.down_reasons) {
    row_indexes.push_back(row_index);
  }
  if (row_indexes.empty() || (plan.deletions.empty() && plan.decreases.empty())) {
    return;
  }
  RouterErrors unanswered;  // The model then has fewer paths, and the refusals stand.
  RowModel model(read_live_network(application, unanswered), plan, options.is_backup);
  // A refusal that the model does not explain stands too.
  std::erase_if(row_indexes, std::bind_front(&RowModel::has_path, &model));
  model.free_bandwidth();
  model.restore_down_tunnels();
  for (const std::size_t row_index : row_indexes) {
    if (model.has_path(row_index)) {
      results.row_errors.erase(row_index);
      results.down_reasons.erase(row_index);
    }
  }
}

}  // namespace pomona
