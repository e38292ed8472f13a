// The numbers and layouts are those of the OpenFlow Switch Specification 1.4.0, section 7.
#include "forwarder/openflow.h"

#include <fmt/core.h>

#include <algorithm>
#include <bit>

namespace pomona::openflow {
namespace {

constexpr std::uint8_t kVersion = 5;

enum class MessageType : std::uint8_t {
  kHello = 0,
  kError = 1,
  kEchoRequest = 2,
  kEchoReply = 3,
  kSetConfig = 9,
  kPortStatus = 12,
  kFlowMod = 14,
  kMultipartRequest = 18,
  kMultipartReply = 19,
  kBundleControl = 33,
  kBundleAdd = 34,
};
enum class MultipartType : std::uint8_t { kTableStatistics = 3, kPortDescription = 13, kFlowMonitor = 16 };
enum class FlowCommand : std::uint8_t { kAdd = 0, kDelete = 3, kDeleteStrict = 4 };
enum class FlowEvent : std::uint8_t { kRemoved = 2, kModified = 3, kAbbreviated = 4 };
enum class BundleControl : std::uint8_t { kOpen = 0, kCommit = 4, kCommitReply = 5, kDiscard = 6 };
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
constexpr std::uint16_t kAtomicAndOrderedFlags = 3;
// The initial flows, additions, removals, modifications, and the instructions of each.
constexpr std::uint16_t kFlowMonitorFlags = 0b11111;
constexpr std::uint32_t kListingTransactionId = 1;  // Later updates have 0.
// An error's type and code.
constexpr std::uint32_t kUnknownMultipartError = 1U << 16U | 2U;
constexpr std::uint32_t kTableFullError = 5U << 16U | 1U;
constexpr std::uint32_t kBundledMessageError = 17U << 16U | 13U;  // Follows the message's own error.
constexpr std::uint8_t kPortDeletedReason = 1;
constexpr std::uint8_t kInitialTtl = 255;
constexpr std::size_t kAlignment = 8;
constexpr std::size_t kMinPortBytes = 40;
constexpr std::size_t kPortNameOffset = 16;
constexpr std::size_t kPortConfigOffset = 32;
constexpr std::size_t kPortStateOffset = 36;
constexpr std::uint32_t kBlockingPortConfigFlags = 0b100101;  // PORT_DOWN, NO_RECV and NO_FWD.
constexpr std::uint32_t kLinkDownFlag = 1;
constexpr std::size_t kFieldHeaderBytes = 4;
constexpr std::size_t kMatchHeaderBytes = 4;
constexpr std::size_t kUpdateMatchOffset = 24;
constexpr std::size_t kTableStatisticsBytes = 24;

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

std::uint64_t decode_long_number(std::string_view bytes, std::size_t offset) {
  return std::uint64_t{decode_number<4>(bytes, offset)} << 32U | decode_number<4>(bytes, offset + 4);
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

// Like a switch, it omits a mask of only ones, and a field with a mask of only zeros.
std::string encode_fields(const Match& match) {
  std::string fields = match.foreign_fields;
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
    if (const std::uint32_t mask = match.destination->get_mask(); mask != 0) {
      fields += encode_field(FieldType::kIpv4Destination, encode_number<4>(match.destination->address),
                             mask == UINT32_MAX ? "" : encode_number<4>(mask));
    }
  }
  if (match.label) {
    fields += encode_field(FieldType::kEtherType, encode_number<2>(kMplsEtherType));
    fields += encode_field(FieldType::kMplsLabel, encode_number<4>(*match.label));
    fields += encode_field(FieldType::kMplsBottomOfStack, encode_number<1>(1));
  }
  return fields;
}

std::string encode_match(const Match& match) {
  const std::string fields = encode_fields(match);
  return add_padding(encode_number<2>(kExtensibleMatchType) +
                     encode_number<2>(kMatchHeaderBytes + fields.size()) + fields);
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

// One bundle is open at a time, so its ID is always 0.
std::string encode_bundle_header(BundleControl control = {}) {
  return encode_number<4>(0) + encode_number<2>(control) + encode_number<2>(kAtomicAndOrderedFlags);
}

std::string encode_bundle_control(BundleControl control) {
  return encode_message(MessageType::kBundleControl, encode_bundle_header(control));
}

// With a cookie mask of only ones, Open vSwitch would compare each deletion with every flow of that cookie.
std::string encode_bundled_change(const FlowChange& change, std::uint32_t transaction_id) {
  const std::string cookie_and_mask = encode_number<8>(kCookie) + encode_number<8>(0);
  const FlowCommand deletion = change.clears_table ? FlowCommand::kDelete : FlowCommand::kDeleteStrict;
  const FlowCommand command = change.instructions ? FlowCommand::kAdd : deletion;
  const std::string idle_and_hard_timeouts =
      encode_number<2>(0) + encode_number<2>(change.hard_timeout.count());
  const std::string any_buffer_port_and_group(12, '\xff');
  const std::string flags_and_importance = encode_number<4>(0);
  const std::string flow = cookie_and_mask + encode_number<1>(change.table) + encode_number<1>(command) +
                           idle_and_hard_timeouts + encode_number<2>(change.priority) +
                           any_buffer_port_and_group + flags_and_importance + encode_match(change.match) +
                           encode_instructions(change.instructions.value_or(Instructions()));
  return encode_message(MessageType::kBundleAdd,
                        encode_bundle_header() + encode_message(MessageType::kFlowMod, flow, transaction_id),
                        transaction_id);
}

std::string encode_multipart_request(MultipartType type, const std::string& body = {}) {
  return encode_message(MessageType::kMultipartRequest, add_padding(encode_number<2>(type)) + body,
                        kListingTransactionId);
}

// Returns the fields in sorted order, or none if `bytes` are malformed.
std::vector<std::string_view> split_fields(std::string_view bytes) {
  std::vector<std::string_view> fields;
  while (!bytes.empty()) {
    if (bytes.size() < kFieldHeaderBytes || bytes.size() < kFieldHeaderBytes + decode_number<1>(bytes, 3)) {
      return {};
    }
    fields.push_back(bytes.substr(0, kFieldHeaderBytes + decode_number<1>(bytes, 3)));
    bytes.remove_prefix(fields.back().size());
  }
  std::ranges::sort(fields);
  return fields;
}

// It guesses from each field's type alone. The guess is right if it encodes to the same fields.
Match decode_match(std::string_view bytes) {
  const std::vector<std::string_view> fields = split_fields(bytes);
  Match match;
  for (const std::string_view field : fields) {
    std::string value(field.substr(kFieldHeaderBytes));
    value.resize(sizeof(std::uint64_t), '\xff');
    const auto type = static_cast<FieldType>(decode_number<1>(field, 2) >> 1U);
    if (type == FieldType::kInPort) {
      match.in_port = decode_number<4>(value, 0);
    } else if (type == FieldType::kMetadata) {
      match.metadata = decode_long_number(value, 0);
    } else if (type == FieldType::kSourceMac) {
      std::copy_n(value.begin(), sizeof(MacAddress), match.source_mac.emplace().begin());
    } else if (type == FieldType::kEtherType && decode_number<2>(value, 0) == kIpv4EtherType) {
      match.destination.emplace();
    } else if (type == FieldType::kIpv4Destination) {
      match.destination = {decode_number<4>(value, 0),
                           static_cast<std::uint32_t>(std::countl_one(decode_number<4>(value, 4)))};
    } else if (type == FieldType::kMplsLabel) {
      match.label = decode_number<4>(value, 0);
    }
  }
  const std::string encoded = encode_fields(match);
  return encoded.size() == bytes.size() && split_fields(encoded) == fields
             ? match
             : Match{.foreign_fields = std::string(bytes)};
}

std::optional<FlowUpdate> decode_flow_update(std::string_view bytes) {
  if (bytes.size() < kUpdateMatchOffset + kAlignment) {
    return std::nullopt;
  }
  const std::string_view match = bytes.substr(kUpdateMatchOffset);
  const std::size_t match_bytes = decode_number<2>(match, 2);
  const std::size_t padded_bytes = (match_bytes + kAlignment - 1) / kAlignment * kAlignment;
  if (match_bytes < kMatchHeaderBytes || padded_bytes > match.size()) {
    return std::nullopt;
  }
  FlowUpdate update{.key = {static_cast<std::uint8_t>(decode_number<1>(bytes, 4)),
                            static_cast<std::uint16_t>(decode_number<2>(bytes, 10)),
                            decode_match(match.substr(kMatchHeaderBytes, match_bytes - kMatchHeaderBytes))},
                    .cookie = decode_long_number(bytes, 16),
                    .has_timeout = decode_number<4>(bytes, 6) != 0};
  if (decode_number<2>(bytes, 2) != static_cast<unsigned>(FlowEvent::kRemoved)) {
    update.instructions = match.substr(padded_bytes);
  }
  return update.key.table < kTableCount ? std::optional(std::move(update)) : std::nullopt;
}

std::optional<Message> decode_flow_updates(std::string_view body, bool ends_listing) {
  FlowUpdates message{.ends_listing = ends_listing};
  while (!body.empty()) {
    const std::size_t byte_count = body.size() < kAlignment ? 0 : decode_number<2>(body, 0);
    if (byte_count < kAlignment || byte_count > body.size()) {
      return std::nullopt;
    }
    if (const std::uint32_t event = decode_number<2>(body, 2);
        event > static_cast<unsigned>(FlowEvent::kModified)) {
      message.has_gap |= event != static_cast<unsigned>(FlowEvent::kAbbreviated);
    } else if (std::optional<FlowUpdate> update = decode_flow_update(body.substr(0, byte_count))) {
      message.updates.push_back(std::move(*update));
    } else {
      return std::nullopt;
    }
    body.remove_prefix(byte_count);
  }
  return message;
}

// The statistics of all 255 tables fit one message.
Message decode_flow_counts(std::string_view body) {
  FlowCounts message;
  for (; body.size() >= kTableStatisticsBytes; body.remove_prefix(kTableStatisticsBytes)) {
    if (const std::uint32_t table = decode_number<1>(body, 0); table < kTableCount) {
      message.counts.at(table) = decode_number<4>(body, 4);
    }
  }
  return message;
}

// Removes the first port from `bytes`.
std::optional<Port> take_port(std::string_view& bytes) {
  const std::size_t byte_count = bytes.size() < kMinPortBytes ? 0 : decode_number<2>(bytes, 4);
  if (byte_count < kMinPortBytes || byte_count > bytes.size()) {
    return std::nullopt;
  }
  const std::string_view name = bytes.substr(kPortNameOffset, kMaxPortNameBytes);
  Port port{decode_number<4>(bytes, 0), std::string(name.substr(0, name.find('\0'))),
            (decode_number<4>(bytes, kPortConfigOffset) & kBlockingPortConfigFlags) != 0 ||
                (decode_number<4>(bytes, kPortStateOffset) & kLinkDownFlag) != 0};
  bytes.remove_prefix(byte_count);
  return port;
}

std::optional<Message> decode_port_list(std::string_view body) {
  PortList list;
  while (!body.empty()) {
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

std::optional<Message> decode_multipart_reply(std::uint32_t transaction_id, std::string_view body) {
  const std::uint32_t type = decode_number<2>(body, 0);
  const bool is_last = decode_number<2>(body, 2) % 2 == 0;
  body.remove_prefix(kAlignment);
  if (type == static_cast<unsigned>(MultipartType::kFlowMonitor)) {
    return decode_flow_updates(body, is_last && transaction_id == kListingTransactionId);
  }
  if (type == static_cast<unsigned>(MultipartType::kTableStatistics)) {
    return decode_flow_counts(body);
  }
  return type == static_cast<unsigned>(MultipartType::kPortDescription) ? decode_port_list(body)
                                                                        : std::nullopt;
}

// Returns nullopt if `body` is malformed, or is an error that the forwarder cannot handle.
std::optional<Message> decode_body(MessageType type, std::uint32_t transaction_id, std::string_view body) {
  const bool has_fixed_part = body.size() >= kAlignment;
  switch (type) {
    case MessageType::kEchoRequest:
      return EchoRequest{transaction_id, std::string(body)};
    case MessageType::kMultipartReply:
      return has_fixed_part ? decode_multipart_reply(transaction_id, body) : std::nullopt;
    case MessageType::kPortStatus:
      return has_fixed_part ? decode_port_status(body) : std::nullopt;
    case MessageType::kBundleControl:
      if (!has_fixed_part) {
        return std::nullopt;
      }
      return decode_number<2>(body, 4) == static_cast<unsigned>(BundleControl::kCommitReply)
                 ? Message(BundleCommitted{})
                 : IgnoredMessage{};
    case MessageType::kError: {
      const std::uint32_t error = body.size() < 4 ? 0 : decode_number<4>(body, 0);
      if (error == kTableFullError) {
        return TableFull{transaction_id};
      }
      return error == kBundledMessageError ? std::optional<Message>(IgnoredMessage{}) : std::nullopt;
    }
    default:
      return IgnoredMessage{};
  }
}

}  // namespace

// Open vSwitch sends asynchronous messages on a management socket only after a SET_CONFIG with a
// miss_send_len.
std::string encode_greeting() {
  const std::string any_port_and_group(8, '\xff');
  std::string monitors;
  for (std::uint8_t table = 0; table < kTableCount; ++table) {
    const std::string table_and_add_command = encode_number<1>(table) + encode_number<1>(0);
    monitors += fmt::format("{}{}{}{}{}", encode_number<4>(table), any_port_and_group,
                            encode_number<2>(kFlowMonitorFlags), table_and_add_command, encode_match({}));
  }
  return encode_message(MessageType::kHello, {}) +
         encode_message(MessageType::kSetConfig, encode_number<2>(0) + encode_number<2>(1)) +
         encode_multipart_request(MultipartType::kPortDescription) +
         encode_multipart_request(MultipartType::kFlowMonitor, monitors);
}

std::string encode_echo_reply(std::uint32_t transaction_id, std::string_view payload) {
  return encode_message(MessageType::kEchoReply, payload, transaction_id);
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

// The transaction ID of a change is its index.
std::string encode_bundle(std::span<const FlowChange> changes) {
  std::string bytes = encode_bundle_control(BundleControl::kOpen);
  for (std::uint32_t index = 0; const FlowChange& change : changes) {
    bytes += encode_bundled_change(change, index++);
  }
  return bytes;
}

std::string encode_bundle_commit() {
  return encode_bundle_control(BundleControl::kCommit);
}

std::string encode_bundle_discard() {
  return encode_bundle_control(BundleControl::kDiscard);
}

std::string encode_flow_count_request() {
  return encode_multipart_request(MultipartType::kTableStatistics);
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
  std::optional<Message> message = decode_body(type, decode_number<4>(input, 4), body);
  if (!message && type == MessageType::kError && body.size() >= 4) {
    if (decode_number<4>(body, 0) == kUnknownMultipartError) {
      return tl::make_unexpected(
          "the switch lacks the flow monitors of OpenFlow 1.4; use Open vSwitch 3.1 or later");
    }
    return tl::unexpected(fmt::format("the switch reports the OpenFlow error type {}, code {}; see its log",
                                      decode_number<2>(body, 0), decode_number<2>(body, 2)));
  }
  if (!message) {
    return tl::unexpected(
        fmt::format("the switch sent a malformed message of type {}", static_cast<unsigned>(type)));
  }
  input.remove_prefix(byte_count);
  return message;
}

}  // namespace pomona::openflow
