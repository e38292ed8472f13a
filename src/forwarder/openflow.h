// The messages of OpenFlow 1.4 that the forwarder needs. 1.4 is the first version with atomic bundles.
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

struct Match {
  std::optional<PortNumber> in_port;
  std::optional<std::uint64_t> metadata;
  std::optional<Ipv4Prefix> destination;
  std::optional<Label> label;  // At the bottom of the stack.
  std::optional<MacAddress> source_mac;

  bool operator==(const Match&) const = default;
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
  // The switch sends FlowRemoved when it deletes the flow. The flow lacks kCookie, so no bundle deletes it.
  bool reports_removal = false;

  bool operator==(const FlowChange&) const = default;
};

// Agrees on the version, and asks for the ports and their changes.
std::string encode_greeting();
std::string encode_echo_reply(std::uint32_t transaction_id, std::string_view payload);
// The switch applies all of `changes` at once, or none. With `replaces_all`, they replace every flow with
// kCookie.
std::string encode_bundle(std::span<const FlowChange> changes, bool replaces_all);

struct Port {
  PortNumber number = 0;
  std::string name;
};

struct IgnoredMessage {};
struct EchoRequest {
  std::uint32_t transaction_id = 0;
  std::string payload;
};
struct PortList {
  std::vector<Port> ports;
  bool is_last = false;
};
struct PortStatus {
  Port port;
  bool is_deleted = false;
};
struct BundleCommitted {};
struct FlowRemoved {};

using Message = std::variant<IgnoredMessage, EchoRequest, PortList, PortStatus, BundleCommitted, FlowRemoved>;

// Removes the first message from `input`. Returns nullopt while that is incomplete, and an error if it is
// malformed or reports one.
tl::expected<std::optional<Message>, std::string> take_message(std::string_view& input);

}  // namespace pomona::openflow
