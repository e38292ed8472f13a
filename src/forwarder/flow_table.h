// A mirror of a router's forwarding table, and the flows that implement it. A packet passes these tables:
//
//   0 lease    goes on only while the lease lasts
//   1 prefix   selects the tunnel of the longest prefix, or from a link's port goes to table 3
//   2 tunnel   writes the tunnel's tag and pushes its label, so a new path changes one flow for all prefixes
//   3 label    swaps or pops, if the label and the tag are of the same tunnel
#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <map>
#include <set>

#include "forwarder/openflow.h"

namespace pomona {

inline constexpr std::uint8_t kLeaseTable = 0;
inline constexpr std::uint8_t kPrefixTable = 1;
inline constexpr std::uint8_t kTunnelTable = 2;  // Matches the TunnelId in the metadata.
inline constexpr std::uint8_t kLabelTable = 3;
// The forwarder leaves a flow of the prefix table alone if it has this cookie, which is "probe" in ASCII, and
// a timeout. `lab ping` selects its tunnel with one.
inline constexpr std::uint64_t kProbeCookie = 0x70726f6265;

struct BridgeOptions {
  std::string host_port;                             // Where traffic enters and leaves the tunnels.
  std::optional<openflow::MacAddress> host_mac;      // The destination of the frames that leave there.
  std::map<std::string, std::string> ports_by_link;  // Any other link's port has the link's name.
};

using PortNumbers = std::map<std::string, openflow::PortNumber>;  // By name.

class FlowTable {
 public:
  explicit FlowTable(BridgeOptions options) : options_(std::move(options)) {}

  void set_entry(ForwardingEntry entry);
  // A swap or pop entry stays until expire_entries(now + kEntryLingerTime).
  void remove_entry(const ForwardingEntry& entry, TimePoint now);
  // Changes only the entries that differ.
  void replace_entries(std::vector<ForwardingEntry> entries, TimePoint now);
  void expire_entries(TimePoint now, std::size_t max_count = SIZE_MAX);

  // Returns what has changed since the last call, or every flow. An entry whose port is missing has no flow.
  [[nodiscard]] std::vector<openflow::FlowChange> take_changes(const PortNumbers& ports, bool includes_all);
  // Returns the link that would use the port `name`, if any.
  [[nodiscard]] std::optional<std::string> find_link(const std::string& name) const;
  [[nodiscard]] bool needs_port(const std::string& name, bool includes_lingering = true) const;
  // Returns the ports that take_changes has missed, and that an entry still needs.
  [[nodiscard]] const std::set<std::string>& update_missing_ports(const PortNumbers& ports);

 private:
  using LabelKey = std::pair<Label, openflow::MacAddress>;  // With the tunnel's tag.

  void index_prefixes(const ForwardingEntry& entry, bool is_present);
  [[nodiscard]] const std::string& get_port_name(const ForwardingEntry& entry) const;
  std::optional<openflow::PortNumber> find_port(const PortNumbers& ports, const std::string& name);
  std::optional<openflow::Instructions> make_instructions(const ForwardingEntry& entry,
                                                          const PortNumbers& ports);
  [[nodiscard]] std::optional<openflow::Instructions> make_prefix_instructions(Ipv4Prefix prefix) const;

  BridgeOptions options_;
  absl::btree_map<LabelKey, ForwardingEntry> label_entries_;
  absl::btree_map<LabelKey, TimePoint> linger_ends_;
  std::deque<std::pair<TimePoint, LabelKey>> linger_queue_;  // Also of entries that have returned.
  std::map<TunnelName, ForwardingEntry> tunnel_entries_;
  std::map<Ipv4Prefix, std::set<TunnelName>> tunnels_by_prefix_;  // No set is empty.

  std::set<LabelKey> changed_labels_;
  std::set<TunnelName> changed_tunnels_;
  std::set<Ipv4Prefix> changed_prefixes_;
  std::set<std::string> missing_ports_;
};

// The source address of the frames of `tunnel`: locally administered, with 46 bits of the TunnelId. A router
// that has lost its stored label range can assign a label that a stale switch still sends for another tunnel.
// The tag makes its switch drop those frames.
openflow::MacAddress make_tunnel_tag(const TunnelName& tunnel);

openflow::FlowKey make_prefix_key(openflow::PortNumber host_port, Ipv4Prefix prefix);

// The flow that lets packets pass for `duration`, which is positive.
openflow::FlowChange make_lease_flow(std::chrono::seconds duration);

}  // namespace pomona
