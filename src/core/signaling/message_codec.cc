#include "core/signaling/message_codec.h"

#include <fmt/core.h>

#include <algorithm>
#include <functional>

namespace pomona {
namespace {

constexpr int kMaxRouteSize = kMaxHopCount;
constexpr std::uint32_t kMaxDetourCount = 16;

// These enumerations have the same values on the wire.
static_assert(static_cast<int>(ReserveMode::kPreempt) == wire::ADMISSION_PREEMPT &&
              static_cast<int>(ReserveMode::kUnreservedOnly) == wire::ADMISSION_UNRESERVED_ONLY);
static_assert(static_cast<int>(NoticeKind::kLoadNoiseMove) == wire::NOTICE_KIND_LOAD_NOISE_MOVE &&
              static_cast<int>(NoticeKind::kMoveDeclined) == wire::NOTICE_KIND_MOVE_DECLINED);

// By wire::Refusal.
constexpr std::array kRefusals{ReasonCode::kUnreachable, ReasonCode::kInsufficientBandwidth,
                               ReasonCode::kCongested, ReasonCode::kLinkDown, ReasonCode::kDrained};

wire::Refusal encode_refusal(ReasonCode reason) {
  const auto index = std::ranges::find(kRefusals, reason) - kRefusals.begin();
  return index < std::ssize(kRefusals) ? static_cast<wire::Refusal>(index) : wire::REFUSAL_UNREACHABLE;
}

ReasonCode decode_refusal(wire::Refusal refusal) {
  return wire::Refusal_IsValid(refusal) ? kRefusals[refusal] : ReasonCode::kUnreachable;
}

void encode_name(const TunnelName& name, wire::TunnelName& encoded) {
  encoded.set_head_end(name.head_end);
  encoded.set_name(name.name);
}

using EncodedNames = google::protobuf::RepeatedPtrField<wire::TunnelName>;

void encode_names(std::span<const TunnelName> names, EncodedNames& encoded) {
  for (const TunnelName& name : names) {
    encode_name(name, *encoded.Add());
  }
}

std::vector<TunnelName> decode_names(const EncodedNames& encoded) {
  std::vector<TunnelName> names;
  for (const wire::TunnelName& name : encoded) {
    names.push_back({name.head_end(), name.name()});
  }
  return names;
}

bool is_valid_tunnel_name(const wire::TunnelName& name) {
  return is_valid_name(name.head_end()) && is_valid_name(name.name());
}

bool has_bounded_lists(const wire::PathConstraints& constraints) {
  return std::cmp_less_equal(
      std::max({constraints.include_admin_groups_size(), constraints.exclude_admin_groups_size(),
                constraints.exclude_srlgs_size()}),
      kMaxConstraintListSize);
}

bool has_valid_attributes(const wire::Path& path) {
  return is_valid_name(path.head_end()) && is_valid_name(path.tunnel_name()) && path.bandwidth_mbps() > 0 &&
         path.bandwidth_mbps() <= kMaxMbps && path.priority() <= kLowestPriority &&
         path.detour_budget() <= kMaxDetourCount && path.detour_count() <= kMaxDetourCount &&
         has_bounded_lists(path.constraints()) && path.known_drained_links_size() <= kMaxRouteSize &&
         path.known_drained_routers_size() <= kMaxRouteSize &&
         std::cmp_less_equal(path.victims_size(), kMaxVictimCount);
}

bool is_valid_path(const wire::Path& path, LinkId link) {
  return has_valid_attributes(path) && path.explicit_route_size() <= kMaxRouteSize &&
         std::cmp_less(path.hop_index(), path.explicit_route_size()) &&
         LinkId{path.explicit_route(static_cast<int>(path.hop_index()))} == link;
}

template <typename Reply>
bool has_valid_feedback(const Reply& reply) {
  return reply.recorded_route_size() <= kMaxRouteSize && reply.free_mbps_size() <= kMaxRouteSize &&
         std::ranges::all_of(reply.free_mbps(), [](std::uint32_t value) { return value <= kMaxMbps; });
}

bool is_valid_resv(const wire::Resv& resv) {
  return has_valid_feedback(resv) && std::ranges::all_of(resv.victims(), is_valid_tunnel_name);
}

bool is_valid_victim_list(const wire::VictimList& list) {
  return std::ranges::all_of(list.victims(), is_valid_tunnel_name);
}

template <typename Encoded>
bool has_valid_full_links(const Encoded& encoded) {
  return encoded.full_links_size() == encoded.full_link_free_mbps_size() &&
         std::cmp_less_equal(encoded.full_links_size(), kMaxNoticeSampleCount);
}

template <typename Encoded>
void encode_full_links(std::span<const LinkSample> samples, Encoded& encoded) {
  for (const LinkSample& sample : samples) {
    encoded.add_full_links(to_integer(sample.link));
    encoded.add_full_link_free_mbps(static_cast<std::uint32_t>(sample.free_mbps));
  }
}

template <typename Encoded>
std::vector<LinkSample> decode_full_links(const Encoded& encoded) {
  std::vector<LinkSample> samples(encoded.full_links().size());
  for (int index = 0; index < encoded.full_links_size(); ++index) {
    samples[index] = {LinkId{encoded.full_links(index)}, encoded.full_link_free_mbps(index)};
  }
  return samples;
}

bool is_valid_path_error(const wire::PathErr& error) {
  return has_valid_feedback(error) && has_valid_full_links(error);
}

bool is_valid_route(const google::protobuf::RepeatedField<std::uint32_t>& indexes,
                    const wire::SignalingBatch& batch) {
  return indexes.size() <= kMaxRouteSize && std::ranges::all_of(indexes, [&](std::uint32_t index) {
           return std::cmp_less(index, batch.links_size());
         });
}

// Requires a valid route.
bool has_link_at(const google::protobuf::RepeatedField<std::uint32_t>& indexes, std::uint32_t hop_index,
                 const wire::SignalingBatch& batch, LinkId link) {
  return std::cmp_less(hop_index, indexes.size()) &&
         LinkId{batch.links(static_cast<int>(indexes[static_cast<int>(hop_index)]))} == link;
}

template <typename Repair>
bool has_valid_context(const Repair& repair, const wire::SignalingBatch& batch) {
  return std::cmp_less_equal(repair.shared_count(), repair.route_size()) && !repair.old_links().empty() &&
         is_valid_route(repair.old_links(), batch) &&
         static_cast<int>(repair.shared_count()) + repair.old_links_size() <= kMaxRouteSize;
}

bool is_valid_splice(const wire::SignalingBatch& batch, const wire::Splice& splice) {
  return is_valid_route(splice.route(), batch) && splice.merge_index() > 0 &&
         std::cmp_less_equal(splice.merge_index(), splice.route_size()) && has_valid_context(splice, batch);
}

bool is_valid_repair_resv(const wire::SignalingBatch& batch, LinkId link, const wire::RepairResv& resv) {
  return is_valid_route(resv.route(), batch) &&
         (!resv.has_path() || (has_valid_attributes(resv.path()) && has_valid_context(resv, batch) &&
                               has_link_at(resv.route(), resv.path().hop_index(), batch, link)));
}

bool is_valid_route_update(const wire::SignalingBatch& batch, LinkId link, const wire::RouteUpdate& update) {
  return is_valid_route(update.upstream_route(), batch) &&
         has_link_at(update.upstream_route(), update.upstream_route_size() - 1, batch, link);
}

bool is_valid_notice(const wire::Notice& notice) {
  return (!notice.has_preemptor() || is_valid_tunnel_name(notice.preemptor())) &&
         has_valid_full_links(notice);
}

bool is_valid_probe(const wire::Probe& probe) {
  return probe.hops_size() <= kMaxRouteSize + 1 &&
         std::ranges::all_of(probe.hops(), [](const auto& hop) { return is_valid_name(hop.router()); });
}

}  // namespace

std::optional<std::string> find_batch_error(const wire::SignalingBatch& batch, LinkId link) {
  const auto is_valid_on_link = [link](const wire::Path& path) { return is_valid_path(path, link); };
  for (const auto& [message_type, is_valid] : {
           std::pair{"PathTear", batch.path_tears_size() % 3 == 0},
           std::pair{"PathErr", std::ranges::all_of(batch.path_errors(), is_valid_path_error)},
           std::pair{"Resv", std::ranges::all_of(batch.resvs(), is_valid_resv)},
           std::pair{"VictimList", std::ranges::all_of(batch.victim_lists(), is_valid_victim_list)},
           std::pair{"Path", std::ranges::all_of(batch.paths(), is_valid_on_link)},
           std::pair{"SegmentTear", batch.segment_tears_size() % 4 == 0},
           std::pair{"Splice", std::ranges::all_of(batch.splices(),
                                                   std::bind_front(is_valid_splice, std::cref(batch)))},
           std::pair{"RepairResv",
                     std::ranges::all_of(batch.repair_resvs(),
                                         std::bind_front(is_valid_repair_resv, std::cref(batch), link))},
           std::pair{"RouteUpdate",
                     std::ranges::all_of(batch.route_updates(),
                                         std::bind_front(is_valid_route_update, std::cref(batch), link))},
           std::pair{"Notice", std::ranges::all_of(batch.notices(), is_valid_notice)},
           std::pair{"Probe", std::ranges::all_of(batch.probes(), is_valid_probe)},
       }) {
    if (!is_valid) {
      return fmt::format("a {} message has a field outside its range", message_type);
    }
  }
  return std::nullopt;
}

void encode_constraints(const ResolvedConstraints& constraints, wire::PathConstraints& encoded) {
  if (constraints.max_delay) {
    encoded.set_max_delay_us(static_cast<std::uint64_t>(constraints.max_delay->count()));
  }
  if (constraints.max_hops) {
    encoded.set_max_hops(*constraints.max_hops);
  }
  encode_ids(constraints.include_admin_groups, *encoded.mutable_include_admin_groups());
  encode_ids(constraints.exclude_admin_groups, *encoded.mutable_exclude_admin_groups());
  encode_ids(constraints.exclude_srlgs, *encoded.mutable_exclude_srlgs());
}

std::shared_ptr<const ResolvedConstraints> decode_constraints(const wire::PathConstraints& encoded) {
  using Groups = decltype(ResolvedConstraints::exclude_srlgs);
  auto constraints = std::make_shared<ResolvedConstraints>();
  if (encoded.has_max_delay_us()) {
    constraints->max_delay = Duration(std::min<std::uint64_t>(encoded.max_delay_us(), UINT32_MAX));
  }
  if (encoded.has_max_hops()) {
    constraints->max_hops = encoded.max_hops();
  }
  constraints->include_admin_groups = decode_ids<Groups>(encoded.include_admin_groups());
  constraints->exclude_admin_groups = decode_ids<Groups>(encoded.exclude_admin_groups());
  constraints->exclude_srlgs = decode_ids<Groups>(encoded.exclude_srlgs());
  return constraints;
}

void encode_path_attributes(const PathMessage& message, wire::Path& encoded) {
  encoded.set_head_end(message.name.head_end);
  encoded.set_tunnel_name(message.name.name);
  encoded.set_tail_end(to_integer(message.tail_end));
  encoded.set_bandwidth_mbps(static_cast<std::uint32_t>(message.bandwidth_mbps));
  encoded.set_priority(message.priority);
  encoded.set_admission(static_cast<wire::Admission>(message.admission));
  encoded.set_hop_index(message.hop_index);
  encoded.set_detour_budget(message.detour_budget);
  encoded.set_detour_count(message.detour_count);
  encoded.set_round_trip_us(
      static_cast<std::uint32_t>(std::min(message.round_trip, kMaxEvidenceAge).count()));
  encoded.set_is_head_end_routed(message.is_head_end_routed);
  encoded.set_may_wait(message.may_wait);
  encoded.set_carries_packets(message.carries_packets);
  encoded.set_awaits_forwarder(message.awaits_forwarder);
  encoded.set_is_restoration(message.is_restoration);
  encode_ids(std::span(message.victims).first(std::min(message.victims.size(), kMaxPathVictimCount)),
             *encoded.mutable_victims());
  encoded.set_refuses_drained(message.refuses_drained);
  encode_ids(message.known_drained_links, *encoded.mutable_known_drained_links());
  encode_ids(message.known_drained_routers, *encoded.mutable_known_drained_routers());
  if (message.constraints) {
    encode_constraints(*message.constraints, *encoded.mutable_constraints());
  }
}

void encode_message(const PathMessage& message, wire::Path& encoded) {
  encode_path_attributes(message, encoded);
  encoded.set_lsp_id(message.lsp.lsp_id);
  if (message.sibling_lsp_id) {
    encoded.set_sibling_lsp_id(*message.sibling_lsp_id);
  }
  encode_ids(message.explicit_route, *encoded.mutable_explicit_route());
}

PathMessage decode_message(const wire::Path& encoded) {
  const RouterId head_end = make_router_id(encoded.head_end());
  return {
      .lsp = {make_tunnel_id(head_end, encoded.tunnel_name()), encoded.lsp_id()},
      .name = {encoded.head_end(), encoded.tunnel_name()},
      .head_end = head_end,
      .tail_end = RouterId{encoded.tail_end()},
      .bandwidth_mbps = encoded.bandwidth_mbps(),
      .priority = encoded.priority(),
      .admission = static_cast<ReserveMode>(encoded.admission()),
      .is_head_end_routed = encoded.is_head_end_routed(),
      .refuses_drained = encoded.refuses_drained(),
      .may_wait = encoded.may_wait(),
      .carries_packets = encoded.carries_packets(),
      .awaits_forwarder = encoded.awaits_forwarder(),
      .is_restoration = encoded.is_restoration(),
      .hop_index = encoded.hop_index() + 1,
      .detour_budget = encoded.detour_budget(),
      .detour_count = encoded.detour_count(),
      .sibling_lsp_id = encoded.has_sibling_lsp_id() ? std::optional(encoded.sibling_lsp_id()) : std::nullopt,
      .round_trip = Duration(encoded.round_trip_us()),
      .explicit_route = decode_ids<Route>(encoded.explicit_route()),
      .constraints = encoded.has_constraints() ? decode_constraints(encoded.constraints()) : nullptr,
      .victims = decode_ids<std::vector<TunnelId>>(encoded.victims()),
      .known_drained_links = decode_ids<Route>(encoded.known_drained_links()),
      .known_drained_routers = decode_ids<std::vector<RouterId>>(encoded.known_drained_routers())};
}

void encode_message(const VictimListMessage& message, wire::VictimList& encoded) {
  encode_lsp(message.lsp, encoded);
  encode_names(message.victims, *encoded.mutable_victims());
  encoded.set_is_complete(message.is_complete);
}

VictimListMessage decode_message(const wire::VictimList& encoded) {
  return {decode_lsp(encoded), decode_names(encoded.victims()), encoded.is_complete()};
}

void encode_message(const ResvMessage& message, wire::Resv& encoded) {
  encode_lsp(message.lsp, encoded);
  encoded.set_label(message.label);
  encoded.set_age_ms(message.age_ms);
  encoded.set_tag(message.tag);
  encode_age_limit(message.age_limit, encoded);
  encoded.set_detour_count(message.detour_count);
  encoded.mutable_free_mbps()->Add(message.samples.begin(), message.samples.end());
  encode_ids(message.recorded_route, *encoded.mutable_recorded_route());
  encode_names(message.victims, *encoded.mutable_victims());
  encoded.set_victim_count(message.victim_count);
  encoded.set_forwarder_wait_ms(static_cast<std::uint32_t>(message.forwarder_wait.count()));
  encoded.set_has_unprogrammed_hop(message.has_unprogrammed_hop);
}

ResvMessage decode_message(const wire::Resv& encoded) {
  return {.lsp = decode_lsp(encoded),
          .label = encoded.label(),
          .detour_count = encoded.detour_count(),
          .samples = {encoded.free_mbps().begin(), encoded.free_mbps().end()},
          .recorded_route = decode_ids<Route>(encoded.recorded_route()),
          .victims = decode_names(encoded.victims()),
          .victim_count = encoded.victim_count(),
          .age_ms = encoded.age_ms(),
          .tag = static_cast<LabelTag>(encoded.tag()),
          .age_limit = decode_age_limit(encoded),
          .has_unprogrammed_hop = encoded.has_unprogrammed_hop(),
          .forwarder_wait = std::chrono::milliseconds(encoded.forwarder_wait_ms())};
}

void encode_message(const PathErrMessage& message, wire::PathErr& encoded) {
  encode_lsp(message.lsp, encoded);
  encoded.set_reason(encode_refusal(message.reason));
  encoded.set_hop_index(message.hop_index);
  encoded.mutable_free_mbps()->Add(message.samples.begin(), message.samples.end());
  encode_ids(message.recorded_route, *encoded.mutable_recorded_route());
  encode_planned_route(message.planned_route, encoded);
  encode_full_links(message.full_links, encoded);
  encoded.set_limit(static_cast<wire::RouterLimit>(message.limit));
}

PathErrMessage decode_message(const wire::PathErr& encoded) {
  return {.lsp = decode_lsp(encoded),
          .reason = decode_refusal(encoded.reason()),
          .hop_index = encoded.hop_index(),
          .samples = {encoded.free_mbps().begin(), encoded.free_mbps().end()},
          .recorded_route = decode_ids<Route>(encoded.recorded_route()),
          .planned_route = decode_planned_route(encoded),
          .full_links = decode_full_links(encoded),
          .limit = wire::RouterLimit_IsValid(encoded.limit()) ? static_cast<RouterLimit>(encoded.limit())
                                                              : RouterLimit::kNone};
}

void encode_message(const RepairErrMessage& message, wire::RepairErr& encoded) {
  encode_lsp(message.lsp, encoded);
  encoded.set_label(message.label);
  encoded.set_reason(encode_refusal(message.reason));
  encoded.set_free_mbps(static_cast<std::uint32_t>(message.free_mbps));
}

RepairErrMessage decode_message(const wire::RepairErr& encoded) {
  return {.lsp = decode_lsp(encoded),
          .label = encoded.label(),
          .reason = decode_refusal(encoded.reason()),
          .free_mbps = encoded.free_mbps()};
}

void encode_message(const LimitUpdateMessage& message, wire::LimitUpdate& encoded) {
  encode_lsp(message.lsp, encoded);
  encoded.set_label(message.label);
  encode_age_limit(message.age_limit, encoded);
}

LimitUpdateMessage decode_message(const wire::LimitUpdate& encoded) {
  return {decode_lsp(encoded), encoded.label(), decode_age_limit(encoded)};
}

void encode_message(const NoticeMessage& message, wire::Notice& encoded) {
  encode_lsp(message.lsp, encoded);
  encoded.set_kind(static_cast<wire::NoticeKind>(message.kind));
  encoded.set_link(to_integer(message.link));
  if (!message.preemptor.name.empty()) {
    encode_name(message.preemptor, *encoded.mutable_preemptor());
  }
  encode_full_links(message.full_links, encoded);
}

NoticeMessage decode_message(const wire::Notice& encoded) {
  return {.lsp = decode_lsp(encoded),
          .kind = static_cast<NoticeKind>(encoded.kind()),
          .link = LinkId{encoded.link()},
          .preemptor = {encoded.preemptor().head_end(), encoded.preemptor().name()},
          .full_links = decode_full_links(encoded)};
}

void encode_message(const ProbeMessage& message, wire::Probe& encoded) {
  encode_lsp(message.lsp, encoded);
  encoded.set_probe_id(message.probe_id);
  encoded.set_label(message.label);
  encoded.set_is_returning(message.is_returning);
  encoded.set_is_complete(message.is_complete);
  for (const ProbeHop& hop : message.hops) {
    wire::ProbeHop& encoded_hop = *encoded.add_hops();
    encoded_hop.set_router(hop.router);
    encoded_hop.set_in_label(hop.in_label);
    encoded_hop.set_out_link(to_integer(hop.out_link));
    encoded_hop.set_out_label(hop.out_label);
  }
}

ProbeMessage decode_message(const wire::Probe& encoded) {
  ProbeMessage message{.lsp = decode_lsp(encoded),
                       .probe_id = encoded.probe_id(),
                       .label = encoded.label(),
                       .is_returning = encoded.is_returning(),
                       .is_complete = encoded.is_complete()};
  for (const wire::ProbeHop& hop : encoded.hops()) {
    message.hops.push_back({hop.router(), hop.in_label(), LinkId{hop.out_link()}, hop.out_label()});
  }
  return message;
}

}  // namespace pomona
