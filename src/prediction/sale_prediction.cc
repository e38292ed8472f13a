#include "prediction/sale_prediction.h"

#include <algorithm>

#include "core/paths/path_check.h"

namespace pomona {
namespace {

// In a network with so many failures, those far from a sale get no random runs, which take two thirds of the
// time: see journal/planning.md.
constexpr std::size_t kMinScreenedFailureCount = 256;

// A tunnel that is at risk without the sale is exposed if the sale shares its bottleneck. Few runs differ by
// chance, so they show that a sale harms a tunnel elsewhere only if the nominal run does.
bool is_exposed(TunnelIndex index, const FailurePrediction& with_sale,
                const FailurePrediction& without_sale) {
  const bool is_blocked = with_sale.blocked_by_watched.contains(index);
  const auto risk = without_sale.at_risk.find(index);
  if (risk == without_sale.at_risk.end()) {
    return is_blocked || !with_sale.has_few_runs || std::ranges::count(with_sale.down, index) > 0;
  }
  const std::uint32_t loss_count = with_sale.at_risk.at(index);
  const bool is_always_lost = loss_count == with_sale.run_count && !with_sale.has_few_runs;
  return risk->second < without_sale.run_count && loss_count > 0 && (is_blocked || is_always_lost);
}

bool has_edge(const Sale& sale, const std::function<bool(EdgeIndex)>& is_selected) {
  return std::ranges::any_of(sale.assignments, [&](const TunnelAssignment& assignment) {
    return std::ranges::any_of(assignment.edges, is_selected) ||
           std::ranges::any_of(assignment.standby_edges, is_selected);
  });
}

// The links that lack bandwidth, or else the failed ones.
std::set<std::string> list_limiting_links(const NetworkModel& model, const Failure& failure,
                                          const FailurePrediction& prediction,
                                          std::span<const TunnelIndex> exposed_tunnels) {
  std::set<std::string> links;
  for (const auto& [index, edges] : prediction.obstacles) {
    for (const EdgeIndex edge : edges) {
      const std::string link(model.get_graph().get_link_name(edge));
      if (std::ranges::binary_search(exposed_tunnels, index) && model.get_graph().get_edge(edge).is_usable &&
          !failure.links.contains(link)) {
        links.insert(link);
      }
    }
  }
  return links.empty() ? failure.links : links;
}

std::vector<Failure> list_sale_failures(const ReportedNetwork& state) {
  std::vector<Failure> failures = FailureCatalog(state).list_single_failures(kAllFailureKinds);
  if (RepairPredictor::awaits_repair(state)) {
    failures.push_back({.name = "the return of the links that are down or drained"});
  }
  return failures;
}

}  // namespace

SalePredictor::SalePredictor(const ReportedNetwork& state, std::span<const TunnelName> names,
                             ProgressHandler report_progress)
    : unsaved_views_(make_unsaved_views(names)),
      model_(state, unsaved_views_),
      failures_(list_sale_failures(state)),
      pool_(model_, std::move(report_progress)) {
  if (RepairPredictor::awaits_repair(state)) {
    repairs_.emplace(state, unsaved_views_);
  }
}

std::optional<Sale> SalePredictor::place_sale(std::vector<TunnelView> views, bool may_preempt) {
  head_ends_.restart();
  const NetworkModel& model = head_ends_.get_model();
  // The model points to a request until the next restart.
  placed_views_ = std::make_shared<const std::vector<TunnelView>>(std::move(views));
  Sale sale{placed_views_};
  const AdmissionLevel level = may_preempt ? AdmissionLevel::kPreempt : AdmissionLevel::kUnreservedOnly;
  for (const TunnelView& view : *sale.views) {
    const TunnelIndex index = sale.tunnels.emplace_back(model.find_tunnel(view.head_end, view.name).value());
    const ModelTunnel request = model.resolve_request(index, view);
    const ModelSetup setup{index, SetupKind::kRequest, &request};
    const std::vector<EdgeIndex> edges = model.resolve_path(make_router_id(view.head_end), view.path);
    const std::vector<EdgeIndex> standby_edges =
        model.resolve_path(make_router_id(view.head_end), view.standby_path);
    ModelQuery query(model, index, request);
    head_ends_.complete_query(query, setup, level);
    const auto is_admissible = [&](std::span<const EdgeIndex> path) {
      return !path.empty() && !check_path(head_ends_.get_view(), query.get(), path);
    };
    const bool has_paths = is_admissible(edges) && (!request.is_protected() || is_admissible(standby_edges));
    const auto signal_previewed_paths = [&](bool preempts) {
      return has_paths && head_ends_.signal_paths(setup, edges, standby_edges, preempts);
    };
    // The preview of the reverse direction lacks the bandwidth that the victims of the first one release.
    const bool is_placed = signal_previewed_paths(may_preempt && head_ends_.get_victims().empty()) ||
                           head_ends_.set_up_path(setup, AdmissionLevel::kUnreservedOnly) ||
                           signal_previewed_paths(may_preempt) ||
                           (may_preempt && head_ends_.set_up_path(setup, level));
    if (!is_placed) {
      return std::nullopt;
    }
  }
  sale.victims = head_ends_.get_victims();
  while (!sale.victims.empty() && head_ends_.restore_down_tunnels()) {
  }
  sale.victims = head_ends_.get_victims();
  for (const TunnelIndex index : head_ends_.get_changed_tunnels()) {
    const ModelTunnel& tunnel = model.get_tunnels()[index];
    sale.assignments.push_back({index, tunnel.view, tunnel.is_saved, tunnel.edges, tunnel.standby_edges});
    if (tunnel.edges.empty() && sale.victims.contains(index)) {
      sale.lost_victims.insert(index);
    }
  }
  return sale;
}

std::vector<Exposure> SalePredictor::list_exposures(const Sale& sale) {
  std::vector<Exposure> exposures(failures_.size());
  pool_.run_tasks(failures_.size(), [&](CutPredictor& predictor, std::size_t index) {
    exposures[index] = describe_exposure(predictor, sale, index, predict_with_sale(predictor, sale, index));
  });
  std::erase_if(exposures, [](const Exposure& exposure) { return exposure.tunnels.empty(); });
  return exposures;
}

Exposure SalePredictor::assess_failure(const Sale& sale, std::size_t failure_index) {
  Exposure exposure;
  pool_.run_tasks(1, [&](CutPredictor& predictor, std::size_t /*index*/) {
    exposure =
        describe_exposure(predictor, sale, failure_index, predict_with_sale(predictor, sale, failure_index));
  });
  return exposure;
}

// The failures that are the most likely to expose a tunnel go first.
std::optional<std::size_t> SalePredictor::find_exposing_failure(const Sale& sale) {
  std::array<std::vector<std::size_t>, 3> stages;
  for (std::size_t index = 0; index < failures_.size(); ++index) {
    if (records_[index].is_safe == false) {
      stages[0].push_back(index);
    } else if (is_hit(sale, failures_[index])) {
      stages[1].push_back(index);
    } else if (!is_known_safe(sale, index)) {
      stages[2].push_back(index);
    }
  }
  for (const std::vector<std::size_t>& indexes : stages) {
    std::vector<std::size_t> exposed_counts(indexes.size());
    pool_.run_tasks(indexes.size(), [&](CutPredictor& predictor, std::size_t position) {
      const std::size_t index = indexes[position];
      FailurePrediction prediction = predict_with_sale(predictor, sale, index, /*stops_early=*/true);
      exposed_counts[position] = describe_exposure(predictor, sale, index, prediction).tunnels.size();
      records_[index] = {exposed_counts[position] == 0, std::move(prediction.is_edge_used),
                         is_hit(sale, failures_[index]),
                         records_[index].has_exposed || exposed_counts[position] > 0};
    });
    if (const auto worst = std::ranges::max_element(exposed_counts);
        worst != exposed_counts.end() && *worst > 0) {
      return indexes[static_cast<std::size_t>(worst - exposed_counts.begin())];
    }
  }
  return std::nullopt;
}

std::size_t SalePredictor::find_first_safe_sale(std::span<const Sale> sales, std::size_t failure_index) {
  std::vector<std::atomic<bool>> is_safe(sales.size());
  const auto find_first = [&] {
    return static_cast<std::size_t>(std::ranges::find_if(is_safe, std::identity()) - is_safe.begin());
  };
  pool_.run_tasks(sales.size(), [&](CutPredictor& predictor, std::size_t index) {
    if (index < find_first()) {
      const FailurePrediction prediction =
          predict_with_sale(predictor, sales[index], failure_index, /*stops_early=*/true);
      is_safe[index] = describe_exposure(predictor, sales[index], failure_index, prediction).tunnels.empty();
    }
  });
  return find_first();
}

bool SalePredictor::is_hit(const Sale& sale, const Failure& failure) const {
  return has_edge(sale, [&](EdgeIndex edge) {
    return failure.links.contains(std::string(model_.get_graph().get_link_name(edge)));
  });
}

// Runs that used no link of this sale would have found the same paths with it.
bool SalePredictor::is_known_safe(const Sale& sale, std::size_t failure_index) const {
  const FailureRecord& record = records_[failure_index];
  return record.is_safe == true && !record.has_hit_sale &&
         !has_edge(sale, [&](EdgeIndex edge) { return record.is_edge_used[edge]; });
}

FailurePrediction SalePredictor::predict_with_sale(CutPredictor& predictor, const Sale& sale,
                                                   std::size_t failure_index, bool stops_early) {
  const auto has_exposure = [&](const FailurePrediction& prediction) {
    const Baseline& baseline = baselines_[failure_index];
    return stops_early && std::ranges::any_of(prediction.at_risk, [&](const auto& entry) {
             const auto& [index, loss_count] = entry;
             return loss_count > 0 && (std::ranges::count(sale.tunnels, index) > 0 ||
                                       (baseline.is_ready && prediction.blocked_by_watched.contains(index) &&
                                        is_exposed(index, prediction, baseline.prediction)));
           });
  };
  const Failure& failure = failures_[failure_index];
  // The failure of one of its ends releases the sale.
  if (const TunnelView& view = sale.views->front();
      sale.victims.empty() &&
      (failure.routers.contains(view.head_end) || failure.routers.contains(view.spec.tail_end))) {
    return {.is_edge_used = std::vector<bool>(model_.get_graph().get_edges().size())};
  }
  PredictionOptions options{PredictionDepth::kOrdered, {}, has_exposure, sale.assignments, sale.tunnels};
  if (is_repair(failure_index)) {
    return repairs_->predict_repair(options);
  }
  const bool has_exposed = records_[failure_index].has_exposed;
  if (failures_.size() >= kMinScreenedFailureCount && !has_exposed && !is_hit(sale, failure)) {
    if (FailurePrediction prediction = predictor.predict_failure(failure, options);
        prediction.at_risk.empty() && !prediction.has_race &&
        !has_edge(sale, [&](EdgeIndex edge) { return prediction.is_edge_used[edge]; })) {
      return prediction;
    }
  }
  // A search that takes the largest amount that passes would otherwise find the luckiest runs.
  options.depth = has_exposed ? PredictionDepth::kThorough : PredictionDepth::kNormal;
  return predictor.predict_failure(failure, options);
}

Exposure SalePredictor::describe_exposure(CutPredictor& predictor, const Sale& sale,
                                          std::size_t failure_index, const FailurePrediction& prediction) {
  Exposure exposure{.failure_index = failure_index};
  for (const auto& [index, loss_count] : prediction.at_risk) {
    if (std::ranges::count(sale.tunnels, index) > 0 ||
        is_exposed(index, prediction, predict_without_sale(predictor, failure_index))) {
      exposure.tunnels.push_back(index);
    }
  }
  if (!exposure.tunnels.empty()) {
    exposure.limiting_links =
        list_limiting_links(model_, failures_[failure_index], prediction, exposure.tunnels);
  }
  return exposure;
}

const FailurePrediction& SalePredictor::predict_without_sale(CutPredictor& predictor,
                                                             std::size_t failure_index) {
  Baseline& baseline = baselines_[failure_index];
  std::call_once(baseline.is_started, [&] {
    baseline.prediction = is_repair(failure_index) ? repairs_->predict_repair({})
                                                   : predictor.predict_failure(failures_[failure_index]);
    baseline.is_ready = true;
  });
  return baseline.prediction;
}

}  // namespace pomona
