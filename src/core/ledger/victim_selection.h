// Chooses the tunnels that a preemption takes from one link direction.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <optional>
#include <tuple>
#include <vector>

#include "core/ledger/reservation.h"

namespace pomona {

struct VictimSelection {
  std::vector<TunnelId> victims;
  Mbps total_mbps = 0;
  // The victims of each priority that are not `downstream_victims`. A lesser array is a better selection.
  std::array<std::size_t, kPriorityCount> added_counts{};
};

using ShareLookup = absl::FunctionRef<std::optional<TunnelShare>(TunnelId)>;

// The shares that may be preempted, sorted so that a selection costs time only for its victims.
class VictimCandidates {
 public:
  void add(const TunnelShare& share);
  void remove(const TunnelShare& share);

  // Returns tunnels of `best_priority` or lower whose shares add up to at least `missing_mbps`, or none if
  // that takes more than `max_count` or all of them fall short. The result has the fewest tunnels of the best
  // priority, then the fewest of the next, and so on.
  [[nodiscard]] std::vector<TunnelId> select_victims(Mbps missing_mbps, Priority best_priority,
                                                     std::size_t max_count) const;
  // Takes the downstream and upstream victims of `request` first, but no upstream one that the others make
  // redundant. `total_mbps` is below `missing_mbps` if no selection suffices. The candidates stay the same.
  [[nodiscard]] VictimSelection select_for_request(const ReserveRequest& request, Mbps missing_mbps,
                                                   ShareLookup find_share);

 private:
  // The priority, the negated bandwidth and the tunnel.
  using Key = std::tuple<Priority, std::int32_t, TunnelId>;

  static Key make_key(const TunnelShare& share);

  absl::btree_set<Key> shares_;
  std::array<Mbps, kPriorityCount> total_mbps_{};
};

}  // namespace pomona
