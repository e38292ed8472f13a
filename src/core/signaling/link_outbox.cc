#include "core/signaling/link_outbox.h"

#include "core/model/overloaded.h"
#include "core/signaling/message_codec.h"
#include "core/signaling/repair_codec.h"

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
    if (item == queue.end() && queue.capacity() * sizeof(Item) > LinkOutbox::kIdleQueueBytes) {
      std::vector<Item>().swap(queue);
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

}  // namespace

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
  RepairEncoder repairs(batch, now);
  const Overloaded encode{
      [&](const PathTearMessage& tear) {
        batch.add_path_tears(to_integer(tear.lsp.tunnel));
        batch.add_path_tears(tear.lsp.lsp_id);
        batch.add_path_tears(tear.label);
        return 3 * sizeof(std::uint64_t);
      },
      [&](const SegmentTearMessage& tear) {
        const std::array<std::uint64_t, 4> values{to_integer(tear.lsp.tunnel), tear.lsp.lsp_id, tear.label,
                                                  to_integer(tear.lost_link)};
        batch.mutable_segment_tears()->Add(values.begin(), values.end());
        return sizeof(values);
      },
      [&](ResvMessage& resv) -> std::size_t {
        if (hops.find_by_in_link(resv.lsp, link_, resv.label) == nullptr) {
          return 0;
        }
        resv.age_ms = evidence.start_listing(resv.label, link_, now);
        resv.tag = evidence.get_tag(resv.label);
        resv.age_limit = evidence.get_limit(resv.label);
        return encode_and_measure(resv, batch.add_resvs());
      },
      [&](QueuedRepairResv queued) -> std::size_t {
        Hop* hop = hops.find_by_label(queued.label);
        auto* bound = hop != nullptr ? hop->find_state<upstream::Bound>() : nullptr;
        if (bound == nullptr || bound->link != link_ || !bound->queued_repair) {
          return 0;
        }
        const std::uint32_t age_ms = evidence.start_listing(queued.label, link_, now);
        return repairs.add_repair_resv(*hop, *std::exchange(bound->queued_repair, std::nullopt), age_ms,
                                       evidence.get_limit(queued.label), evidence.get_tag(queued.label));
      },
      [&](QueuedPath queued) -> std::size_t {
        Hop* hop = hops.find_by_out_link(queued.lsp, link_);
        if (hop == nullptr || !hop->has_state<downstream::PathQueued>()) {
          return 0;
        }
        if (const std::size_t list_bytes = add_claim_list(hop->path, now, batch, filler.get_free_bytes())) {
          filler.keep_item();
          return list_bytes;
        }
        hops.set_downstream(*hop,
                            downstream::PathSent{std::move(*hop->find_state<downstream::Unconfirmed>())});
        hop->path.round_trip += evidence.get_round_trip(link_);
        return encode_and_measure(hop->path, batch.add_paths());
      },
      [&](const VictimListMessage& list) -> std::size_t {
        return hops.find(list.lsp) == nullptr ? 0 : encode_and_measure(list, batch.add_victim_lists());
      },
      [&](const SpliceMessage& splice) { return repairs.add_message(splice); },
      [&](const RepairErrMessage& error) { return encode_and_measure(error, batch.add_repair_errors()); },
      [&](const PathErrMessage& error) { return encode_and_measure(error, batch.add_path_errors()); },
      [&](const RouteUpdateMessage& update) { return repairs.add_message(update); },
      [&](const LimitUpdateMessage& update) { return encode_and_measure(update, batch.add_limit_updates()); },
      [&](const NoticeMessage& notice) { return encode_and_measure(notice, batch.add_notices()); },
      [&](const ProbeMessage& probe) { return encode_and_measure(probe, batch.add_probes()); }};
  std::apply([&](auto&... queues) { ((queues.empty() ? void() : filler.drain(queues, encode)), ...); },
             queues_);
  is_empty_ = std::apply([](const auto&... queues) { return (queues.empty() && ...); }, queues_);
  due_time_ = empty() ? kNever : due_time_;
  return filler.get_message_count();
}

}  // namespace pomona
