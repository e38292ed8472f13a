#include "core/ledger/ledger.h"

#include <algorithm>

#include "core/model/invariant.h"

namespace pomona {

void Ledger::configure(std::span<const LinkSettings> links) {
  std::vector<LinkLedger> new_links;
  absl::flat_hash_map<LinkId, std::size_t> new_indexes;
  for (const LinkSettings& settings : links) {
    const LinkId link = make_link_id(settings.name);
    const bool is_unique = new_indexes.emplace(link, new_links.size()).second;
    POMONA_CHECK(is_unique, "link {} is configured twice", settings.name);
    if (const auto old_index = indexes_.extract(link)) {
      new_links.push_back(std::move(links_[old_index.mapped()]));
      new_links.back().configure(settings);
    } else {
      new_links.emplace_back(context_, settings);
    }
  }
  for (const auto& [link, index] : indexes_) {
    POMONA_CHECK(links_[index].can_shrink_to(0), "removed link {} has {} Mbit/s committed",
                 links_[index].get_name(), links_[index].get_committed_mbps());
  }
  links_ = std::move(new_links);
  indexes_ = std::move(new_indexes);
  is_changed_.assign(links_.size(), true);
  ++version_;
}

void Ledger::set_admission_limit(LinkId link, Mbps limit_mbps) {
  const std::size_t index = get_index(link);
  links_[index].set_admission_limit(limit_mbps);
  record_change(index);
}

void Ledger::set_load(LinkId link, Mbps load_mbps, Mbps admission_load_mbps) {
  const std::size_t index = get_index(link);
  if (links_[index].get_load_mbps() != load_mbps) {
    record_change(index);
  }
  links_[index].set_load(load_mbps, admission_load_mbps);
}

tl::expected<Admission, ReasonCode> Ledger::reserve(LinkId link, const ReserveRequest& request) {
  const auto index = indexes_.find(link);
  if (index == indexes_.end()) {
    return tl::unexpected(ReasonCode::kLinkDown);
  }
  const auto admission = links_[index->second].reserve(request);
  if (admission) {
    record_change(index->second);
  }
  return admission;
}

ClaimState Ledger::revise_claim(LinkId link, const ReserveRequest& request) {
  const std::size_t index = get_index(link);
  record_change(index);
  return links_[index].revise_claim(request);
}

void Ledger::release(LinkId link, const LspId& lsp) {
  const auto index = indexes_.find(link);
  if (index == indexes_.end()) {
    return;
  }
  record_change(index->second);
  if (const auto granted = links_[index->second].release(lsp)) {
    granted_claims_.push_back({link, *granted});
  }
}

const LinkLedger* Ledger::find_link(LinkId link) const {
  const auto index = indexes_.find(link);
  return index == indexes_.end() ? nullptr : &links_[index->second];
}

std::vector<LinkId> Ledger::take_changed_links() {
  std::vector<LinkId> changed_links;
  for (std::size_t index = 0; index < links_.size(); ++index) {
    if (is_changed_[index]) {
      is_changed_[index] = false;
      changed_links.push_back(links_[index].get_id());
    }
  }
  return changed_links;
}

std::vector<GrantedClaim> Ledger::take_granted_claims() {
  std::erase_if(granted_claims_, [this](const GrantedClaim& claim) {
    const LinkLedger* link = find_link(claim.link);
    return link == nullptr || !link->has_reservation(claim.lsp);
  });
  return std::exchange(granted_claims_, {});
}

void Ledger::record_change(std::size_t index) {
  is_changed_[index] = true;
  ++version_;
}

std::size_t Ledger::get_index(LinkId link) const {
  const auto index = indexes_.find(link);
  POMONA_CHECK(index != indexes_.end(), "link {:016x} is not configured", to_integer(link));
  return index->second;
}

}  // namespace pomona
