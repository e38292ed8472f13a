// The path query of one tunnel, together with the lists that it points to.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "core/paths/diverse_pair.h"
#include "core/tunnels/tunnel_table.h"

namespace pomona {

class TunnelQuery {
 public:
  // Asks for unreserved bandwidth for `demand`. It credits the tunnel's LSPs, and excludes failed edges.
  TunnelQuery(TeDatabase& ted, const Tunnel& tunnel, const Demand& demand);
  TunnelQuery(const TunnelQuery&) = delete;
  TunnelQuery& operator=(const TunnelQuery&) = delete;

  void add_credit(Credit credit);
  void exclude_edges(std::span<const EdgeIndex> edges);
  [[nodiscard]] bool must_be_diverse(const Lsp& lsp) const {
    return demand_.diverse_from == lsp.id.tunnel || lsp.demand->diverse_from == tunnel_;
  }
  // Excludes the links and SRLGs of `lsp`, which is a partner's, if it must be diverse from this tunnel.
  void require_diversity(const Lsp& lsp);
  void exclude_risks(const Risks& risks);
  [[nodiscard]] const Risks& get_risks() const { return risks_; }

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
  absl::flat_hash_set<LinkId> known_links_;
  absl::flat_hash_set<GroupId> known_srlgs_;
};

}  // namespace pomona
