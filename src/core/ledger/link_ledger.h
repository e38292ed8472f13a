// The reservations of one link direction. This class alone keeps promise P1.
//
// Reservations are shared-explicit (RFC 3209 section 2.5): the LSPs of one tunnel count once.
//
// A claim is charged max(its demand, its tunnel's share + its remaining victims) against admissions. No
// release can raise that charge, so a claim can always be granted, and can always be cancelled.
//
// Invariant: reserved <= committed <= reservable, where committed is reserved plus the claims' shortfalls.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <array>
#include <optional>
#include <tl/expected.hpp>

#include "core/ledger/victim_selection.h"
#include "core/model/context.h"

namespace pomona {

// What a link's reservations do not show, for a restart.
struct LinkHistory {
  Mbps peak_reserved_mbps = 0;
  std::map<TunnelId, MoveRecord> last_moves;
};

class LinkLedger {
 public:
  LinkLedger(Context& context, const LinkSettings& settings);

  // Requires can_shrink_to(settings.reservable_mbps). Resets the admission limit.
  void configure(const LinkSettings& settings);
  void set_admission_limit(Mbps limit_mbps);
  void set_load(Mbps load_mbps, Mbps admission_load_mbps);

  tl::expected<Admission, ReasonCode> reserve(const ReserveRequest& request);
  // Chooses the victims of the claim of `request` again, which must not be final yet. Returns kNone if it
  // needs none, which makes it a reservation. A deferred claim needs another call after each release.
  ClaimState revise_claim(const ReserveRequest& request);
  // Returns the claim that this release granted, if any.
  std::optional<LspId> release(const LspId& lsp);

  [[nodiscard]] LinkId get_id() const { return id_; }
  [[nodiscard]] const std::string& get_name() const { return name_; }
  [[nodiscard]] Mbps get_reservable_mbps() const { return reservable_mbps_; }
  [[nodiscard]] Mbps get_reserved_mbps() const { return reserved_mbps_; }
  [[nodiscard]] Mbps get_load_mbps() const { return load_mbps_; }
  [[nodiscard]] Mbps get_committed_mbps() const { return reserved_mbps_ + shortfall_mbps_; }
  [[nodiscard]] bool can_shrink_to(Mbps limit_mbps) const { return get_committed_mbps() <= limit_mbps; }

  // What a new tunnel can reserve without preemption.
  [[nodiscard]] Mbps get_free_mbps() const;
  // What a new tunnel can reserve at each priority, with preemption.
  [[nodiscard]] std::array<Mbps, kPriorityCount> get_unreserved() const;
  // What `request` lacks beyond its own share, the free bandwidth and what it may preempt.
  [[nodiscard]] Mbps compute_missing_mbps(const ReserveRequest& request) const;
  // What claims and their victims hold, which is neither free nor preemptible.
  [[nodiscard]] Mbps get_claimed_mbps() const;
  // The most that the end of all claims can add to get_unreserved(). A final claim is taken to succeed.
  [[nodiscard]] std::array<Mbps, kPriorityCount> compute_claim_gains() const;
  // Load plus reservations above the congestion threshold, or 0.
  [[nodiscard]] Mbps get_excess_mbps() const;

  // Returns 0 if `tunnel` reserves nothing here.
  [[nodiscard]] Mbps get_share_mbps(TunnelId tunnel) const;
  // Sorted by tunnel ID.
  [[nodiscard]] std::vector<TunnelShare> get_shares() const;
  // The LSPs that hold a reservation, oldest first.
  [[nodiscard]] std::vector<LspId> get_lsps(TunnelId tunnel) const;
  [[nodiscard]] bool has_reservation(const LspId& lsp) const;
  // Starts loading what a reservation or a release for `tunnel` reads.
  void prefetch_entry(TunnelId tunnel) const;
  // Requires a share or a claim of `tunnel`.
  [[nodiscard]] const TunnelName& get_tunnel_name(TunnelId tunnel) const;
  [[nodiscard]] std::optional<MoveRecord> get_last_move(TunnelId tunnel) const;
  [[nodiscard]] LinkHistory export_history() const;
  // Follows the import of the reservations.
  void import_history(const LinkHistory& history);
  // Whether `tunnel` is the claimant or a victim of another claim than that of `claimant`.
  [[nodiscard]] bool is_in_other_claim(TunnelId tunnel, TunnelId claimant) const;
  // The number of victims that the claim of `claimant` has chosen, or 0 if it has no claim.
  [[nodiscard]] std::size_t count_victims(const LspId& claimant) const;
  // Of `max_count` of those from `first_index` on, the ones that it still waits for.
  [[nodiscard]] std::vector<TunnelId> get_victim_ids(const LspId& claimant, std::size_t first_index = 0,
                                                     std::size_t max_count = kMaxVictimCount) const;
  [[nodiscard]] std::vector<Victim> get_victims(const LspId& claimant, std::size_t first_index = 0,
                                                std::size_t max_count = kMaxVictimCount) const;
  // Fills the name, the bandwidths and `is_congested`.
  [[nodiscard]] LinkView get_view() const;
  // Sorted by name.
  [[nodiscard]] std::vector<ReservationView> list_reservations() const;
  [[nodiscard]] std::vector<ReservationView> list_claims() const;
  [[nodiscard]] std::size_t count_reservations() const;

