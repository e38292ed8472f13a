// The path query of one tunnel, together with the lists that it points to.
#pragma once

#include "core/tunnels/head_end_part.h"

namespace pomona {

// Returns one credit for each edge of the active LSPs of `holders`, with the sum of their reservations, since
// only the largest credit of an edge counts. `priority` is that of the query.
std::vector<Credit> make_joint_credits(std::span<const Tunnel* const> holders, Priority priority);

// Returns the query for unreserved bandwidth for `demand`, without credits, exclusions and diversity.
PathQuery make_path_query(const TeDatabase& ted, const Demand& demand);

// A path must be shorter by more than this, so equal paths never trade tunnels.
inline constexpr std::uint32_t kMinGainPercent = 1;

// Returns the largest metric that is less than `metric` by more than `gain_percent`.
inline std::uint64_t compute_shorter_metric(std::uint64_t metric, std::uint32_t gain_percent) {
  return metric - 1 - (metric * gain_percent / 100);
}

class TunnelQuery : HeadEndPart, public PathQuery {
 public:
  // Asks for unreserved bandwidth for `demand`. It credits the tunnel's LSPs, and excludes failed edges.
  TunnelQuery(const HeadEndPart& part, const Tunnel& tunnel, const Demand& demand);
  // The same with all that `setup` requires, except for diversity from `ignored`.
  TunnelQuery(const HeadEndPart& part, const Setup& setup, std::span<const TunnelId> ignored = {});
  TunnelQuery(const TunnelQuery&) = delete;
  TunnelQuery& operator=(const TunnelQuery&) = delete;

  void add_credit(Credit credit);
  void exclude_edges(std::span<const EdgeIndex> edges);
  void exclude_risks(const Risks& risks);
  [[nodiscard]] const Risks& get_risks() const { return risks_; }
  // Whether the active LSP crosses one of preferably_diverse_routers.
  [[nodiscard]] bool shares_partner_router() const;
  // Turns the preference for node diversity into a requirement, except for the routers of `kept_edges`.
  void require_node_diversity(std::span<const EdgeIndex> kept_edges = {});
  // Admits only the paths for which a reoptimization would leave the active LSP.
  void require_shorter_path(std::uint32_t gain_percent = kMinGainPercent);

  [[nodiscard]] std::vector<Tunnel*> find_partners() const;
  // Excludes the risks of `lsp`, which is a partner's, if it must be diverse from this tunnel.
  void require_diversity(const Lsp& lsp);
  // The same for all LSPs of all partners but `ignored`, which is sorted.
  void add_diversity(std::span<const TunnelId> ignored = {});
  // The same for the LSPs that can be active at the same time as the tunnel's own `lsp`.
  void add_diversity_of_lsp(const Lsp& lsp, std::span<const TunnelId> ignored);

 private:
  // On the edges without a credit.
  void require_spare_bandwidth(const EdgeList& own_edges);

  const Tunnel& tunnel_;
  const Demand& demand_;
  absl::InlinedVector<Credit, 16> credits_;
  absl::InlinedVector<EdgeIndex, 32> excluded_edges_;
  Risks risks_;
  absl::flat_hash_set<LinkId> known_links_;
  absl::flat_hash_set<GroupId> known_srlgs_;
  std::vector<NodeIndex> preferably_diverse_routers_;
  absl::flat_hash_set<std::pair<NodeIndex, Diversity>> known_routers_;
};

// Whether a path for `demand` of `tunnel` must be diverse from the `lsp` of another tunnel.
inline bool must_be_diverse(const Tunnel& tunnel, const Demand& demand, const Lsp& lsp) {
  return demand.diverse_from == lsp.id.tunnel || lsp.demand->diverse_from == tunnel.id;
}

// Requires must_be_diverse.
inline Diversity get_required_diversity(const Tunnel& tunnel, const Demand& demand, const Lsp& lsp) {
  return std::max(
      demand.diverse_from == lsp.id.tunnel ? demand.spec.constraints.diversity : Diversity::kLink,
      lsp.demand->diverse_from == tunnel.id ? lsp.demand->spec.constraints.diversity : Diversity::kLink);
}

}  // namespace pomona
