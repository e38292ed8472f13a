// Admission control for all link directions that a router owns. Every change passes through this class, which
// records it for the modules that advertise or react to it; reads go to the LinkLedger of get_link().
#pragma once

#include <span>

#include "core/ledger/link_ledger.h"

namespace pomona {

class Ledger {
 public:
  explicit Ledger(Context& context) : context_(context) {}

  // Adds, changes and removes links. Aborts if a link's reservations exceed its new limit, which is 0 for a
  // removed link. A lower limit resets the peak, and every admission limit returns to the reservable limit.
  void configure(std::span<const LinkSettings> links);

  // Admits growth only up to `limit_mbps`, which may be below the present reservations.
  void set_admission_limit(LinkId link, Mbps limit_mbps);
  // Optional moves are admitted against `admission_load_mbps`, which is at least `load_mbps`.
  void set_load(LinkId link, Mbps load_mbps, Mbps admission_load_mbps);
  void import_history(LinkId link, const LinkHistory& history) {
    links_[get_index(link)].import_history(history);
  }

  // Refuses with kInsufficientBandwidth, kCongested, or kLinkDown for an unknown link. A refusal changes
  // nothing. It also refuses a repeated LSP, a new LSP of a victim or of a claimant, and a tunnel
  // whose ID collides with that of another name.
  tl::expected<Admission, ReasonCode> reserve(LinkId link, const ReserveRequest& request);
  // See LinkLedger::revise_claim.
  ClaimState revise_claim(LinkId link, const ReserveRequest& request);
  // Ends the reservation or the claim of `lsp`. Does nothing if it has neither.
  void release(LinkId link, const LspId& lsp);

  // Returns nullptr for an unknown link. References stay valid until the next configure().
  [[nodiscard]] const LinkLedger* find_link(LinkId link) const;
  [[nodiscard]] const LinkLedger& get_link(LinkId link) const { return links_[get_index(link)]; }
  // In the order of the settings.
  [[nodiscard]] std::span<const LinkLedger> get_links() const { return links_; }

  // The links whose reservations, limits or load changed since the last call.
  [[nodiscard]] std::vector<LinkId> take_changed_links();
  // Increases with each change of any link.
  [[nodiscard]] std::uint64_t get_version() const { return version_; }
  // The claims that became reservations since the last call, and that still hold them.
  [[nodiscard]] std::vector<GrantedClaim> take_granted_claims();

 private:
  [[nodiscard]] std::size_t get_index(LinkId link) const;
  void record_change(std::size_t index);

  Context& context_;
  std::vector<LinkLedger> links_;
  std::vector<bool> is_changed_;
  std::uint64_t version_ = 0;
  absl::flat_hash_map<LinkId, std::size_t> indexes_;
  std::vector<GrantedClaim> granted_claims_;
};

}  // namespace pomona
