// The hops that leave by one link, by the labels that its neighbor has assigned to them.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <vector>

#include "core/model/forwarding.h"
#include "core/model/prefetch.h"

namespace pomona {

class LabelBindings {
 public:
  static constexpr Label kUnbound = UINT32_MAX;

  // `signaling_count` is that of the frame that assigns `out_label`. See LinkTiming.
  void bind_label(Label out_label, Label label, std::uint64_t signaling_count) {
    labels_[out_label] = {label, signaling_count};
    last_signaling_count_ = signaling_count;
    last_list_.clear();
  }

  void unbind_label(Label out_label) {
    labels_.erase(out_label);
    last_list_.clear();
  }

  // Returns the incoming label of the hop, or kUnbound unless it had `out_label` by `signaling_count`.
  [[nodiscard]] Label find_label(Label out_label, std::uint64_t signaling_count = UINT64_MAX) const {
    const auto match = labels_.find(out_label);
    return match == labels_.end() || match->second.signaling_count > signaling_count ? kUnbound
                                                                                     : match->second.label;
  }

  void prefetch_label(Label out_label) const { prefetch_key(labels_, out_label); }

  // Whether `predicate` holds for the incoming label of any hop.
  [[nodiscard]] bool has_label(const auto& predicate) const {
    return std::ranges::any_of(labels_, [&](const auto& entry) { return predicate(entry.second.label); });
  }

  // Calls `visit` with the outgoing and the incoming label of each hop, in no particular order.
  void for_each_binding(const auto& visit) const {
    for (const auto& [out_label, binding] : labels_) {
      visit(out_label, binding.label);
    }
  }

  // Like find_label, for each label of the neighbor's lists in turn. A list usually repeats the last one, and
  // reading that in order costs a fraction of the cache misses of the hash table.
  Label find_listed_label(Label out_label, std::uint64_t signaling_count) {
    if (signaling_count < last_signaling_count_) {
      return find_label(out_label, signaling_count);
    }
    if (list_index_ >= last_list_.size()) {
      const bool is_repeated = !last_list_.empty() && last_list_.front().out_label == out_label;
      list_index_ = is_repeated || last_list_.size() > labels_.size() ? 0 : last_list_.size();
    }
    if (list_index_ == last_list_.size()) {
      last_list_.push_back({out_label, find_label(out_label)});
    } else if (last_list_[list_index_].out_label != out_label) {
      last_list_.resize(list_index_);
      last_list_.push_back({out_label, find_label(out_label)});
    }
    return last_list_[list_index_++].label;
  }

 private:
  struct Binding {
    Label label = 0;
    std::uint64_t signaling_count = 0;
  };

  struct ListEntry {
    Label out_label = 0;
    Label label = kUnbound;
  };

  std::vector<ListEntry> last_list_;
  std::size_t list_index_ = 0;
  std::uint64_t last_signaling_count_ = 0;
  absl::flat_hash_map<Label, Binding> labels_;
};

}  // namespace pomona
