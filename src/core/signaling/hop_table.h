// The hop of every LSP that crosses this router, by LSP, by label and by link. It is also the label table:
// every change of a hop's links or labels is a call of this class.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "core/signaling/hop.h"
#include "core/signaling/label_allocator.h"
#include "core/signaling/label_array.h"
#include "core/signaling/label_set.h"

namespace pomona {

// A hop that was inserted or erased, or whose downstream state has changed.
struct HopChange {
  TunnelId tunnel{};
  Label in_label = 0;
  bool is_head_end = false;
};

class HopTable {
 public:
  // Requires that path.lsp is absent and that the table is not full. References stay valid until erase.
  // An `imported_label` is one that the allocator already counts as assigned.
  Hop& insert(PathMessage path, Upstream upstream, Downstream downstream, Label imported_label = 0);
  void erase(Hop& hop);
  // These abort unless the state machine has the transition.
  void set_upstream(Hop& hop, Upstream state);
  void set_downstream(Hop& hop, Downstream state);

  [[nodiscard]] const Hop* find(LspId lsp) const;
  [[nodiscard]] Hop* find(LspId lsp) { return const_cast<Hop*>(std::as_const(*this).find(lsp)); }
  [[nodiscard]] Hop* find_by_label(Label in_label);
  [[nodiscard]] Hop* find_at_head_end(LspId lsp);
  // An LSP keeps its ID through a repair, so an `in_label` other than 0 must match too.
  [[nodiscard]] Hop* find_by_in_link(LspId lsp, LinkId link, Label in_label = 0);
  [[nodiscard]] Hop* find_by_out_link(LspId lsp, LinkId link);

  // These start loading what find(`lsp`) reads, and what the next `count` calls of insert write.
  void prefetch_index(LspId lsp) const;
  void prefetch_free_slots(std::size_t count) const;

  // In label order: the hops that arrive on `link`, and those that arrive or leave on it.
  [[nodiscard]] std::vector<const Hop*> list_incoming_hops(LinkId link) const;
  [[nodiscard]] std::vector<Label> list_labels(LinkId link);
  // The sum over the hops that arrive on `link`. Unlike a ledger, it counts each LSP of a tunnel.
  [[nodiscard]] Mbps get_incoming_mbps(LinkId link) const;

  // Rises whenever an established hop that arrives on `link` appears, disappears or changes its route.
  [[nodiscard]] std::uint64_t get_change_count(LinkId link) const;
  // Counts a change of `hop`. The functions above do so themselves.
  void count_change(const Hop& hop);

  // `visit` must not insert or erase a hop.
  void for_each_hop(const auto& visit) const {
    for (const Hop& hop : slots_) {
      if (hop.in_label != 0) {
        visit(hop);
      }
    }
  }

  [[nodiscard]] std::size_t size() const { return hops_by_lsp_.size(); }
  [[nodiscard]] bool is_full() const { return allocator_.is_exhausted(); }
  [[nodiscard]] LabelAllocator& get_allocator() { return allocator_; }

  // Returns the labels of the present hops. The caller then owes regular calls of take_changes.
  [[nodiscard]] std::vector<Label> start_recording_changes();
  [[nodiscard]] std::vector<HopChange> take_changes() { return std::exchange(changes_, {}); }

 private:
  struct LinkHops {
    Mbps incoming_mbps = 0;
    std::uint64_t change_count = 0;
    LabelSet incoming_labels;
    LabelSet outgoing_labels;
  };

  void record_change(const Hop& hop);
  void move_incoming_hop(const Hop& hop, LinkId old_link, LinkId new_link);
  void move_outgoing_hop(const Hop& hop, LinkId old_link, LinkId new_link);

  std::deque<Hop> slots_;  // A free slot has the in_label 0.
  std::vector<Hop*> free_slots_;
  LabelAllocator allocator_;
  LabelArray<Hop*> hops_by_label_;
  absl::flat_hash_map<LspId, Hop*> hops_by_lsp_;
  absl::flat_hash_map<LinkId, LinkHops> links_;
  bool records_changes_ = false;
  std::vector<HopChange> changes_;
};

}  // namespace pomona
