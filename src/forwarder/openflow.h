// The messages of OpenFlow 1.4 that the forwarder needs. 1.4 is the first version with atomic bundles
// and flow monitors.
#pragma once

#include <array>
#include <optional>
#include <span>
#include <tl/expected.hpp>
#include <variant>

#include "core/model/forwarding.h"
#include "core/model/ipv4_prefix.h"

namespace pomona::openflow {

using PortNumber = std::uint32_t;
using MacAddress = std::array<std::uint8_t, 6>;

inline constexpr std::size_t kHeaderBytes = 8;
inline constexpr std::size_t kMaxPortNameBytes = 15;
// Marks the forwarder's flows. It is "pomona" in ASCII.
inline constexpr std::uint64_t kCookie = 0x706f6d6f6e61;
// The forwarder uses and monitors the tables from 0 to this number, exclusively.
inline constexpr std::uint8_t kTableCount = 4;

struct Match {
  std::optional<PortNumber> in_port;
  std::optional<std::uint64_t> metadata;
  std::optional<Ipv4Prefix> destination;
  std::optional<Label> label;  // At the bottom of the stack.
  std::optional<MacAddress> source_mac;
  // The encoded fields of a flow of another program, if the members above cannot express them.
  std::string foreign_fields;

  auto operator<=>(const Match&) const = default;
};

// Identifies a flow.
struct FlowKey {
  std::uint8_t table = 0;
  std::uint16_t priority = 0;
  Match match;

  auto operator<=>(const FlowKey&) const = default;
};

// In the order of execution. A flow without any drops its packets.
struct Instructions {
  std::optional<MacAddress> source_mac;
  std::optional<MacAddress> destination_mac;
  std::optional<Label> pushed_label;
  std::optional<Label> swapped_label;
  bool pops_label = false;
  std::optional<PortNumber> out_port;
  std::optional<std::uint64_t> metadata;
  std::optional<std::uint8_t> next_table;

  bool operator==(const Instructions&) const = default;
};

// Adds or replaces a flow, or deletes it if `instructions` is nullopt.
struct FlowChange {
  std::uint8_t table = 0;
  std::uint16_t priority = 0;
  Match match;
  std::optional<Instructions> instructions;
  std::chrono::seconds hard_timeout{};  // 0 is none.
  bool clears_table = false;            // It deletes every flow of the table instead.

  [[nodiscard]] FlowKey make_key() const { return {table, priority, match}; }
  bool operator==(const FlowChange&) const = default;
};

// Agrees on the version, and asks for the ports, the flows, and all changes of both by other programs.
std::string encode_greeting();
std::string encode_echo_reply(std::uint32_t transaction_id, std::string_view payload);
std::string encode_instructions(const Instructions& instructions);
// Opens a bundle. On its commit, the switch applies all of `changes` at once, or none.
std::string encode_bundle(std::span<const FlowChange> changes);
std::string encode_bundle_commit();
std::string encode_bundle_discard();
// The switch answers with FlowCounts, after it has handled all earlier messages.
std::string encode_flow_count_request();

struct Port {
  PortNumber number = 0;
  std::string name;
  bool is_down = false;  // It has no link, or is configured not to receive or not to forward.
};

struct IgnoredMessage {};
struct EchoRequest {
  std::uint32_t transaction_id = 0;
  std::string payload;
};
struct PortList {
  std::vector<Port> ports;
};
struct PortStatus {
  Port port;
  bool is_deleted = false;
};
struct BundleCommitted {};
// The commit of a bundle has failed at this change. The switch has applied none.
struct TableFull {
  std::size_t change_index = 0;
};
struct FlowUpdate {
  FlowKey key;
  std::optional<std::string> instructions;  // Encoded. nullopt if the flow was removed.
  std::uint64_t cookie = 0;
  bool has_timeout = false;
};
// The flows at the time of the greeting, and then each change that no bundle of this connection has made.
struct FlowUpdates {
  std::vector<FlowUpdate> updates;
  bool ends_listing = false;
  bool has_gap = false;  // The switch has paused its reports, so it may omit some.
};
struct FlowCounts {
  std::array<std::uint32_t, kTableCount> counts{};
};

using Message = std::variant<IgnoredMessage, EchoRequest, PortList, PortStatus, BundleCommitted, TableFull,
                             FlowUpdates, FlowCounts>;

// Removes the first message from `input`. Returns nullopt while that is incomplete, and an error if it is
// malformed or reports one other than a full table.
tl::expected<std::optional<Message>, std::string> take_message(std::string_view& input);

}  // namespace pomona::openflow
