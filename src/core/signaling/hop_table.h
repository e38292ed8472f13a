// The hop of every LSP that crosses this router, by LSP, by label and by link. It is also the label table: a
// hop's incoming label is derived from its slot, and every change of its links or its outgoing label is a
// call of this class.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "core/signaling/hop.h"

namespace pomona {

class HopTable {
 public:
  // Requires that path.lsp is absent and that the table is not full. References stay valid until erase.
  Hop& insert(PathMessage path, Upstream upstream, Downstream downstream);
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

  // In label order: the hops that arrive on `link`, and those that arrive or leave on it.
  [[nodiscard]] std::vector<const Hop*> list_incoming_hops(LinkId link) const;
  [[nodiscard]] std::vector<Label> list_labels(LinkId link);

  [[nodiscard]] std::size_t size() const { return labels_.size(); }
  [[nodiscard]] bool is_full() const { return size() == kLabelCount; }

 private:
  // Labels below 16 are reserved (RFC 3032 section 2.1), and a label has 20 bits.
  static constexpr Label kFirstLabel = 16;
  static constexpr std::size_t kLabelCount = (std::size_t{1} << 20U) - kFirstLabel;

  std::deque<Hop> slots_;          // A free slot has the in_label 0.
  std::deque<Label> free_labels_;  // First in, first out, so a label is reused late.
  absl::flat_hash_map<LspId, Label> labels_;
  absl::flat_hash_map<LinkId, absl::btree_set<Label>> labels_by_in_link_;
  absl::flat_hash_map<LinkId, absl::btree_set<Label>> labels_by_out_link_;
};

}  // namespace pomona
