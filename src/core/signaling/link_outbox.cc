#include "core/signaling/link_outbox.h"

#include "core/signaling/message_codec.h"

namespace pomona {
namespace {

// The receiver handles a batch in one step.
constexpr std::size_t kMaxBatchMessageCount = 4096;
// The time for which ClaimLists may delay a Path on its whole route. Later links then know fewer of its
// victims.
constexpr Duration kMaxClaimListDelay = std::chrono::seconds(1);

class BatchFiller {
 public:
  explicit BatchFiller(std::size_t max_bytes) : max_bytes_(max_bytes) {}

  // Calls `encode` on the front of `queue` while the budget lasts. It returns the bytes that it added, or
  // calls keep_item() to be called again for the same item.
  template <typename Item, typename Encode>
  void drain(std::vector<Item>& queue, const Encode& encode) {
    auto item = queue.begin();
    while (item != queue.end() && byte_count_ < max_bytes_ && message_count_ < kMaxBatchMessageCount) {
      const std::size_t item_bytes = encode(*item);
      byte_count_ += item_bytes;
      message_count_ += item_bytes > 0 ? 1 : 0;
      item += std::exchange(keeps_item_, false) ? 0 : 1;
    }
    if (item == queue.end()) {
      std::vector<Item>().swap(queue);  // A burst must not leave its capacity behind on every link.
    } else {
      queue.erase(queue.begin(), item);
    }
  }

  void keep_item() { keeps_item_ = true; }

  [[nodiscard]] std::size_t get_free_bytes() const { return max_bytes_ - byte_count_; }
  [[nodiscard]] std::size_t get_message_count() const { return message_count_; }

 private:
  std::size_t max_bytes_;
  std::size_t byte_count_ = 0;
  std::size_t message_count_ = 0;
  bool keeps_item_ = false;
};

template <typename Message, typename Encoded>
std::size_t encode_and_measure(const Message& message, Encoded* encoded) {
  encode_message(message, *encoded);
  return encoded->ByteSizeLong();
}

void encode_repair_resv(const Hop& hop, wire::RepairResv& encoded) {
  encode_lsp(hop.path.lsp, encoded);
  encoded.set_label(hop.in_label);
  encoded.set_is_planned(hop.is_planned);
  if (hop.path.hop_index > hop.branch_index) {
    encode_message(hop.path, *encoded.mutable_path());
    encoded.mutable_path()->clear_lsp_id();
    encoded.mutable_path()->set_hop_index(hop.path.hop_index - 1);
    encoded.set_branch_index(hop.branch_index);
    encoded.set_lost_link(to_integer(hop.lost_link));
  } else {
    encode_ids(std::span(hop.path.explicit_route).subspan(hop.path.hop_index),
               *encoded.mutable_downstream_route());
  }
}

}  // namespace

bool LinkOutbox::empty() const {
  return path_tears_.empty() && splices_.empty() && repair_errors_.empty() && repair_resvs_.empty() &&
         route_updates_.empty() && path_errors_.empty() && resvs_.empty() && paths_.empty() &&
         notices_.empty() && probes_.empty() && victim_lists_.empty() && limit_updates_.empty();
}

std::size_t LinkOutbox::add_claim_list(const PathMessage& path, TimePoint now, wire::SignalingBatch& batch,
                                       std::size_t max_bytes) {
  // The tail-end chooses no victims.
  if (path.victims.size() <= kMaxPathVictimCount || path.hop_index + 1 >= path.explicit_route.size()) {
    return 0;
  }
  if (claim_list_.lsp != path.lsp) {
    claim_list_ = {path.lsp, kMaxPathVictimCount,
                   now + kMaxClaimListDelay / (std::ssize(path.explicit_route) - 1)};
  }
  if (claim_list_.next_index >= path.victims.size() || now >= claim_list_.deadline) {
    return 0;
  }
  const std::size_t victim_count =
      std::min(path.victims.size() - claim_list_.next_index, max_bytes / sizeof(TunnelId) + 1);
  wire::ClaimList& list = *batch.add_claim_lists();
  encode_lsp(path.lsp, list);
  encode_ids(std::span(path.victims).subspan(claim_list_.next_index, victim_count), *list.mutable_victims());
  claim_list_.next_index += victim_count;
  return list.ByteSizeLong();
}

std::size_t LinkOutbox::fill_batch(HopTable& hops, EvidenceTable& evidence, TimePoint now,
                                   wire::SignalingBatch& batch, std::size_t max_bytes) {
  BatchFiller filler(max_bytes);
  filler.drain(path_tears_, [&](const PathTearMessage& tear) {
    batch.add_path_tears(to_integer(tear.lsp.tunnel));
    batch.add_path_tears(tear.lsp.lsp_id);
    batch.add_path_tears(tear.label);
    return 3 * sizeof(std::uint64_t);
  });
  filler.drain(splices_,
               [&](const SpliceMessage& splice) { return encode_and_measure(splice, batch.add_splices()); });
  filler.drain(repair_errors_, [&](const RepairErrMessage& error) {
    return encode_and_measure(error, batch.add_repair_errors());
  });
  filler.drain(path_errors_, [&](const PathErrMessage& error) {
    return encode_and_measure(error, batch.add_path_errors());
  });
  filler.drain(resvs_, [&](ResvMessage& resv) -> std::size_t {
    const Hop* hop = hops.find(resv.lsp);
    if (hop == nullptr || hop->in_label != resv.label || hop->in_link != link_) {
      return 0;
    }
    resv.age_ms = evidence.start_listing(hop->in_label, hop->in_link, now);
    resv.age_limit = evidence.get_limit(hop->in_label);
    return encode_and_measure(resv, batch.add_resvs());
  });
  filler.drain(repair_resvs_, [&](Label label) -> std::size_t {
    Hop* hop = hops.find_by_label(label);
    if (hop == nullptr || hop->in_link != link_ || !std::exchange(hop->has_queued_repair, false)) {
      return 0;
    }
    wire::RepairResv& encoded = *batch.add_repair_resvs();
    encode_repair_resv(*hop, encoded);
    encoded.set_age_ms(evidence.start_listing(label, link_, now));
    encode_age_limit(evidence.get_limit(label), encoded);
    return encoded.ByteSizeLong();
  });
  filler.drain(route_updates_, [&](const RouteUpdateMessage& update) {
    return encode_and_measure(update, batch.add_route_updates());
  });
  filler.drain(limit_updates_, [&](const LimitUpdateMessage& update) {
    return encode_and_measure(update, batch.add_limit_updates());
  });
  filler.drain(paths_, [&](LspId lsp) -> std::size_t {
    Hop* hop = hops.find(lsp);
    if (hop == nullptr || hop->phase != HopPhase::kPathQueued) {
      return 0;
    }
    if (const std::size_t list_bytes = add_claim_list(hop->path, now, batch, filler.get_free_bytes())) {
      filler.keep_item();
      return list_bytes;
    }
    hop->phase = HopPhase::kPathSent;
    hop->path.round_trip += evidence.get_round_trip(hop->out_link);
    return encode_and_measure(hop->path, batch.add_paths());
  });
  filler.drain(notices_,
               [&](const NoticeMessage& notice) { return encode_and_measure(notice, batch.add_notices()); });
  filler.drain(probes_,
               [&](const ProbeMessage& probe) { return encode_and_measure(probe, batch.add_probes()); });
  filler.drain(victim_lists_, [&](const VictimListMessage& list) -> std::size_t {
    return hops.find(list.lsp) == nullptr ? 0 : encode_and_measure(list, batch.add_victim_lists());
  });
  return filler.get_message_count();
}

}  // namespace pomona
