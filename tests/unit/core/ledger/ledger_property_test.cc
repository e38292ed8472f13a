#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <map>

#include "core/ledger/ledger.h"
#include "core/ledger/victim_selection.h"

namespace pomona {
namespace {

constexpr Mbps kLimitMbps = 100;

template <typename Integer>
Integer draw_below(Integer limit) {
  return *rc::gen::resize(rc::kNominalSize, rc::gen::inRange<Integer>(0, limit));
}

// Applies operations to a ledger, and tracks from its answers alone what it should hold.
class LedgerModel {
 public:
  LedgerModel() {
    const LinkSettings settings{.name = "link", .capacity_mbps = kLimitMbps, .reservable_mbps = kLimitMbps};
    ledger_.configure({&settings, 1});
  }

  void reserve(const ReserveRequest& request) {
    const Mbps growth_mbps = request.bandwidth_mbps - get_link().get_share_mbps(request.lsp.tunnel);
    const bool must_fit = claims_.empty() && growth_mbps <= get_link().get_free_mbps();
    const auto admission = ledger_.reserve(link_, request);
    RC_ASSERT(!must_fit || admission == Admission::kReserved);
    if (admission) {
      (*admission == Admission::kReserved ? held_ : claims_)[request.lsp] = request;
    }
  }

  void release(LspId lsp) {
    ledger_.release(link_, lsp);
    held_.erase(lsp);
    claims_.erase(lsp);
    for (const GrantedClaim& claim : ledger_.take_granted_claims()) {
      RC_ASSERT(held_.insert(claims_.extract(claim.lsp)).inserted);
    }
  }

  void revise_any_claim() {
    if (!claims_.empty()) {
      const auto claim = std::next(claims_.begin(), draw_below(std::ssize(claims_)));
      if (ledger_.revise_claim(link_, claim->second) == ClaimState::kNone) {
        held_.insert(claims_.extract(claim));
      }
    }
  }

  [[nodiscard]] std::vector<LspId> list_lsps() const {
    std::vector<LspId> lsps;
    for (const auto* requests : {&held_, &claims_}) {
      for (const auto& [lsp, request] : *requests) {
        lsps.push_back(lsp);
      }
    }
    return lsps;
  }

  void check_invariants() const {
    std::map<TunnelId, TunnelShare> shares;
    for (const auto& [lsp, request] : held_) {
      TunnelShare& share = shares[lsp.tunnel];
      share.bandwidth_mbps = std::max(share.bandwidth_mbps, request.bandwidth_mbps);
      share.priority = std::min(share.priority, request.priority);
    }
    std::array<Mbps, kPriorityCount> unreserved_mbps{};
    unreserved_mbps.fill(kLimitMbps);
    for (const auto& [tunnel, share] : shares) {
      for (Priority priority = share.priority; priority < kPriorityCount; ++priority) {
        unreserved_mbps[priority] -= share.bandwidth_mbps;
      }
    }
    RC_ASSERT(get_link().get_reserved_mbps() == kLimitMbps - unreserved_mbps.back());
    RC_ASSERT(get_link().get_committed_mbps() <= kLimitMbps);
    RC_ASSERT(!claims_.empty() || get_link().get_unreserved() == unreserved_mbps);

    for (const auto& [claimant, request] : claims_) {
      const std::vector<Victim> victims = get_link().get_victims(claimant);
      RC_ASSERT(!victims.empty());
      for (const Victim& victim : victims) {
        // Extracting the share also shows that no tunnel is a victim twice.
        const auto share = shares.extract(victim.lsps.at(0).tunnel);
        RC_ASSERT(!share.empty() && share.mapped().priority > request.priority);
      }
    }
  }

  [[nodiscard]] const LinkLedger& get_link() const { return ledger_.get_link(link_); }

 private:
  const LinkId link_ = make_link_id("link");
  Context context_;
  Ledger ledger_{context_};
  std::map<LspId, ReserveRequest> held_;
  std::map<LspId, ReserveRequest> claims_;
};

RC_GTEST_PROP(LedgerProperty, NeverOverbooksAndLeaksNothing, ()) {
  LedgerModel model;
  for (std::uint64_t lsp_id = 0; lsp_id < 200; ++lsp_id) {
    const std::vector<LspId> lsps = model.list_lsps();
    if (!lsps.empty() && draw_below(5) < 2) {
      model.release(lsps[draw_below(lsps.size())]);
    } else if (draw_below(5) == 0) {
      model.revise_any_claim();
    } else {
      model.reserve({.lsp = {TunnelId{draw_below(12U)}, lsp_id},
                     .bandwidth_mbps = 1 + draw_below<Mbps>(50),
                     .priority = draw_below<Priority>(kPriorityCount),
                     .mode = static_cast<ReserveMode>(draw_below(3))});
    }
    model.check_invariants();
  }
  for (const LspId lsp : model.list_lsps()) {
    model.release(lsp);
    model.check_invariants();
  }
  RC_ASSERT(model.get_link().get_free_mbps() == kLimitMbps);
}

RC_GTEST_PROP(LedgerProperty, SelectsTheFewestVictimsOfEachPriority, ()) {
  using Counts = std::array<int, kPriorityCount>;
  std::vector<TunnelShare> candidates(10);
  for (std::uint64_t index = 0; index < candidates.size(); ++index) {
    candidates[index] = {TunnelId{index}, 1 + draw_below<Mbps>(30), 5 + draw_below<Priority>(3)};
  }
  const Mbps missing_mbps = 1 + draw_below<Mbps>(170);
  const auto count_if_sufficient = [&](std::uint32_t subset) {
    Counts counts{};
    Mbps sum_mbps = 0;
    for (const TunnelShare& share : candidates) {
      if (((subset >> to_integer(share.tunnel)) & 1U) != 0) {
        ++counts[share.priority];
        sum_mbps += share.bandwidth_mbps;
      }
    }
    return sum_mbps >= missing_mbps ? std::optional(counts) : std::nullopt;
  };

  std::optional<Counts> best;
  for (std::uint32_t subset = 0; subset < 1U << candidates.size(); ++subset) {
    if (const auto counts = count_if_sufficient(subset); counts && (!best || counts < best)) {
      best = counts;
    }
  }
  std::uint32_t selected = 0;
  VictimCandidates sorted;
  for (const TunnelShare& share : candidates) {
    sorted.add(share);
  }
  for (const TunnelId victim : sorted.select_victims(missing_mbps, 0, candidates.size())) {
    selected |= 1U << to_integer(victim);
  }
  RC_ASSERT(count_if_sufficient(selected) == best);
}

}  // namespace
}  // namespace pomona
