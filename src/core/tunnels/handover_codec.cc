#include "core/tunnels/handover_codec.h"

#include "core/signaling/message_codec.h"

namespace pomona {

void encode_route(const Route& route, wire::HandoverRoute& encoded) {
  encode_ids(route, *encoded.mutable_links());
}

Route decode_route(const wire::HandoverRoute& encoded) {
  return decode_ids<Route>(encoded.links());
}

void encode_reason(const Reason& reason, wire::HandoverReason& encoded) {
  encoded.set_code(std::string(get_enum_name(reason.code)));
  encoded.set_message(reason.message);
  for (const BlockingLink& link : reason.blocking_links) {
    wire::HandoverBlockingLink& blocking = *encoded.add_blocking_links();
    blocking.set_link(link.link);
    blocking.set_from(link.from);
    blocking.set_constraint(std::string(get_enum_name(link.constraint)));
    blocking.set_requested_mbps(link.requested_mbps);
    blocking.set_available_mbps(link.available_mbps);
  }
  if (reason.preemptor) {
    encoded.set_preemptor_head_end(reason.preemptor->head_end);
    encoded.set_preemptor_name(reason.preemptor->name);
  }
}

// The next search replaces a code that only a later release knows.
Reason decode_reason(const wire::HandoverReason& encoded) {
  const auto decode_code = [](std::string_view name) {
    return parse_enum<ReasonCode>(name).value_or(ReasonCode::kStarting);
  };
  Reason reason{decode_code(encoded.code()), encoded.message()};
  for (const wire::HandoverBlockingLink& link : encoded.blocking_links()) {
    reason.blocking_links.push_back({link.link(), link.from(), decode_code(link.constraint()),
                                     link.requested_mbps(), link.available_mbps()});
  }
  if (!encoded.preemptor_name().empty()) {
    reason.preemptor = TunnelName{encoded.preemptor_head_end(), encoded.preemptor_name()};
  }
  return reason;
}

void encode_transition(const TunnelTransition& transition, wire::HandoverTransition& encoded) {
  encoded.set_time_unix_us(encode_time(transition.time));
  encoded.set_from_state(static_cast<std::uint32_t>(transition.from));
  encoded.set_to_state(static_cast<std::uint32_t>(transition.to));
  encoded.set_cause(std::string(get_enum_name(transition.cause)));
  encoded.set_message(transition.message);
  if (const std::optional<Outage>& outage = transition.outage) {
    encoded.mutable_outage()->set_detection_unix_us(encode_time(outage->detection_time));
    if (outage->link) {
      encoded.mutable_outage()->set_link(to_integer(*outage->link));
    }
  }
}

std::vector<TunnelTransition> decode_transitions(const wire::HandoverTunnel& tunnel) {
  std::vector<TunnelTransition> transitions;
  for (const wire::HandoverTransition& encoded : tunnel.transitions()) {
    const std::optional<ChangeCause> cause = parse_enum<ChangeCause>(encoded.cause());
    if (!cause) {
      continue;
    }
    transitions.push_back({.time = decode_unix_time(encoded.time_unix_us()),
                           .from = static_cast<tunnel_state::Kind>(encoded.from_state()),
                           .to = static_cast<tunnel_state::Kind>(encoded.to_state()),
                           .cause = *cause,
                           .message = encoded.message()});
    if (const wire::HandoverOutage& outage = encoded.outage(); encoded.has_outage()) {
      transitions.back().outage = {
          .link = outage.has_link() ? std::optional(LinkId{outage.link()}) : std::nullopt,
          .detection_time = decode_unix_time(outage.detection_unix_us())};
    }
  }
  return transitions;
}

}  // namespace pomona
