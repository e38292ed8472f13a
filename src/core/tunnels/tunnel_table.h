// The tunnels of one head-end, and everything that clients learn about them: views, histories and events.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <map>
#include <set>

#include "core/feedback/te_database.h"
#include "core/model/context.h"
#include "core/tunnels/tunnel.h"

namespace pomona {

class TunnelTable {
 public:
  TunnelTable(Context& context, const RouterSettings& settings, const TeDatabase& ted);

  [[nodiscard]] TunnelId make_id(std::string_view name) const { return make_tunnel_id(own_id_, name); }
  [[nodiscard]] RouterId get_own_id() const { return own_id_; }

  [[nodiscard]] Tunnel* find(TunnelId id) const;
  // For a loop over many tunnels, which would otherwise wait for memory most of the time.
  void prefetch_tunnel(TunnelId id) const;
  // The same, with all that a new path of each tunnel reads.
  void prefetch_tunnels(std::span<const TunnelId> ids) const;
  [[nodiscard]] Tunnel* find_saved(std::string_view name) const;
  [[nodiscard]] tl::unexpected<CommandError> make_not_found(std::string_view name) const;
  // Refuses a diverse_from that names no saved tunnel, unless `existing`, which may be null, already has it.
  [[nodiscard]] std::optional<CommandError> find_partner_error(const TunnelSpec& spec,
                                                               const Tunnel* existing) const;
  [[nodiscard]] CommandError make_partner_error(const TunnelSpec& spec) const;
  // Refuses a `name` whose ID is taken, or that exceeds max_tunnels with `assumed_count` further tunnels.
  [[nodiscard]] std::optional<CommandError> find_insertion_error(const std::string& name,
                                                                 std::size_t assumed_count = 0) const;
  Tunnel& find_or_insert(const std::string& name);
  void erase(TunnelId id);
  [[nodiscard]] const absl::btree_map<TunnelId, std::unique_ptr<Tunnel>>& get_all() const { return tunnels_; }

  // Call this after an LSP of `tunnel` has got a path.
  void update_edge_index(const Tunnel& tunnel);
  // Returns, in ascending order, a superset of the tunnels that have an LSP on any of `edges`.
  [[nodiscard]] std::vector<TunnelId> list_tunnels_on(std::span<const EdgeIndex> edges) const;

  // Diversity is mutual. Call this after `tunnel` has taken on or dropped a demand.
  void update_diversity(const Tunnel& tunnel);
  // Whether `demand` of `tunnel` names an existing tunnel, or another tunnel names `tunnel`.
  [[nodiscard]] bool has_partner(TunnelId tunnel, const Demand& demand) const;
  // Returns every tunnel that one of `tunnel`'s demands names, or that names `tunnel`, and `named`.
  [[nodiscard]] std::vector<Tunnel*> find_partners(TunnelId tunnel, std::optional<TunnelId> named = {}) const;

  // Adds `transition`, which `tunnel` has just made, to its history, and publishes it as an event.
  void record_transition(Tunnel& tunnel, TunnelTransition transition, const SetupTrace& trace);

  // Events start when the request log has caught up: before that, a tunnel may never have been committed.
  void start_publishing() { is_publishing_ = true; }
  // Publishes the present state of `tunnel`.
  void publish_event(const Tunnel& tunnel, ChangeCause cause, const SetupTrace& trace = {});
  [[nodiscard]] bool is_publishing() const { return is_publishing_; }
  // From then on, take_changes returns the tunnels of publish_event, also before events start.
  void start_recording_changes() { records_changes_ = true; }
  [[nodiscard]] std::vector<TunnelId> take_changes() { return std::exchange(changes_, {}); }
  // The loaded tunnels up to this revision are known to be committed, also before catch-up.
  void set_loaded_commit_index(std::uint64_t index) { loaded_commit_index_ = index; }
  [[nodiscard]] std::uint64_t get_loaded_commit_index() const { return loaded_commit_index_; }

  [[nodiscard]] TunnelView make_view(const Tunnel& tunnel, bool includes_history) const;
  // The first `max_count` saved tunnels whose names follow `after_name`.
  [[nodiscard]] std::vector<TunnelView> make_sorted_views(std::string_view after_name,
                                                          std::size_t max_count) const;

 private:
  void remove_named_partners(TunnelId tunnel);
  void index_tunnel(Tunnel& tunnel);
  void set_indexed_edges(Tunnel& tunnel, EdgeList edges);

  Context& context_;
  const RouterSettings& settings_;
  const TeDatabase& ted_;
  const RouterId own_id_;
  absl::btree_map<TunnelId, std::unique_ptr<Tunnel>> tunnels_;
  absl::flat_hash_map<TunnelId, Tunnel*> tunnels_by_id_;
  absl::flat_hash_map<EdgeIndex, absl::flat_hash_set<TunnelId>> tunnels_by_edge_;
  absl::btree_set<TunnelId> unindexed_tunnels_;  // `tunnels_by_edge_` may lack their edges.
  std::map<std::string_view, const Tunnel*> tunnels_by_name_;
  // Each diverse_from of a present demand, by the tunnel that has it, and by the one that it names. The
  // latter need not exist, because a new tunnel of that name must be diverse again.
  std::multimap<TunnelId, TunnelId> named_partners_;
  std::map<TunnelId, std::set<TunnelId>> naming_partners_;
  std::uint64_t loaded_commit_index_ = 0;
  std::vector<TunnelId> changes_;
  bool records_changes_ = false;
  bool is_publishing_ = false;
};

}  // namespace pomona
