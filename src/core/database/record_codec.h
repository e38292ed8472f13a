// The bodies of records, to and from bytes. Decoding validates every field.
#pragma once

#include <span>
#include <tl/expected.hpp>

#include "core/database/graph.h"
#include "core/model/link_loss.h"
#include "core/model/switch_gap.h"
#include "core/wire/link_state.pb.h"

namespace pomona {

struct TopologyContent {
  std::string router;
  std::vector<AdvertisedLink> links;
  bool is_drained = false;
  std::string replica_set_notice;  // Only the request log reads it.
  std::vector<DrainId> drains;     // Saved here, for other routers to adopt.
  std::uint64_t generation = 0;
  std::vector<LinkLoss> link_losses;  // Only encoded, and omitted from a record that has no room.
  std::optional<SwitchGap> switch_gap;
};

// What a bandwidth record says about one link. It lists reserved rather than unreserved bandwidth, because
// most of these values are 0 and take no space.
struct LinkUsage {
  std::array<Mbps, kPriorityCount> reserved_mbps{};  // At exactly that priority.
  Mbps load_mbps = 0;

  bool operator==(const LinkUsage&) const = default;
};

struct BandwidthContent {
  std::uint64_t layout_hash = 0;
  std::vector<LinkUsage> links;
  Mbps needed_mbps = 0;
};

// Whether two values of unreserved bandwidth differ by so little that the record of the change may be
// postponed.
constexpr bool is_within_threshold(Mbps first_mbps, Mbps second_mbps) {
  constexpr Mbps kThresholdPercent = 2;
  return 100 * std::max(first_mbps, second_mbps) <=
         (100 + kThresholdPercent) * std::min(first_mbps, second_mbps);
}

LinkUsage make_link_usage(Mbps reservable_mbps, const LinkBandwidth& bandwidth);
LinkBandwidth make_link_bandwidth(Mbps reservable_mbps, const LinkUsage& usage);

std::uint64_t compute_content_hash(std::string_view body);
// Identifies the links of `node` and their order.
std::uint64_t compute_layout_hash(const Graph& graph, NodeIndex node);

// The number of drains that fit in the topology record of `settings`, whatever the state of its links.
std::size_t compute_max_drain_count(const RouterSettings& settings);

std::string encode_topology(const TopologyContent& content);
std::string encode_bandwidth(const BandwidthContent& content);

// Reuses its buffers from record to record. A result is valid until the next call for the same kind.
class RecordDecoder {
 public:
  tl::expected<const TopologyContent*, std::string> decode_topology(std::string_view body);
  tl::expected<const BandwidthContent*, std::string> decode_bandwidth(std::string_view body);

 private:
  wire::TopologyRecord topology_message_;
  wire::BandwidthRecord bandwidth_message_;
  TopologyContent topology_;
  BandwidthContent bandwidth_;
  std::vector<LinkId> link_ids_;
};

}  // namespace pomona
