// The path query that a head-end would make for a tunnel of a NetworkModel.
#pragma once

#include "core/paths/path_query.h"
#include "prediction/network_model.h"

namespace pomona {

class ModelQuery {
 public:
  // Asks for unreserved bandwidth, credits the tunnel's path, and admits drained elements as a last resort.
  // The result is diverse from each partner other than `ignored_partner`.
  ModelQuery(const NetworkModel& model, TunnelIndex index, std::optional<TunnelIndex> ignored_partner = {});
  ModelQuery(const ModelQuery&) = delete;
  ModelQuery& operator=(const ModelQuery&) = delete;

  [[nodiscard]] PathQuery& get() { return query_; }
  void add_credits(const ModelTunnel& tunnel);

 private:
  PathQuery query_;
  std::vector<Credit> credits_;
  Risks risks_;
};

}  // namespace pomona
