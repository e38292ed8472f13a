#include <fmt/core.h>

#include "verify/checks/audit.h"
#include "verify/checks/parallel.h"
#include "verify/checks/tunnel_set.h"

namespace pomona::verify {
namespace {

class TunnelAudit {
 public:
  TunnelAudit(const NetworkGraph& graph, const NetworkSnapshot& snapshot, ViolationLog& log)
      : graph_(graph),
        snapshot_(snapshot),
        log_(log),
        links_(graph, snapshot),
        unclaimed_(graph.get_direction_count()) {}

  LeakMessages run_checks() {
    for (DirectionIndex direction = 0; direction < graph_.get_direction_count(); ++direction) {
      check_ledger(direction);
    }
    for (RouterIndex router = 0; router < graph_.get_router_count(); ++router) {
      if (snapshot_[router].tunnels) {
        for (const TunnelView& view : *snapshot_[router].tunnels) {
          check_tunnel(router, view);
        }
      }
    }
    const TunnelSet set(graph_, tunnels_);
    check_diversity(set);
    check_down_tunnels(set);
    for (DirectionIndex direction = 0; direction < graph_.get_direction_count(); ++direction) {
      check_leaks(direction);
    }
    return std::move(leaks_);
  }

 private:
  static TunnelId get_id(const TunnelName& name) {
    return make_tunnel_id(make_router_id(name.head_end), name.name);
  }

  [[nodiscard]] std::string format_tunnel(std::size_t index) const {
    return graph_.format_tunnel(tunnels_[index].head_end, tunnels_[index].name);
  }

  void check_ledger(DirectionIndex direction) {
    const LinkView* link = links_.find_view(direction);
    if (link == nullptr) {
      return;
    }
    Mbps sum_mbps = 0;
    for (const ReservationView& reservation : link->reservations) {
      sum_mbps += reservation.bandwidth_mbps;
      unclaimed_[direction][get_id(reservation.tunnel)] += reservation.bandwidth_mbps;
    }
    const Mbps limit_mbps = graph_.get_direction(direction).reservable_mbps;
    if (sum_mbps != link->reserved_mbps || link->reserved_mbps > link->peak_reserved_mbps ||
        link->peak_reserved_mbps > limit_mbps) {
      log_.add_violation(kNoOverbooking,
                         fmt::format("{}: reservations sum to {} Mbit/s, reserved_mbps is {}, "
                                     "peak_reserved_mbps is {}, reservable_mbps is {}",
                                     graph_.format_direction(direction), sum_mbps, link->reserved_mbps,
                                     link->peak_reserved_mbps, limit_mbps));
    }
  }

  void check_tunnel(RouterIndex head_end, const TunnelView& view) {
    const auto add_violation = [&](std::string_view promise, std::string_view message,
                                   std::source_location check = std::source_location::current()) {
      log_.add_violation(promise, fmt::format("{}: {}", graph_.format_tunnel(head_end, view.name), message),
                         std::nullopt, check);
    };
    Path path;
    if (view.is_up) {
      path = graph_.resolve_path(head_end, view.path).value_or(Path());
      if (const auto error = find_path_error(graph_, path, {.tail_end = view.spec.tail_end})) {
        add_violation(kUpMeansUp, *error);
      } else if (const auto broken_constraint = find_path_error(graph_, path, view.spec)) {
        add_violation(kConstraints, *broken_constraint);
      }
    } else if (!view.reason) {
      add_violation(kSavedRequests, "down without a reason");
    }
    Path standby_path = graph_.resolve_path(head_end, view.standby_path).value_or(Path());
    if (const auto error = find_standby_error(view, path, standby_path)) {
      add_violation(kConstraints, *error);
    }
    const TunnelId id = graph_.get_tunnel_id(head_end, view.name);
    Path reserved_directions = path;
    std::ranges::copy(standby_path, std::back_inserter(reserved_directions));
    for (const DirectionIndex direction : reserved_directions) {
      if (const auto error = claim_reservation(direction, id, view)) {
        add_violation(kUpMeansUp, fmt::format("up at revision {}, but {} {}", view.revision,
                                              graph_.format_direction(direction), *error));
      }
    }
    // An unconfirmed tunnel keeps its reservations.
    if (!view.is_up && view.reason && view.reason->code == ReasonCode::kUnconfirmed) {
      for (const DirectionIndex direction : graph_.resolve_path(head_end, view.last_path).value_or(Path())) {
        unclaimed_[direction].erase(id);
      }
    }
    if (const auto tail_end = graph_.find_router(view.spec.tail_end);
        tail_end && view.is_up != path.empty()) {
      tunnels_.push_back({view.name, head_end, *tail_end, view.spec.bandwidth_mbps, view.spec.priority,
                          view.spec.constraints, std::move(path), std::move(standby_path)});
    }
  }

  [[nodiscard]] std::optional<std::string> find_standby_error(const TunnelView& view, const Path& path,
                                                              const Path& standby_path) const {
    const bool needs_standby = view.is_up && view.spec.protection == Protection::kStandby;
    if (view.standby_path.empty()) {
      return needs_standby && !view.standby_reason ? std::optional("no standby path, and no reason")
                                                   : std::nullopt;
    }
    if (!needs_standby) {
      return "has a standby path, but is down or unprotected";
    }
    if (const auto error = find_path_error(graph_, standby_path, view.spec)) {
      return "its standby: " + *error;
    }
    return are_diverse(graph_, path, standby_path, Diversity::kNode)
               ? std::nullopt
               : std::optional("its two paths share a link, an SRLG or a transit router");
  }

