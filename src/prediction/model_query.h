// The path query that a head-end would make for a tunnel of a NetworkModel.
#pragma once

#include "core/paths/path_query.h"
#include "prediction/network_model.h"

namespace pomona {

class ModelQuery {
 public:
  // Asks for unreserved bandwidth, credits the tunnel's path, and admits drained elements as a last resort.
  ModelQuery(const NetworkModel& model, TunnelIndex index)
      : ModelQuery(model, index, model.get_tunnels()[index]) {}
  // The same for `request` in place of the tunnel's saved request. The result is diverse from each partner of
  // `request` that is not among `ignored_partners`.
  ModelQuery(const NetworkModel& model, TunnelIndex index, const ModelTunnel& request,
             std::span<const TunnelIndex> ignored_partners = {});
  ModelQuery(const ModelQuery&) = delete;
  ModelQuery& operator=(const ModelQuery&) = delete;

  [[nodiscard]] PathQuery& get() { return query_; }
  void add_credits(const ModelTunnel& tunnel);
  // Adds the bandwidth that `partner` releases when it moves to the credits so far.
  void add_partner_credits(const ModelTunnel& partner);

 private:
  PathQuery query_;
  std::vector<Credit> credits_;
  Risks risks_;
  std::vector<NodeIndex> partner_routers_;  // A search avoids them if it can.
};

}  // namespace pomona
