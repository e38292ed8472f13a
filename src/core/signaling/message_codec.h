// Converts signaling messages to and from the wire. Decoding trusts a batch that find_batch_error accepted.
#pragma once

#include <optional>
#include <string>

#include "core/signaling/messages.h"
#include "core/wire/signaling.pb.h"

namespace pomona {

// Returns what is invalid in a batch that arrived on `link`, or nullopt.
std::optional<std::string> find_batch_error(const wire::SignalingBatch& batch, LinkId link);

void encode_message(const PathMessage& message, wire::Path& encoded);
void encode_message(const ResvMessage& message, wire::Resv& encoded);
void encode_message(const PathErrMessage& message, wire::PathErr& encoded);
void encode_message(const NoticeMessage& message, wire::Notice& encoded);
void encode_message(const ProbeMessage& message, wire::Probe& encoded);

// The result's hop_index names the link after the one that carried `encoded`.
PathMessage decode_message(const wire::Path& encoded);
ResvMessage decode_message(const wire::Resv& encoded);
PathErrMessage decode_message(const wire::PathErr& encoded);
NoticeMessage decode_message(const wire::Notice& encoded);
ProbeMessage decode_message(const wire::Probe& encoded);

void encode_constraints(const ResolvedConstraints& constraints, wire::PathConstraints& encoded);
std::shared_ptr<const ResolvedConstraints> decode_constraints(const wire::PathConstraints& encoded);

template <typename Ids>
void encode_ids(const Ids& ids, google::protobuf::RepeatedField<std::uint64_t>& encoded) {
  encoded.Reserve(static_cast<int>(ids.size()));
  for (const auto id : ids) {
    encoded.AddAlreadyReserved(to_integer(id));
  }
}

template <typename Ids>
Ids decode_ids(const google::protobuf::RepeatedField<std::uint64_t>& encoded) {
  Ids ids;
  ids.reserve(static_cast<std::size_t>(encoded.size()));
  for (const std::uint64_t value : encoded) {
    ids.push_back(typename Ids::value_type{value});
  }
  return ids;
}

}  // namespace pomona