  // Returns what is wrong with the hop. An owner that did not answer is reported elsewhere.
  std::optional<std::string> claim_reservation(DirectionIndex direction, TunnelId id,
                                               const TunnelView& view) {
    const Mbps bandwidth_mbps = view.spec.bandwidth_mbps;
    const auto reservation = unclaimed_[direction].extract(id);
    const Mbps reserved_mbps = reservation ? reservation.mapped() : 0;
    if (links_.find_view(direction) == nullptr) {
      return std::nullopt;
    }
    const DirectionIndex reverse = get_reverse_direction(direction);
    if (!links_.is_up(direction) || (links_.find_view(reverse) != nullptr && !links_.is_up(reverse))) {
      return "is down";
    }
    if (reserved_mbps != bandwidth_mbps) {
      return fmt::format("reserves {} Mbit/s, expected {}", reserved_mbps, bandwidth_mbps);
    }
    return std::nullopt;
  }

  void check_diversity(const TunnelSet& set) {
    for (std::size_t index = 0; index < tunnels_.size(); ++index) {
      for (const std::size_t partner : set.get_partners(index)) {
        const Diversity diversity = set.get_required_diversity(index, partner);
        const auto is_diverse = [&](const Path& path) {
          return are_diverse(graph_, path, tunnels_[partner].path, diversity) &&
                 are_diverse(graph_, path, tunnels_[partner].standby_path, diversity);
        };
        if (index < partner &&
            (!is_diverse(tunnels_[index].path) || !is_diverse(tunnels_[index].standby_path))) {
          log_.add_violation(
              kConstraints,
              fmt::format("{} and {} must be diverse, but share {}a link or an SRLG", format_tunnel(index),
                          format_tunnel(partner), diversity == Diversity::kNode ? "a transit router, " : ""));
        }
      }
    }
  }

  [[nodiscard]] Mbps compute_obtainable_bandwidth(DirectionIndex direction, Priority priority) const {
    if (!links_.is_up_at_both_ends(direction)) {
      return 0;
    }
    Mbps obtainable_mbps = links_.get_free_bandwidth(direction);
    for (const ReservationView& reservation : links_.find_view(direction)->reservations) {
      obtainable_mbps += reservation.priority > priority ? reservation.bandwidth_mbps : 0;
    }
    return obtainable_mbps;
  }

  void check_down_tunnels(const TunnelSet& set) {
    std::vector<std::uint8_t> has_path(tunnels_.size());
    run_in_parallel(tunnels_.size(), graph_.get_router_count(), [&](std::size_t index) {
      const RoutedTunnel& tunnel = tunnels_[index];
      const auto has_capacity = [&](DirectionIndex direction) {
        return compute_obtainable_bandwidth(direction, tunnel.priority) >= tunnel.bandwidth_mbps;
      };
      has_path[index] =
          tunnel.path.empty() && !has_loose_hops(tunnel.constraints) && set.find_path(index, has_capacity);
    });
    for (std::size_t index = 0; index < tunnels_.size(); ++index) {
      if (has_path[index] != 0) {
        log_.add_violation(kSavedRequests,
                           fmt::format("{}: down although a path has {} Mbit/s free or preemptible",
                                       format_tunnel(index), tunnels_[index].bandwidth_mbps));
      }
    }
  }

  void check_leaks(DirectionIndex direction) {
    if (unclaimed_[direction].empty()) {
      return;
    }
    for (const ReservationView& reservation : links_.find_view(direction)->reservations) {
      if (unclaimed_[direction].contains(get_id(reservation.tunnel)) &&
          !may_have_unlisted_tunnels(reservation.tunnel.head_end)) {
        const std::string message = fmt::format(
            "{} reserves {} Mbit/s for {}/{}, which is not up on it", graph_.format_direction(direction),
            reservation.bandwidth_mbps, reservation.tunnel.head_end, reservation.tunnel.name);
        log_.add_violation(kNoLeaks, message);
        leaks_[{graph_.get_router_name(graph_.get_direction(direction).from),
                make_link_id(graph_.get_link(direction).name), get_id(reservation.tunnel)}] = {
            reservation.tunnel.head_end, message};
      }
    }
  }

  // A head-end that gives no list can still hold tunnels, unless it has no adjacency.
  [[nodiscard]] bool may_have_unlisted_tunnels(const std::string& head_end) const {
    const auto router = graph_.find_router(head_end);
    return router && !snapshot_[*router].tunnels &&
           std::ranges::any_of(graph_.get_outgoing(*router), [&](DirectionIndex direction) {
             const DirectionIndex reverse = get_reverse_direction(direction);
             return links_.is_up(reverse) || (links_.find_view(reverse) == nullptr && is_partial_);
           });
  }

  const NetworkGraph& graph_;
  const NetworkSnapshot& snapshot_;
  ViolationLog& log_;
  ReportedLinks links_;
  LeakMessages leaks_;
  std::vector<RoutedTunnel> tunnels_;
  std::vector<absl::flat_hash_map<TunnelId, Mbps>> unclaimed_;  // By direction.
  bool is_partial_ = links_.has_unanswered_neighbor();
};

}  // namespace

LeakMessages audit_tunnels(const NetworkGraph& graph, const NetworkSnapshot& snapshot, ViolationLog& log) {
  return TunnelAudit(graph, snapshot, log).run_checks();
}

}  // namespace pomona::verify
