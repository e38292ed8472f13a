#include "prediction/capacity_search.h"

#include <algorithm>

#include "core/paths/obstacles.h"

namespace pomona {
namespace {

// Each round of the search tries this many amounts in parallel. A constant keeps the result independent of
// the number of cores.
constexpr Mbps kAmountsPerRound = 15;
// A round for a failure of more hops takes a large part of a second, so the search ends within 0.1%.
constexpr std::size_t kMaxExactHopCount = 1000;
constexpr Mbps kToleranceDivisor = 1000;

class CapacitySearch {
 public:
  CapacitySearch(const ReportedNetwork& state, const CapacityQuery& query)
      : query_(query), predictor_(state, {&name_, 1}, query.report_progress) {}

  Capacity run_search() && {
    const Mbps widest_mbps =
        find_last_amount(0, kMaxMbps + 1, [this](Mbps amount) { return !find_edges(amount).empty(); });
    result_.unprotected_mbps = widest_mbps;
    const TunnelView view = make_view(widest_mbps + 1);
    const ModelTunnel request = model_.resolve_request(index_, view);
    ModelQuery query(model_, index_, request);
    query.get().allows_drained = false;
    for (const EdgeIndex edge : list_obstacles(view_, query.get())) {
      result_.limiting_links.emplace(model_.get_graph().get_link_name(edge));
    }
    std::optional<std::size_t> limiting_failure_index;
    Mbps amount = widest_mbps;
    for (std::size_t index = 0; query_.must_survive && index < predictor_.get_failures().size(); ++index) {
      if (const Mbps bound_mbps = find_upper_bound(predictor_.get_failures()[index], amount);
          bound_mbps < amount) {
        amount = bound_mbps;
        unsafe_mbps_ = bound_mbps + 1;
        limiting_failure_index = index;
      }
    }
    while (amount > 0) {
      const Sale sale = place_sale(amount);
      const std::optional<std::size_t> failure_index =
          query_.must_survive ? predictor_.find_exposing_failure(sale) : std::nullopt;
      if (!failure_index) {
        result_.bandwidth_mbps = amount;
        result_.path = model_.list_link_names(
            std::ranges::find(sale.assignments, index_, &TunnelAssignment::index)->edges);
        break;
      }
      amount = find_safe_amount(amount, *failure_index);
      limiting_failure_index = failure_index;
    }
    if (limiting_failure_index) {
      record_limit(predictor_.assess_failure(place_sale(unsafe_mbps_), *limiting_failure_index));
    }
    return std::move(result_);
  }

 private:
  // Bisects. `holds` is true for `low` and false for `high`.
  static Mbps find_last_amount(Mbps low, Mbps high, const std::function<bool(Mbps)>& holds) {
    while (high - low > 1) {
      const Mbps middle = low + ((high - low) / 2);
      (holds(middle) ? low : high) = middle;
    }
    return low;
  }

  [[nodiscard]] TunnelView make_view(Mbps amount) const {
    TunnelView view{.name = name_.name, .head_end = name_.head_end, .spec = query_.spec};
    view.spec.bandwidth_mbps = amount;
    return view;
  }

  // The result is empty if `amount` has no path.
  std::vector<EdgeIndex> find_edges(Mbps amount) {
    const std::optional<Sale> sale = predictor_.place_sale({make_view(amount)}, /*may_preempt=*/false);
    return sale ? std::ranges::find(sale->assignments, index_, &TunnelAssignment::index)->edges
                : std::vector<EdgeIndex>();
  }

