// Converts signaling messages to and from the wire. Decoding trusts a batch that find_batch_error accepted.
#pragma once

#include <algorithm>
#include <optional>
#include <string>

#include "core/signaling/messages.h"
#include "core/wire/signaling.pb.h"

namespace pomona {

// The number of victims that a Path itself carries.
inline constexpr std::size_t kMaxPathVictimCount = kMaxVictimBytes / sizeof(TunnelId);

// Returns what is invalid in a batch that arrived on `link`, or nullopt.
std::optional<std::string> find_batch_error(const wire::SignalingBatch& batch, LinkId link);

// All fields but the LSP ID and the route.
void encode_path_attributes(const PathMessage& message, wire::Path& encoded);
void encode_message(const PathMessage& message, wire::Path& encoded);
void encode_message(const ResvMessage& message, wire::Resv& encoded);
void encode_message(const VictimListMessage& message, wire::VictimList& encoded);
void encode_message(const PathErrMessage& message, wire::PathErr& encoded);
void encode_message(const RepairErrMessage& message, wire::RepairErr& encoded);
void encode_message(const LimitUpdateMessage& message, wire::LimitUpdate& encoded);
void encode_message(const NoticeMessage& message, wire::Notice& encoded);
void encode_message(const ProbeMessage& message, wire::Probe& encoded);

// The result's hop_index names the link after the one that carried `encoded`.
PathMessage decode_message(const wire::Path& encoded);
ResvMessage decode_message(const wire::Resv& encoded);
VictimListMessage decode_message(const wire::VictimList& encoded);
PathErrMessage decode_message(const wire::PathErr& encoded);
RepairErrMessage decode_message(const wire::RepairErr& encoded);
LimitUpdateMessage decode_message(const wire::LimitUpdate& encoded);
NoticeMessage decode_message(const wire::Notice& encoded);
ProbeMessage decode_message(const wire::Probe& encoded);

void encode_constraints(const ResolvedConstraints& constraints, wire::PathConstraints& encoded);
std::shared_ptr<const ResolvedConstraints> decode_constraints(const wire::PathConstraints& encoded);

template <typename Encoded>
void encode_lsp(LspId lsp, Encoded& encoded) {
  encoded.set_tunnel(to_integer(lsp.tunnel));
  encoded.set_lsp_id(lsp.lsp_id);
}

template <typename Encoded>
LspId decode_lsp(const Encoded& encoded) {
  return {TunnelId{encoded.tunnel()}, encoded.lsp_id()};
}

template <typename Encoded>
void encode_age_limit(const AgeLimit& limit, Encoded& encoded) {
  constexpr std::chrono::milliseconds kUnit{1};
  encoded.set_age_limit_ms(static_cast<std::uint32_t>(std::max(limit.age, Duration{}) / kUnit));
  encoded.set_hop_allowance_ms(static_cast<std::uint32_t>(limit.hop_allowance / kUnit));
}

template <typename Encoded>
AgeLimit decode_age_limit(const Encoded& encoded) {
  using std::chrono::milliseconds;
  return {milliseconds(encoded.age_limit_ms()),
          std::clamp<Duration>(milliseconds(encoded.hop_allowance_ms()), kMinHopAllowance, kMaxHopAllowance)};
}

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

template <typename Encoded>
void encode_planned_route(const PlannedRoute& route, Encoded& encoded) {
  if (route) {
    encode_ids(*route, *encoded.mutable_planned_route()->mutable_links());
  }
}

template <typename Encoded>
PlannedRoute decode_planned_route(const Encoded& encoded) {
  const auto& links = encoded.planned_route().links();
  return encoded.has_planned_route() && std::cmp_less_equal(links.size(), kMaxHopCount)
             ? PlannedRoute(decode_ids<Route>(links))
             : std::nullopt;
}

}  // namespace pomona