 private:
  struct Lsp {
    std::uint64_t lsp_id = 0;
    std::int32_t bandwidth_mbps = 0;
    Priority priority = kLowestPriority;
  };

  enum class Role : std::uint8_t { kNone, kClaimant, kVictim };

  struct Entry {
    absl::InlinedVector<Lsp, 2> lsps;
    std::int32_t share_mbps = 0;
    std::uint8_t priority = kLowestPriority;
    Role role = Role::kNone;
    TunnelId claimant{};  // The key of the claim in which it has its role.
    std::optional<MoveRecord> last_move;
    TunnelName name;
  };

  struct Claim {
    Lsp lsp;
    std::vector<TunnelId> victims;  // Includes those that have left.
    std::size_t remaining_victim_count = 0;
    Mbps covered_mbps = 0;  // The shares of the claimant and of the remaining victims.
    Mbps awaited_mbps = 0;  // The part of the final claims' surplus that it is deferred for.
    bool is_final = false;

    [[nodiscard]] Mbps get_surplus_mbps() const {
      return is_final ? std::max<Mbps>(covered_mbps - lsp.bandwidth_mbps, 0) : -awaited_mbps;
    }

    [[nodiscard]] Mbps get_shortfall_mbps() const {
      return std::max<Mbps>(lsp.bandwidth_mbps - covered_mbps, 0);
    }
  };

  [[nodiscard]] static bool accepts_lsp(const Entry& entry, const ReserveRequest& request);
  Entry& add_entry(const ReserveRequest& request);
  tl::expected<Admission, ReasonCode> claim_victims(const ReserveRequest& request, Mbps missing_mbps);
  [[nodiscard]] VictimSelection select_victims(const ReserveRequest& request, Mbps missing_mbps);
  void add_claim(const ReserveRequest& request, Claim claim);
  // Adds `claim` to the totals of all claims, or takes it out.
  void count_claim(const Claim& claim, bool is_added);
  [[nodiscard]] const Claim* find_claim(const LspId& lsp) const;
  [[nodiscard]] bool is_victim_of(TunnelId tunnel, TunnelId claimant) const;
  void cancel_claim(TunnelId claimant);
  LspId grant_claim(TunnelId claimant);
  void set_role(TunnelId tunnel, Entry& entry, Role role, TunnelId claimant = {});
  void update_share(TunnelId tunnel, Entry& entry);
  // Adds the share of `entry` to the candidates or to its claim, or takes it out.
  void count_share(TunnelId tunnel, const Entry& entry, bool is_added);
  void report_change(TunnelId tunnel, Mbps share_mbps) const;

  Context* context_;
  LinkId id_;
  Mbps capacity_mbps_ = 0;
  Mbps reservable_mbps_ = 0;
  Mbps admission_limit_mbps_ = 0;
  Mbps reserved_mbps_ = 0;
  Mbps peak_reserved_mbps_ = 0;
  Mbps load_mbps_ = 0;
  Mbps admission_load_mbps_ = 0;
  Mbps shortfall_mbps_ = 0;  // Of all claims.
  Mbps surplus_mbps_ = 0;    // What final claims are about to free, and no deferred one waits for.
  std::array<Mbps, kPriorityCount> candidate_mbps_{};  // Of the shares without a role.
  std::optional<VictimCandidates> candidates_;  // Those shares, from the first selection of victims on.
  absl::flat_hash_map<TunnelId, Entry> entries_;
  absl::flat_hash_map<TunnelId, Claim> claims_;
  std::string name_;
};

}  // namespace pomona
