// Converts the values that several parts of a handover have.
#pragma once

#include "core/model/decaying_penalty.h"
#include "core/tunnels/tunnel_state.h"
#include "core/wire/handover.pb.h"

namespace pomona {

template <typename Time>
std::int64_t encode_time(Time time) {
  return time.time_since_epoch().count();
}

inline TimePoint decode_time(std::int64_t time_us) {
  return TimePoint(Duration(time_us));
}

inline UnixTime decode_unix_time(std::int64_t unix_us) {
  return UnixTime(Duration(unix_us));
}

inline void encode_penalty(const DecayingPenalty& penalty, wire::HandoverPenalty& encoded) {
  encoded.set_value(penalty.get_value(penalty.get_update_time()));
  encoded.set_time(encode_time(penalty.get_update_time()));
}

inline DecayingPenalty decode_penalty(const wire::HandoverPenalty& encoded) {
  return {encoded.value(), decode_time(encoded.time())};
}

void encode_route(const Route& route, wire::HandoverRoute& encoded);
Route decode_route(const wire::HandoverRoute& encoded);

void encode_reason(const Reason& reason, wire::HandoverReason& encoded);
Reason decode_reason(const wire::HandoverReason& encoded);

void encode_transition(const TunnelTransition& transition, wire::HandoverTransition& encoded);
// Omits a transition whose cause only a later release knows.
std::vector<TunnelTransition> decode_transitions(const wire::HandoverTunnel& tunnel);

}  // namespace pomona
