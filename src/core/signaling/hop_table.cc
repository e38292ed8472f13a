#include "core/signaling/hop_table.h"

#include <algorithm>

#include "core/model/invariant.h"
#include "core/model/prefetch.h"

namespace pomona {
namespace {

template <typename State, typename... States>
concept OneOf = (std::same_as<State, States> || ...);

template <typename From, typename To>
constexpr bool is_transition() {
  using namespace downstream;
  using upstream::Detached, upstream::Merging;
  return (OneOf<From, upstream::Bound, Detached, Merging> && OneOf<To, Detached, Merging>) ||
         (OneOf<From, Merging> && OneOf<To, upstream::Bound>) ||
         (OneOf<From, PathQueued> && OneOf<To, PathSent>) || (OneOf<From, PathSent> && OneOf<To, ResvHeld>) ||
         (OneOf<From, PathSent, ResvHeld, Bound, Broken> && OneOf<To, Bound>) ||
         (OneOf<From, Bound> && OneOf<To, Broken>);
}

template <typename States>
void apply_transition(const Hop& hop, States& state, States next_state) {
  const auto is_allowed = []<typename From, typename To>(const From&, const To&) {
    return is_transition<From, To>();
  };
  const char* side = std::same_as<States, Upstream> ? "upstream" : "downstream";
  POMONA_CHECK(std::visit(is_allowed, state, next_state),
               "the hop of {}/{} cannot change from {} state {} to {}", hop.path.name.head_end,
               hop.path.name.name, side, state.index(), next_state.index());
  state = std::move(next_state);
  // A repair continues an established LSP, and needs one side of the hop to reach a neighbor or the tail-end.
  POMONA_CHECK((hop.is_established() || !hop.has_state<upstream::Merging, upstream::Detached>()) &&
                   !(hop.has_state<upstream::Detached>() && hop.has_state<downstream::Broken>()),
               "the hop of {}/{} cannot be repaired in {} state {}", hop.path.name.head_end,
               hop.path.name.name, side, state.index());
}

}  // namespace

Hop& HopTable::insert(PathMessage path, Upstream upstream, Downstream downstream, Label imported_label) {
  if (free_slots_.empty()) {
    free_slots_.push_back(&slots_.emplace_back());
  }
  Hop& hop = *free_slots_.back();
  free_slots_.pop_back();
  const bool is_new = hops_by_lsp_.emplace(path.lsp, &hop).second;
  POMONA_CHECK(is_new, "LSP {} of {}/{} already has one of the {} hops", path.lsp.lsp_id, path.name.head_end,
               path.name.name, size());
  if (path.carries_packets) {
    allocator_.enter_range();
  }
  const Label label = imported_label != 0 ? imported_label : allocator_.allocate_label();
  hops_by_label_.set_value(label, &hop);
  hop.in_label = label;
  hop.path = std::move(path);
  hop.upstream_ = std::move(upstream);
  hop.downstream_ = std::move(downstream);
  move_incoming_hop(hop, kNoLink, hop.get_in_link());
  move_outgoing_hop(hop, kNoLink, hop.get_out_link());
  record_change(hop);
  return hop;
}

void HopTable::erase(Hop& hop) {
  move_incoming_hop(hop, hop.get_in_link(), kNoLink);
  move_outgoing_hop(hop, hop.get_out_link(), kNoLink);
  record_change(hop);
  hops_by_lsp_.erase(hop.path.lsp);
  hops_by_label_[hop.in_label] = nullptr;
  allocator_.release_label(hop.in_label);
  free_slots_.push_back(&hop);
  hop = {};
}

void HopTable::set_upstream(Hop& hop, Upstream state) {
  const LinkId old_link = hop.get_in_link();
  count_change(hop);
  apply_transition(hop, hop.upstream_, std::move(state));
  count_change(hop);
  move_incoming_hop(hop, old_link, hop.get_in_link());
}

void HopTable::move_incoming_hop(const Hop& hop, LinkId old_link, LinkId new_link) {
  if (old_link != new_link && old_link != kNoLink) {
    LinkHops& link = links_.at(old_link);
    link.incoming_labels.erase(hop.in_label);
    link.incoming_mbps -= hop.path.bandwidth_mbps;
  }
  if (old_link != new_link && new_link != kNoLink) {
    LinkHops& link = links_[new_link];
    link.incoming_labels.insert(hop.in_label);
    link.incoming_mbps += hop.path.bandwidth_mbps;
  }
}

void HopTable::move_outgoing_hop(const Hop& hop, LinkId old_link, LinkId new_link) {
  if (old_link != new_link && old_link != kNoLink) {
    links_.at(old_link).outgoing_labels.erase(hop.in_label);
  }
  if (old_link != new_link && new_link != kNoLink) {
    links_[new_link].outgoing_labels.insert(hop.in_label);
  }
}

Mbps HopTable::get_incoming_mbps(LinkId link) const {
  const auto match = links_.find(link);
  return match == links_.end() ? 0 : match->second.incoming_mbps;
}

void HopTable::set_downstream(Hop& hop, Downstream state) {
  const LinkId old_link = hop.get_out_link();
  apply_transition(hop, hop.downstream_, std::move(state));
  move_outgoing_hop(hop, old_link, hop.get_out_link());
  record_change(hop);
}

std::vector<Label> HopTable::start_recording_changes() {
  records_changes_ = true;
  std::vector<Label> labels;
  for_each_hop([&](const Hop& hop) { labels.push_back(hop.in_label); });
  return labels;
}

std::uint64_t HopTable::get_change_count(LinkId link) const {
  const auto match = links_.find(link);
  return match == links_.end() ? 0 : match->second.change_count;
}

void HopTable::count_change(const Hop& hop) {
  if (hop.is_established()) {
    ++links_[hop.get_in_link()].change_count;
  }
}

void HopTable::record_change(const Hop& hop) {
  count_change(hop);
  if (records_changes_) {
    changes_.push_back({hop.path.lsp.tunnel, hop.in_label, hop.has_state<upstream::HeadEnd>()});
  }
}

const Hop* HopTable::find(LspId lsp) const {
  const auto match = hops_by_lsp_.find(lsp);
  return match == hops_by_lsp_.end() ? nullptr : match->second;
}

void HopTable::prefetch_index(LspId lsp) const {
  prefetch_key(hops_by_lsp_, lsp);
}

void HopTable::prefetch_free_slots(std::size_t count) const {
  for (const Hop* slot : std::span(free_slots_).last(std::min(count, free_slots_.size()))) {
    prefetch_value(*slot);
  }
}

Hop* HopTable::find_by_label(Label in_label) {
  return hops_by_label_.contains(in_label) ? hops_by_label_[in_label] : nullptr;
}

Hop* HopTable::find_at_head_end(LspId lsp) {
  Hop* hop = find(lsp);
  return hop != nullptr && hop->has_state<upstream::HeadEnd>() ? hop : nullptr;
}

Hop* HopTable::find_by_in_link(LspId lsp, LinkId link, Label in_label) {
  Hop* hop = find(lsp);
  return hop != nullptr && hop->get_in_link() == link && (in_label == 0 || in_label == hop->in_label)
             ? hop
             : nullptr;
}

Hop* HopTable::find_by_out_link(LspId lsp, LinkId link) {
  Hop* hop = find(lsp);
  return hop != nullptr && hop->get_out_link() == link ? hop : nullptr;
}

std::vector<const Hop*> HopTable::list_incoming_hops(LinkId link) const {
  std::vector<const Hop*> hops;
  if (const auto match = links_.find(link); match != links_.end()) {
    std::ranges::transform(match->second.incoming_labels.list_labels(), std::back_inserter(hops),
                           [this](Label label) { return hops_by_label_[label]; });
  }
  return hops;
}

std::vector<Label> HopTable::list_labels(LinkId link) {
  std::vector<Label> labels;
  const LinkHops& hops = links_[link];
  std::ranges::set_union(hops.incoming_labels.list_labels(), hops.outgoing_labels.list_labels(),
                         std::back_inserter(labels));
  return labels;
}

}  // namespace pomona
