#include "core/database/record_codec.h"

#include <fmt/core.h>
#include <xxhash.h>

#include <algorithm>
#include <bit>

#include "core/model/evidence_limits.h"
#include "core/model/field_checks.h"

namespace pomona {
namespace {

// A field mask has one bit for each priority, then one for the load. Later versions may define more.
constexpr std::size_t kUsageFieldCount = kPriorityCount + 1;

auto& get_usage_field(auto& usage, std::size_t field) {
  return field < kPriorityCount ? usage.reserved_mbps[field] : usage.load_mbps;
}

void encode_link(const AdvertisedLink& link, wire::TopologyLink& message) {
  const LinkSettings& settings = link.settings;
  message.set_name(settings.name);
  message.set_neighbor(settings.neighbor);
  message.set_adjacency_id(link.adjacency_id);
  message.set_metric(settings.metric);
  message.set_delay_us(static_cast<std::uint32_t>(settings.delay.count()));
  message.set_capacity_mbps(static_cast<std::uint32_t>(settings.capacity_mbps));
  message.set_reservable_mbps(static_cast<std::uint32_t>(settings.reservable_mbps));
  message.mutable_srlgs()->Assign(settings.srlgs.begin(), settings.srlgs.end());
  message.mutable_admin_groups()->Assign(settings.admin_groups.begin(), settings.admin_groups.end());
  message.set_is_drained(link.is_drained);
  message.set_is_unstable(link.is_unstable);
  message.set_measured_delay_us(static_cast<std::uint32_t>(link.measured_delay.count()));
}

void decode_link(const wire::TopologyLink& message, AdvertisedLink& link) {
  LinkSettings& settings = link.settings;
  settings.name = message.name();
  settings.neighbor = message.neighbor();
  settings.metric = message.metric();
  settings.delay = Duration(message.delay_us());
  settings.capacity_mbps = message.capacity_mbps();
  settings.reservable_mbps = message.reservable_mbps();
  settings.srlgs.assign(message.srlgs().begin(), message.srlgs().end());
  settings.admin_groups.assign(message.admin_groups().begin(), message.admin_groups().end());
  link.adjacency_id = message.adjacency_id();
  link.is_drained = message.is_drained();
  link.is_unstable = message.is_unstable();
  link.measured_delay = std::min(Duration(message.measured_delay_us()), kFailureReportDeadline);
}

ErrorMessage parse_body(std::string_view body, google::protobuf::MessageLite& message) {
  if (ErrorMessage error = find_range_error("size in bytes", std::ssize(body), 0, kMaxTopologyRecordBytes)) {
    return error;
  }
  return message.ParseFromArray(body.data(), static_cast<int>(body.size()))
             ? std::nullopt
             : ErrorMessage("the body does not parse");
}

ErrorMessage find_link_count_error(int link_count) {
  return find_range_error("the number of links", link_count, 0, kMaxLinkCount);
}

ErrorMessage find_bandwidth_error(const wire::BandwidthRecord& message) {
  int field_count = 0;
  for (const std::uint32_t mask : message.field_masks()) {
    field_count += std::popcount(mask);
  }
  if (field_count != message.values_mbps_size()) {
    return fmt::format("values_mbps has {} entries; expected {}", message.values_mbps_size(), field_count);
  }
  return find_link_count_error(message.field_masks_size());
}

}  // namespace

LinkUsage make_link_usage(Mbps reservable_mbps, const LinkBandwidth& bandwidth) {
  LinkUsage usage{.load_mbps = std::clamp<Mbps>(bandwidth.load_mbps, 0, kMaxMbps)};
  Mbps remaining_mbps = reservable_mbps;
  for (std::size_t priority = 0; priority < kPriorityCount; ++priority) {
    const Mbps unreserved_mbps = std::clamp<Mbps>(bandwidth.unreserved_mbps[priority], 0, remaining_mbps);
    usage.reserved_mbps[priority] = remaining_mbps - unreserved_mbps;
    remaining_mbps = unreserved_mbps;
  }
  return usage;
}

LinkBandwidth make_link_bandwidth(Mbps reservable_mbps, const LinkUsage& usage) {
  LinkBandwidth bandwidth{.load_mbps = usage.load_mbps};
  Mbps remaining_mbps = reservable_mbps;
  for (std::size_t priority = 0; priority < kPriorityCount; ++priority) {
    remaining_mbps = std::max<Mbps>(0, remaining_mbps - usage.reserved_mbps[priority]);
    bandwidth.unreserved_mbps[priority] = remaining_mbps;
  }
  return bandwidth;
}

std::uint64_t compute_content_hash(std::string_view body) {
  return XXH3_64bits(body.data(), body.size());
}

std::uint64_t compute_layout_hash(const Graph& graph, NodeIndex node) {
  // Link IDs are hashes already, so a polynomial over them is enough.
  constexpr std::uint64_t kMultiplier = 0x9e3779b97f4a7c15;
  std::uint64_t hash = 0;
  for (const LinkId link : graph.get_node(node).out_links) {
    hash = hash * kMultiplier + to_integer(link);
  }
  return hash;
}

std::size_t compute_max_drain_count(const RouterSettings& settings) {
  // The notice's network ID, generation and epoch, and the tags and lengths of the notice and the drains.
  constexpr std::size_t kFixedBytes = 96;
  constexpr std::size_t kBytesPerReplica = 2;
  TopologyContent largest{.router = settings.name,
                          .is_drained = true,
                          .generation = settings.generation,
                          .switch_gap = SwitchGap{UnixTime(Duration(1)), UnixTime(Duration(1))}};
  for (const LinkSettings& link : settings.links) {
    largest.links.push_back({.settings = link,
                             .adjacency_id = 1,
                             .is_drained = true,
                             .is_unstable = true,
                             .measured_delay = kFailureReportDeadline});
    largest.links.back().settings.reservable_mbps = kMaxMbps;
  }
  std::size_t byte_count = encode_topology(largest).size() + kFixedBytes;
  for (const std::string& replica : settings.replicas) {
    byte_count += kBytesPerReplica + replica.size();
  }
  return (kMaxTopologyRecordBytes - std::min(byte_count, kMaxTopologyRecordBytes)) / sizeof(DrainId);
}

std::string encode_topology(const TopologyContent& content) {
  wire::TopologyRecord message;
  message.set_router(content.router);
  message.set_is_drained(content.is_drained);
  message.set_generation(content.generation);
  message.set_replica_set_notice(content.replica_set_notice);
  for (const DrainId drain : content.drains) {
    message.add_drain_ids(to_integer(drain));
  }
  for (const AdvertisedLink& link : content.links) {
    encode_link(link, *message.add_links());
  }
  if (content.switch_gap) {
    message.mutable_switch_gap()->set_start_unix_us(content.switch_gap->start.time_since_epoch().count());
    message.mutable_switch_gap()->set_end_unix_us(content.switch_gap->end.time_since_epoch().count());
  }
  for (const LinkLoss& loss : content.link_losses) {
    wire::LinkLoss& encoded = *message.add_link_losses();
    encoded.set_link(to_integer(loss.link));
    encoded.set_failure_unix_us(loss.failure_time.time_since_epoch().count());
    encoded.set_detection_delay_us((loss.detection_time - loss.failure_time).count());
    encoded.set_is_abrupt(loss.is_abrupt);
  }
  if (message.ByteSizeLong() > kMaxTopologyRecordBytes) {
    message.clear_link_losses();
  }
  return message.SerializeAsString();
}

std::string encode_bandwidth(const BandwidthContent& content) {
  wire::BandwidthRecord message;
  message.set_layout_hash(content.layout_hash);
  message.set_needed_mbps(static_cast<std::uint32_t>(content.needed_mbps));
  for (const LinkUsage& usage : content.links) {
    std::uint32_t mask = 0;
    for (std::size_t field = 0; field < kUsageFieldCount; ++field) {
      if (const Mbps value_mbps = get_usage_field(usage, field); value_mbps != 0) {
        mask |= 1U << field;
        message.add_values_mbps(static_cast<std::uint32_t>(value_mbps));
      }
    }
    message.add_field_masks(mask);
  }
  return message.SerializeAsString();
}

tl::expected<const TopologyContent*, std::string> RecordDecoder::decode_topology(std::string_view body) {
  if (ErrorMessage error = parse_body(body, topology_message_)) {
    return tl::unexpected(*error);
  }
  if (ErrorMessage error = find_link_count_error(topology_message_.links_size())) {
    return tl::unexpected(*error);
  }
  topology_.router = topology_message_.router();
  if (ErrorMessage error = find_name_error("router", topology_.router)) {
    return tl::unexpected(*error);
  }
  topology_.is_drained = topology_message_.is_drained();
  topology_.replica_set_notice = topology_message_.replica_set_notice();
  topology_.generation = topology_message_.generation();
  topology_.switch_gap.reset();
  if (topology_message_.has_switch_gap()) {
    topology_.switch_gap = {UnixTime(Duration(topology_message_.switch_gap().start_unix_us())),
                            UnixTime(Duration(topology_message_.switch_gap().end_unix_us()))};
  }
  topology_.drains.clear();
  for (const std::uint64_t drain : topology_message_.drain_ids()) {
    topology_.drains.push_back(DrainId{drain});
  }
  topology_.links.resize(topology_message_.links_size());
  link_ids_.clear();
  for (int index = 0; AdvertisedLink & link : topology_.links) {
    decode_link(topology_message_.links(index++), link);
    if (ErrorMessage error = find_link_error(topology_.router, link.settings)) {
      return tl::unexpected(*error);
    }
    link_ids_.push_back(make_link_id(link.settings.name));
  }
  std::ranges::sort(link_ids_);
  if (std::ranges::adjacent_find(link_ids_) != link_ids_.end()) {
    return tl::unexpected<std::string>("a link is listed twice");
  }
  return &topology_;
}

tl::expected<const BandwidthContent*, std::string> RecordDecoder::decode_bandwidth(std::string_view body) {
  if (ErrorMessage error = parse_body(body, bandwidth_message_)) {
    return tl::unexpected(*error);
  }
  if (ErrorMessage error = find_bandwidth_error(bandwidth_message_)) {
    return tl::unexpected(*error);
  }
  bandwidth_.layout_hash = bandwidth_message_.layout_hash();
  bandwidth_.needed_mbps = bandwidth_message_.needed_mbps();
  bandwidth_.links.clear();
  auto value = bandwidth_message_.values_mbps().begin();
  for (std::uint32_t mask : bandwidth_message_.field_masks()) {
    LinkUsage& usage = bandwidth_.links.emplace_back();
    for (; mask != 0; mask &= mask - 1, ++value) {
      if (const std::size_t field = std::countr_zero(mask); field < kUsageFieldCount) {
        if (*value > kMaxMbps) {
          return tl::unexpected(*find_range_error("an entry of values_mbps", *value, 0, kMaxMbps));
        }
        get_usage_field(usage, field) = *value;
      }
    }
  }
  return &bandwidth_;
}

}  // namespace pomona
