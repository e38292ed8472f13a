// The numbers and layouts are those of the OpenFlow Switch Specification 1.4.0, section 7.
#include "forwarder/openflow.h"

#include <fmt/core.h>

namespace pomona::openflow {
namespace {

constexpr std::uint8_t kVersion = 5;

enum class MessageType : std::uint8_t {
  kHello = 0,
  kError = 1,
  kEchoRequest = 2,
  kEchoReply = 3,
  kSetConfig = 9,
  kFlowRemoved = 11,
  kPortStatus = 12,
  kFlowMod = 14,
  kMultipartRequest = 18,
  kMultipartReply = 19,
  kBundleControl = 33,
  kBundleAdd = 34,
};
enum class FlowCommand : std::uint8_t { kAdd = 0, kDelete = 3, kDeleteStrict = 4 };
enum class BundleControl : std::uint8_t { kOpen = 0, kCommit = 4, kCommitReply = 5 };
enum class InstructionType : std::uint8_t { kGotoTable = 1, kWriteMetadata = 2, kApplyActions = 4 };
enum class ActionType : std::uint8_t {
  kOutput = 0,
  kSetMplsTtl = 15,
  kDecrementMplsTtl = 16,
  kPushMpls = 19,
  kPopMpls = 20,
  kSetField = 25,
};
enum class FieldType : std::uint8_t {
  kInPort = 0,
  kMetadata = 2,
  kDestinationMac = 3,
  kSourceMac = 4,
  kEtherType = 5,
  kIpv4Destination = 12,
  kMplsLabel = 34,
  kMplsBottomOfStack = 36,
};

constexpr std::uint16_t kIpv4EtherType = 0x0800;
constexpr std::uint16_t kMplsEtherType = 0x8847;
constexpr std::uint16_t kBasicFieldClass = 0x8000;
constexpr std::uint16_t kExtensibleMatchType = 1;
constexpr std::uint16_t kPortDescriptionType = 13;
constexpr std::uint16_t kAtomicAndOrderedFlags = 3;
constexpr std::uint16_t kSendFlowRemovedFlag = 1;
constexpr std::uint8_t kAllTables = 0xff;
constexpr std::uint8_t kPortDeletedReason = 1;
constexpr std::uint8_t kInitialTtl = 255;
constexpr std::size_t kAlignment = 8;
constexpr std::size_t kMinPortBytes = 40;
constexpr std::size_t kPortNameOffset = 16;

// Returns the last `ByteCount` bytes of `value` in network byte order.
template <std::size_t ByteCount>
std::string encode_number(auto value) {
  std::string bytes(ByteCount, '\0');
  auto number = static_cast<std::uint64_t>(value);
  for (std::size_t index = ByteCount; index-- > 0; number >>= 8U) {
    bytes[index] = static_cast<char>(number);
  }
  return bytes;
}

// Requires offset + ByteCount <= bytes.size().
template <std::size_t ByteCount>
std::uint32_t decode_number(std::string_view bytes, std::size_t offset) {
  std::uint32_t number = 0;
  for (std::size_t index = 0; index < ByteCount; ++index) {
    number = number << 8U | static_cast<std::uint8_t>(bytes[offset + index]);
  }
  return number;
}

std::string add_padding(std::string bytes) {
  bytes.resize((bytes.size() + kAlignment - 1) / kAlignment * kAlignment);
  return bytes;
}

std::string encode_message(MessageType type, std::string_view body, std::uint32_t transaction_id = 0) {
  return (encode_number<1>(kVersion) + encode_number<1>(type) + encode_number<2>(kHeaderBytes + body.size()) +
          encode_number<4>(transaction_id))
      .append(body);
}

// An action or an instruction. Its length includes the padding.
std::string encode_element(auto type, const std::string& body = {}) {
  std::string bytes = add_padding(encode_number<2>(type) + encode_number<2>(0) + body);
  return bytes.replace(2, 2, encode_number<2>(bytes.size()));
}

std::string encode_field(FieldType type, const std::string& value, const std::string& mask = {}) {
  return encode_number<2>(kBasicFieldClass) +
         encode_number<1>(static_cast<unsigned>(type) << 1U | (mask.empty() ? 0U : 1U)) +
         encode_number<1>(value.size() + mask.size()) + value + mask;
}

std::string encode_mac_field(FieldType type, const MacAddress& address) {
  return encode_field(type, std::string(address.begin(), address.end()));
}

std::string encode_match(const Match& match) {
  std::string fields;
  if (match.in_port) {
    fields += encode_field(FieldType::kInPort, encode_number<4>(*match.in_port));
  }
  if (match.metadata) {
    fields += encode_field(FieldType::kMetadata, encode_number<8>(*match.metadata));
  }
  if (match.source_mac) {
    fields += encode_mac_field(FieldType::kSourceMac, *match.source_mac);
  }
  if (match.destination) {
    fields += encode_field(FieldType::kEtherType, encode_number<2>(kIpv4EtherType));
    fields += encode_field(FieldType::kIpv4Destination, encode_number<4>(match.destination->address),
                           encode_number<4>(match.destination->get_mask()));
  }
  if (match.label) {
    fields += encode_field(FieldType::kEtherType, encode_number<2>(kMplsEtherType));
    fields += encode_field(FieldType::kMplsLabel, encode_number<4>(*match.label));
    fields += encode_field(FieldType::kMplsBottomOfStack, encode_number<1>(1));
  }
  return add_padding(encode_number<2>(kExtensibleMatchType) + encode_number<2>(4 + fields.size()) + fields);
}

std::string encode_actions(const Instructions& instructions) {
  const auto set_label = [](Label label) {
    return encode_element(ActionType::kSetField,
                          encode_field(FieldType::kMplsLabel, encode_number<4>(label)));
  };
  std::string actions;
  if (const auto& mac = instructions.source_mac) {
    actions += encode_element(ActionType::kSetField, encode_mac_field(FieldType::kSourceMac, *mac));
  }
  if (const auto& mac = instructions.destination_mac) {
    actions += encode_element(ActionType::kSetField, encode_mac_field(FieldType::kDestinationMac, *mac));
  }
  if (instructions.pushed_label) {
    actions += encode_element(ActionType::kPushMpls, encode_number<2>(kMplsEtherType)) +
               set_label(*instructions.pushed_label) +
               encode_element(ActionType::kSetMplsTtl, encode_number<1>(kInitialTtl));
  }
  if (instructions.swapped_label) {
    actions += set_label(*instructions.swapped_label) + encode_element(ActionType::kDecrementMplsTtl);
  }
  if (instructions.pops_label) {
    actions += encode_element(ActionType::kPopMpls, encode_number<2>(kIpv4EtherType));
  }
  if (instructions.out_port) {
    actions +=
        encode_element(ActionType::kOutput, encode_number<4>(*instructions.out_port) + encode_number<2>(0));
  }
  return actions;
}

std::string encode_instructions(const Instructions& instructions) {
  const std::string padding = encode_number<4>(0);
  std::string bytes;
  if (const std::string actions = encode_actions(instructions); !actions.empty()) {
    bytes += encode_element(InstructionType::kApplyActions, padding + actions);
  }
  if (instructions.metadata) {
    bytes +=
        encode_element(InstructionType::kWriteMetadata,
                       padding + encode_number<8>(*instructions.metadata) + encode_number<8>(UINT64_MAX));
  }
  if (instructions.next_table) {
    bytes += encode_element(InstructionType::kGotoTable, encode_number<1>(*instructions.next_table));
  }
  return bytes;
}

// One bundle is open at a time, so its ID is always 0.
std::string encode_bundle_header(BundleControl control = {}) {
  return encode_number<4>(0) + encode_number<2>(control) + encode_number<2>(kAtomicAndOrderedFlags);
}

std::string encode_bundled_change(FlowCommand command, const FlowChange& change) {
  const std::string cookie_and_mask =
      encode_number<8>(change.reports_removal ? 0 : kCookie) + encode_number<8>(UINT64_MAX);
  const std::string idle_and_hard_timeouts =
      encode_number<2>(0) + encode_number<2>(change.hard_timeout.count());
  const std::string any_buffer_port_and_group(12, '\xff');
  const std::string flags_and_importance =
      encode_number<2>(change.reports_removal ? kSendFlowRemovedFlag : 0) + encode_number<2>(0);
  const std::string flow = cookie_and_mask + encode_number<1>(change.table) + encode_number<1>(command) +
                           idle_and_hard_timeouts + encode_number<2>(change.priority) +
                           any_buffer_port_and_group + flags_and_importance + encode_match(change.match) +
                           encode_instructions(change.instructions.value_or(Instructions()));
  return encode_message(MessageType::kBundleAdd,
                        encode_bundle_header() + encode_message(MessageType::kFlowMod, flow));
}

// Removes the first port from `bytes`.
std::optional<Port> take_port(std::string_view& bytes) {
  const std::size_t byte_count = bytes.size() < kMinPortBytes ? 0 : decode_number<2>(bytes, 4);
  if (byte_count < kMinPortBytes || byte_count > bytes.size()) {
    return std::nullopt;
  }
  const std::string_view name = bytes.substr(kPortNameOffset, kMaxPortNameBytes);
  Port port{decode_number<4>(bytes, 0), std::string(name.substr(0, name.find('\0')))};
  bytes.remove_prefix(byte_count);
  return port;
}

std::optional<Message> decode_port_list(std::string_view body) {
  PortList list{.is_last = decode_number<2>(body, 2) % 2 == 0};
  for (body.remove_prefix(kAlignment); !body.empty();) {
    std::optional<Port> port = take_port(body);
    if (!port) {
      return std::nullopt;
    }
    list.ports.push_back(std::move(*port));
  }
  return list;
}

std::optional<Message> decode_port_status(std::string_view body) {
  std::string_view port_bytes = body.substr(kAlignment);
  std::optional<Port> port = take_port(port_bytes);
  return port ? std::optional<Message>(PortStatus{std::move(*port), body.front() == kPortDeletedReason})
              : std::nullopt;
}

// Returns nullopt if `body` is malformed.
std::optional<Message> decode_body(MessageType type, std::uint32_t transaction_id, std::string_view body) {
  const bool has_fixed_part = body.size() >= kAlignment;
  switch (type) {
    case MessageType::kEchoRequest:
      return EchoRequest{transaction_id, std::string(body)};
    case MessageType::kMultipartReply:
      return has_fixed_part && decode_number<2>(body, 0) == kPortDescriptionType ? decode_port_list(body)
                                                                                 : std::nullopt;
    case MessageType::kFlowRemoved:
      return FlowRemoved{};
    case MessageType::kPortStatus:
      return has_fixed_part ? decode_port_status(body) : std::nullopt;
    case MessageType::kBundleControl:
      if (!has_fixed_part) {
        return std::nullopt;
      }
      return decode_number<2>(body, 4) == static_cast<unsigned>(BundleControl::kCommitReply)
                 ? Message(BundleCommitted{})
                 : IgnoredMessage{};
    case MessageType::kError:
      return std::nullopt;
    default:
      return IgnoredMessage{};
  }
}

}  // namespace

// Open vSwitch sends asynchronous messages on a management socket only after a SET_CONFIG with a
// miss_send_len.
std::string encode_greeting() {
  return encode_message(MessageType::kHello, {}) +
         encode_message(MessageType::kSetConfig, encode_number<2>(0) + encode_number<2>(1)) +
         encode_message(MessageType::kMultipartRequest, add_padding(encode_number<2>(kPortDescriptionType)));
}

std::string encode_echo_reply(std::uint32_t transaction_id, std::string_view payload) {
  return encode_message(MessageType::kEchoReply, payload, transaction_id);
}

std::string encode_bundle(std::span<const FlowChange> changes, bool replaces_all) {
  std::string bytes = encode_message(MessageType::kBundleControl, encode_bundle_header(BundleControl::kOpen));
  if (replaces_all) {
    bytes += encode_bundled_change(FlowCommand::kDelete, {.table = kAllTables});
  }
  for (const FlowChange& change : changes) {
    bytes +=
        encode_bundled_change(change.instructions ? FlowCommand::kAdd : FlowCommand::kDeleteStrict, change);
  }
  return bytes + encode_message(MessageType::kBundleControl, encode_bundle_header(BundleControl::kCommit));
}

tl::expected<std::optional<Message>, std::string> take_message(std::string_view& input) {
  if (input.size() < kHeaderBytes) {
    return std::nullopt;
  }
  const std::uint32_t version = decode_number<1>(input, 0);
  const auto type = static_cast<MessageType>(input[1]);
  const std::size_t byte_count = decode_number<2>(input, 2);
  if ((type == MessageType::kHello ? version < kVersion : version != kVersion) || byte_count < kHeaderBytes) {
    return tl::unexpected(
        fmt::format("the switch does not speak OpenFlow 1.4: version {}, length {}", version, byte_count));
  }
  if (input.size() < byte_count) {
    return std::nullopt;
  }
  const std::string_view body = input.substr(kHeaderBytes, byte_count - kHeaderBytes);
  if (type == MessageType::kError && body.size() >= 4) {
    return tl::unexpected(fmt::format("the switch reports the OpenFlow error type {}, code {}; see its log",
                                      decode_number<2>(body, 0), decode_number<2>(body, 2)));
  }
  std::optional<Message> message = decode_body(type, decode_number<4>(input, 4), body);
  if (!message) {
    return tl::unexpected(
        fmt::format("the switch sent a malformed message of type {}", static_cast<unsigned>(type)));
  }
  input.remove_prefix(byte_count);
  return message;
}

}  // namespace pomona::openflow