  // Returns the most, up to `max_mbps`, that the network could carry after `failure` if it were empty.
  Mbps find_upper_bound(const Failure& failure, Mbps max_mbps) {
    if (failure.routers.contains(query_.head_end) || failure.routers.contains(query_.spec.tail_end)) {
      return max_mbps;
    }
    const std::vector<EdgeIndex> failed_edges = list_failed_edges(model_.get_graph(), failure);
    const auto can_ever_fit = [&](Mbps amount) {
      const TunnelView view = make_view(amount);
      const ModelTunnel request = model_.resolve_request(index_, view);
      ModelQuery query(model_, index_, request);
      query.get().level = AdmissionLevel::kEmptyNetwork;
      query.get().excluded_edges = failed_edges;
      return finder_.find_path(view_, query.get()).has_value();
    };
    return max_mbps == 0 || can_ever_fit(max_mbps) ? max_mbps : find_last_amount(0, max_mbps, can_ever_fit);
  }

  Sale place_sale(Mbps amount) {
    TunnelView view = make_view(amount);
    if (query_.preview_path) {
      view.path = query_.preview_path(view.spec);
    }
    return predictor_.place_sale({std::move(view)}, /*may_preempt=*/false).value();
  }

  // A smaller tunnel may take another path and be less safe. So the amounts between `low` and `high` include
  // those at which the path changes. The largest comes first.
  std::vector<Mbps> choose_amounts(Mbps low, Mbps high) {
    std::set<Mbps, std::greater<>> amounts;
    for (Mbps step = 0; step < kAmountsPerRound; ++step) {
      amounts.insert(low + 1 + ((high - low - 1) * step / kAmountsPerRound));
    }
    for (Mbps amount = high - 1; amount > low;) {
      const std::vector<EdgeIndex> edges = find_edges(amount);
      amount = find_last_amount(low, amount, [&](Mbps other) { return find_edges(other) != edges; });
      amounts.insert({std::max(amount, low + 1), amount + 1});
    }
    return {amounts.begin(), amounts.end()};
  }

  // Returns the largest amount below `high` after which the failure exposes no tunnel, or 0.
  Mbps find_safe_amount(Mbps high, std::size_t failure_index) {
    Mbps low = 0;
    std::size_t hop_count = 0;
    for (const EdgeIndex edge :
         list_failed_edges(model_.get_graph(), predictor_.get_failures()[failure_index])) {
      hop_count += model_.get_tunnels_on(edge).size();
    }
    while (high - low > 1 + (hop_count > kMaxExactHopCount ? low / kToleranceDivisor : 0)) {
      const std::vector<Mbps> amounts = choose_amounts(low, high);
      std::vector<Sale> sales;
      std::ranges::transform(amounts, std::back_inserter(sales),
                             std::bind_front(&CapacitySearch::place_sale, this));
      const std::size_t safe_index = predictor_.find_first_safe_sale(sales, failure_index);
      low = safe_index < amounts.size() ? amounts[safe_index] : low;
      high = safe_index > 0 ? amounts[safe_index - 1] : high;
    }
    unsafe_mbps_ = high;
    return low;
  }

  void record_limit(const Exposure& exposure) {
    result_.limiting_failure = predictor_.get_failures()[exposure.failure_index].name;
    result_.limiting_links = exposure.limiting_links;
    for (const TunnelIndex index : exposure.tunnels) {
      if (index != index_) {
        result_.limiting_tunnels.push_back(model_.get_tunnels()[index].view);
      }
    }
  }

  const CapacityQuery& query_;
  TunnelName name_{query_.head_end, "new tunnel"};  // No saved tunnel can have this name.
  SalePredictor predictor_;
  const NetworkModel& model_ = predictor_.get_model();
  BandwidthView view_{model_.get_graph()};
  PathFinder finder_{model_.get_graph(), make_router_id(query_.head_end)};
  TunnelIndex index_ = model_.find_tunnel(name_.head_end, name_.name).value();
  Mbps unsafe_mbps_ = 0;  // The least amount that has failed.
  Capacity result_;
};

}  // namespace

Capacity find_capacity(const ReportedNetwork& state, const CapacityQuery& query) {
  return CapacitySearch(state, query).run_search();
}

}  // namespace pomona
