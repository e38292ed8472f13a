// What further tunnels would do to the others: at once, and after each single failure.
#pragma once

#include <atomic>
#include <mutex>

#include "prediction/predictor_pool.h"
#include "prediction/repair_prediction.h"

namespace pomona {

struct Sale {
  std::shared_ptr<const std::vector<TunnelView>> views;  // `assignments` point to them.
  std::vector<TunnelIndex> tunnels;                      // One for each of `views`.
  std::vector<TunnelAssignment> assignments;             // Also of the victims and of moved partners.
  std::set<TunnelIndex> victims;
  std::set<TunnelIndex> lost_victims;  // They find no other path.
};

// The harm that one failure may do after a sale.
struct Exposure {
  std::size_t failure_index = 0;
  // The sold tunnels that may stay down, and the others that only the sale puts at risk, or at a higher risk.
  std::vector<TunnelIndex> tunnels;
  std::set<std::string> limiting_links;
};

class SalePredictor {
 public:
  // `state` must outlive this object. `names` are the tunnels that a sale may add or replace.
  SalePredictor(const ReportedNetwork& state, std::span<const TunnelName> names,
                ProgressHandler report_progress = {});

  [[nodiscard]] const NetworkModel& get_model() const { return model_; }
  // Every single failure of a link, an SRLG or a router. While paths are missing, the last entry has no
  // links, and stands for the repair of all that is down or drained.
  [[nodiscard]] const std::vector<Failure>& get_failures() const { return failures_; }

  // Each tunnel takes the path of its view if that is admissible, and otherwise searches. Returns nullopt if
  // one has no path.
  std::optional<Sale> place_sale(std::vector<TunnelView> views, bool may_preempt);
  // Returns an entry for each failure that exposes a tunnel.
  std::vector<Exposure> list_exposures(const Sale& sale);
  Exposure assess_failure(const Sale& sale, std::size_t failure_index);
  // Returns the index of a failure that exposes a tunnel. A series of sales of one tunnel costs far less than
  // one call of list_exposures for each.
  std::optional<std::size_t> find_exposing_failure(const Sale& sale);
  // Returns the index of the first of `sales` after which the failure exposes no tunnel, or else their
  // number.
  std::size_t find_first_safe_sale(std::span<const Sale> sales, std::size_t failure_index);

 private:
  // What is known about a failure from the last sale for which it was predicted.
  struct FailureRecord {
    std::optional<bool> is_safe;
    std::vector<bool> is_edge_used;
    bool has_hit_sale = false;
    bool has_exposed = false;  // After any sale.
  };

  [[nodiscard]] bool is_repair(std::size_t failure_index) const {
    return repairs_ && failure_index + 1 == failures_.size();
  }
  [[nodiscard]] bool is_hit(const Sale& sale, const Failure& failure) const;
  [[nodiscard]] bool is_known_safe(const Sale& sale, std::size_t failure_index) const;
  // With `stops_early`, the runs end once one has exposed a tunnel.
  FailurePrediction predict_with_sale(CutPredictor& predictor, const Sale& sale, std::size_t failure_index,
                                      bool stops_early = false);
  Exposure describe_exposure(CutPredictor& predictor, const Sale& sale, std::size_t failure_index,
                             const FailurePrediction& prediction);
  const FailurePrediction& predict_without_sale(CutPredictor& predictor, std::size_t failure_index);

  struct Baseline {
    std::once_flag is_started;
    std::atomic<bool> is_ready = false;
    FailurePrediction prediction;
  };

  std::vector<TunnelView> unsaved_views_;
  NetworkModel model_;
  std::shared_ptr<const std::vector<TunnelView>> placed_views_;
  HeadEndModel head_ends_{model_};
  std::optional<RepairPredictor> repairs_;
  std::vector<Failure> failures_;
  std::vector<Baseline> baselines_{failures_.size()};
  std::vector<FailureRecord> records_{failures_.size()};
  PredictorPool pool_;
};

}  // namespace pomona
