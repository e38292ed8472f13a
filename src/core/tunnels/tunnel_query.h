// The path query of one tunnel, together with the lists that it points to.
#pragma once

#include "core/paths/diverse_pair.h"
#include "core/tunnels/tunnel_table.h"

namespace pomona {

class TunnelQuery {
 public:
  // Asks for any room for `demand`. It credits the tunnel's active LSP, and excludes failed edges.
  TunnelQuery(TeDatabase& network, const Tunnel& tunnel, const Demand& demand);
  TunnelQuery(const TunnelQuery&) = delete;
  TunnelQuery& operator=(const TunnelQuery&) = delete;

  void add_credits(std::span<const EdgeIndex> edges, Mbps bandwidth_mbps);
  void exclude_edges(std::span<const EdgeIndex> edges);
  // Excludes the links and SRLGs of each LSP of `partner` that must be diverse from this tunnel.
  void require_diversity(const Tunnel& partner);

  [[nodiscard]] std::optional<TunnelId> get_diverse_from() const { return demand_.diverse_from; }
  [[nodiscard]] PathQuery& get() { return query_; }

 private:
  const Graph& graph_;
  const TunnelId tunnel_;
  const Demand& demand_;
  PathQuery query_;
  absl::InlinedVector<Credit, 16> credits_;
  absl::InlinedVector<EdgeIndex, 32> excluded_edges_;
  Risks risks_;
};

}  // namespace pomona
