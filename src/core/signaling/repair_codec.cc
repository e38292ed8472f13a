#include "core/signaling/repair_codec.h"

#include "core/signaling/message_codec.h"

namespace pomona {
namespace {

// The links of a few routes, so that most batches allocate their index once.
constexpr std::size_t kInitialLinkCount = 56;

void append_links(const google::protobuf::RepeatedField<std::uint32_t>& indexes,
                  const wire::SignalingBatch& batch, auto& links) {
  links.reserve(links.size() + indexes.size());
  for (const std::uint32_t index : indexes) {
    links.push_back(LinkId{batch.links(static_cast<int>(index))});
  }
}

TimePoint decode_due_time(std::uint32_t slack_us, TimePoint arrival_time) {
  return slack_us == 0 ? TimePoint::min()
                       : arrival_time + std::min(Duration(slack_us), kMaxRepairSlack) + kRepairHopTime;
}

RepairContext decode_context(const auto& encoded, std::span<const LinkId> route,
                             const wire::SignalingBatch& batch) {
  RepairContext context{.earlier_lost_link = LinkId{encoded.earlier_lost_link()},
                        .search_count = encoded.search_count()};
  context.old_route.reserve(encoded.shared_count() + encoded.old_links().size());
  context.old_route.assign(route.begin(), route.begin() + encoded.shared_count());
  append_links(encoded.old_links(), batch, context.old_route);
  return context;
}

}  // namespace

void RepairEncoder::encode_links(std::span<const LinkId> links,
                                 google::protobuf::RepeatedField<std::uint32_t>& indexes) {
  indexes_.reserve(kInitialLinkCount);
  indexes.Reserve(static_cast<int>(links.size()));
  for (const LinkId link : links) {
    const auto [entry, is_new] = indexes_.try_emplace(link, batch_.links_size());
    if (is_new) {
      batch_.add_links(to_integer(link));
    }
    indexes.AddAlreadyReserved(entry->second);
  }
}

void RepairEncoder::encode_context(const RepairContext& context, const Route& route, auto& encoded) {
  const Route& old_route = context.old_route;
  const auto old_link =
      std::mismatch(old_route.begin(), old_route.end() - 1, route.begin(), route.end()).first;
  encoded.set_shared_count(static_cast<std::uint32_t>(old_link - old_route.begin()));
  encode_links(std::span(old_link, old_route.end()), *encoded.mutable_old_links());
  encoded.set_earlier_lost_link(to_integer(context.earlier_lost_link));
  encoded.set_search_count(context.search_count);
}

std::uint32_t RepairEncoder::encode_slack(TimePoint due_time) const {
  return static_cast<std::uint32_t>((std::max(due_time, now_) - now_).count());
}

std::size_t RepairEncoder::measure_message(const google::protobuf::MessageLite& encoded) {
  const std::size_t new_link_count = indexes_.size() - std::exchange(measured_link_count_, indexes_.size());
  return encoded.ByteSizeLong() + (new_link_count * sizeof(LinkId));
}

std::size_t RepairEncoder::add_message(const SpliceMessage& message) {
  wire::Splice& encoded = *batch_.add_splices();
  encode_lsp(message.lsp, encoded);
  encoded.set_label(message.label);
  encoded.set_head_end(to_integer(message.head_end));
  encode_links(message.route, *encoded.mutable_route());
  encoded.set_merge_index(message.merge_index);
  encode_age_limit(message.age_limit, encoded);
  encoded.set_is_planned(message.is_planned);
  encoded.set_needs_search(message.needs_search);
  encoded.set_slack_us(encode_slack(message.due_time));
  encode_context(message.context, message.route, encoded);
  return measure_message(encoded);
}

std::size_t RepairEncoder::add_message(const RouteUpdateMessage& message) {
  wire::RouteUpdate& encoded = *batch_.add_route_updates();
  encode_lsp(message.lsp, encoded);
  encoded.set_label(message.label);
  encode_links(message.upstream_route, *encoded.mutable_upstream_route());
  encode_age_limit(message.age_limit, encoded);
  return measure_message(encoded);
}

std::size_t RepairEncoder::add_repair_resv(const Hop& hop, const QueuedRepair& repair, std::uint32_t age_ms,
                                           const AgeLimit& age_limit, LabelTag tag) {
  wire::RepairResv& encoded = *batch_.add_repair_resvs();
  encode_lsp(hop.path.lsp, encoded);
  encoded.set_label(hop.in_label);
  encoded.set_is_planned(repair.is_planned);
  encoded.set_slack_us(encode_slack(repair.due_time));
  encoded.set_age_ms(age_ms);
  encoded.set_tag(tag);
  encode_age_limit(age_limit, encoded);
  if (repair.extends_bypass) {
    encode_path_attributes(hop.path, *encoded.mutable_path());
    encoded.mutable_path()->set_hop_index(hop.path.hop_index - 1);
    encode_links(hop.path.explicit_route, *encoded.mutable_route());
    encode_context(*hop.find_state<upstream::Merging>()->context, hop.path.explicit_route, encoded);
  } else {
    encode_links(hop.get_downstream_route(), *encoded.mutable_route());
  }
  return measure_message(encoded);
}

SpliceMessage decode_message(const wire::Splice& encoded, const wire::SignalingBatch& batch,
                             TimePoint arrival_time) {
  SpliceMessage message{.lsp = decode_lsp(encoded),
                        .label = encoded.label(),
                        .head_end = RouterId{encoded.head_end()},
                        .merge_index = encoded.merge_index(),
                        .age_limit = decode_age_limit(encoded),
                        .is_planned = encoded.is_planned(),
                        .needs_search = encoded.needs_search(),
                        .due_time = decode_due_time(encoded.slack_us(), arrival_time)};
  append_links(encoded.route(), batch, message.route);
  message.context = decode_context(encoded, message.route, batch);
  return message;
}

RouteUpdateMessage decode_message(const wire::RouteUpdate& encoded, const wire::SignalingBatch& batch) {
  RouteUpdateMessage message{
      .lsp = decode_lsp(encoded), .label = encoded.label(), .age_limit = decode_age_limit(encoded)};
  append_links(encoded.upstream_route(), batch, message.upstream_route);
  return message;
}

RepairResvMessage decode_message(const wire::RepairResv& encoded, const wire::SignalingBatch& batch,
                                 TimePoint arrival_time) {
  RepairResvMessage message{encoded, decode_lsp(encoded), decode_due_time(encoded.slack_us(), arrival_time)};
  append_links(encoded.route(), batch, message.route);
  if (encoded.has_path()) {
    message.lost_links = {LinkId{batch.links(static_cast<int>(*encoded.old_links().rbegin()))},
                          LinkId{encoded.earlier_lost_link()}};
  }
  return message;
}

RepairContext decode_repair_context(const RepairResvMessage& resv, const wire::SignalingBatch& batch) {
  return decode_context(resv.fields, resv.route, batch);
}

}  // namespace pomona
