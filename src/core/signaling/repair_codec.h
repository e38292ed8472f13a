// Converts the messages of a repair to and from the wire. The LSPs of one failure share most of their links,
// so these messages name a link by its index in SignalingBatch.links. Decoding trusts a batch that
// find_batch_error accepted.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "core/signaling/hop.h"
#include "core/wire/signaling.pb.h"

namespace pomona {

// A RepairResv that has arrived. It is valid while its batch is.
struct RepairResvMessage {
  const wire::RepairResv& fields;
  LspId lsp;
  TimePoint due_time;  // See SpliceMessage.
  absl::InlinedVector<LinkId, 32> route;
  std::array<LinkId, 2> lost_links{};  // On the bypass: the link that has failed, and the earlier one.
};

// Adds messages to one batch. Each call returns the bytes that it has added.
class RepairEncoder {
 public:
  RepairEncoder(wire::SignalingBatch& batch, TimePoint now) : batch_(batch), now_(now) {}

  std::size_t add_message(const SpliceMessage& message);
  std::size_t add_message(const RouteUpdateMessage& message);
  std::size_t add_repair_resv(const Hop& hop, const QueuedRepair& repair, std::uint32_t age_ms,
                              const AgeLimit& age_limit, LabelTag tag);

 private:
  void encode_links(std::span<const LinkId> links, google::protobuf::RepeatedField<std::uint32_t>& indexes);
  // `route` is the repaired route that the same message carries.
  void encode_context(const RepairContext& context, const Route& route, auto& encoded);
  [[nodiscard]] std::uint32_t encode_slack(TimePoint due_time) const;
  std::size_t measure_message(const google::protobuf::MessageLite& encoded);

  wire::SignalingBatch& batch_;
  TimePoint now_;
  absl::flat_hash_map<LinkId, std::uint32_t> indexes_;
  std::size_t measured_link_count_ = 0;
};

SpliceMessage decode_message(const wire::Splice& encoded, const wire::SignalingBatch& batch,
                             TimePoint arrival_time);
RouteUpdateMessage decode_message(const wire::RouteUpdate& encoded, const wire::SignalingBatch& batch);
RepairResvMessage decode_message(const wire::RepairResv& encoded, const wire::SignalingBatch& batch,
                                 TimePoint arrival_time);
// Requires a RepairResv of a bypass.
RepairContext decode_repair_context(const RepairResvMessage& resv, const wire::SignalingBatch& batch);

}  // namespace pomona
