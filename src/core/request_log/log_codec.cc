#include "core/request_log/log_codec.h"

#include <fmt/core.h>

#include <algorithm>

#include "core/model/identifiers.h"
#include "core/model/settings.h"

namespace pomona {
namespace {

constexpr std::size_t kAppendFrameBytes = std::size_t{64} << 10U;
constexpr std::size_t kUpdateOverheadBytes = 20;  // Tags, lengths and the index.
static_assert(2 * (kAppendFrameBytes + kMaxLogEntryBytes) <= kMaxFrameBytes, "an append must fit in a frame");

using WirePositions = google::protobuf::RepeatedPtrField<wire::LogPosition>;

void encode_positions(const std::vector<LogPosition>& positions, WirePositions& messages) {
  messages.Clear();
  for (const LogPosition& position : positions) {
    wire::LogPosition& message = *messages.Add();
    message.set_epoch(position.epoch);
    message.set_index(position.index);
  }
}

std::vector<LogPosition> decode_positions(const WirePositions& messages) {
  std::vector<LogPosition> positions;
  for (const wire::LogPosition& message : messages) {
    positions.push_back({message.epoch(), message.index()});
  }
  return positions;
}

void assign_known_fields(const LogHeader& header, wire::LogHeader& message) {
  message.set_promised_epoch(header.promised_epoch);
  message.set_epoch(header.position.epoch);
  message.set_index(header.position.index);
  message.mutable_replicas()->Assign(header.replicas.begin(), header.replicas.end());
  message.set_replica_set_epoch(header.replica_set_epoch);
  message.set_digest(header.digest);
  message.set_format_version(header.format_version);
  message.set_network_id(header.network_id);
  message.set_generation(header.generation);
  message.set_origin_epoch(header.origin_epoch);
  message.mutable_accepted_replicas()->Assign(header.accepted_replicas.begin(),
                                              header.accepted_replicas.end());
  message.set_has_accepted_empty_set(header.has_accepted_empty_set);
  message.set_commit_index(header.commit_index);
  encode_positions(header.ancestors, *message.mutable_ancestors());
  encode_positions(header.epoch_starts, *message.mutable_epoch_starts());
  message.set_is_tail_trusted(header.is_tail_trusted);
  const WitnessLists& witnesses = header.witnesses;
  message.mutable_witnesses()->Assign(witnesses.current.begin(), witnesses.current.end());
  message.mutable_former_witnesses()->Assign(witnesses.former.begin(), witnesses.former.end());
  message.mutable_former_replicas()->Assign(witnesses.former_replicas.begin(),
                                            witnesses.former_replicas.end());
  message.clear_holder();
}

std::string encode_unknown_fields(wire::LogHeader message) {
  assign_known_fields({.format_version = 0}, message);
  return message.SerializeAsString();
}

}  // namespace

bool is_valid_entry_size(std::size_t key_bytes, std::size_t value_bytes) {
  return key_bytes > 0 && key_bytes + value_bytes <= kMaxLogEntryBytes;
}

bool is_valid_update(const std::string& key, const wire::LogUpdate& update) {
  return is_valid_entry_size(key.size(), update.value().size()) && update.index() <= kMaxLogCounter &&
         (update.index() != 0 || !update.has_value());
}

Decoded<void> parse_frame(std::string_view bytes, google::protobuf::MessageLite& frame) {
  if (bytes.size() > kMaxFrameBytes || !frame.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return tl::unexpected(fmt::format("a frame of {} bytes is malformed", bytes.size()));
  }
  return {};
}

wire::LogHeader encode_header(const LogHeader& header) {
  wire::LogHeader message;
  message.ParseFromString(header.unknown_fields);
  assign_known_fields(header, message);
  return message;
}

Decoded<LogHeader> decode_header(const wire::LogHeader& message, std::uint32_t protocol_version) {
  const auto& replicas = message.replicas();
  if (message.format_version() > protocol_version) {
    return tl::unexpected(fmt::format("a copy has format {}, but protocol_version is {}",
                                      message.format_version(), protocol_version));
  }
  if (!std::ranges::all_of(replicas, is_valid_name) ||
      std::adjacent_find(replicas.begin(), replicas.end(), std::greater_equal()) != replicas.end()) {
    return tl::unexpected<std::string>("the replica set is not a sorted list of router names");
  }
  for (const auto* names : {&message.witnesses(), &message.former_witnesses(), &message.former_replicas()}) {
    if (!std::ranges::all_of(*names, is_valid_name)) {
      return tl::unexpected<std::string>("a witness or a former replica has no router name");
    }
  }
  if (!message.network_id().empty() && !is_valid_name(message.network_id())) {
    return tl::unexpected<std::string>("network_id is not a name");
  }
  if (message.promised_epoch() > kMaxLogCounter || message.index() > kMaxLogCounter ||
      std::max(message.epoch(), message.replica_set_epoch()) > message.promised_epoch()) {
    return tl::unexpected(
        fmt::format("invalid position: promised_epoch {}, replica_set_epoch {}, epoch {}, index {}",
                    message.promised_epoch(), message.replica_set_epoch(), message.epoch(), message.index()));
  }
  return LogHeader{
      .promised_epoch = message.promised_epoch(),
      .position = {message.epoch(), message.index()},
      .replicas = {replicas.begin(), replicas.end()},
      .replica_set_epoch = message.replica_set_epoch(),
      .digest = message.digest(),
      .format_version = std::max(message.format_version(), 1U),
      .network_id = message.network_id(),
      .generation = message.generation(),
      .origin_epoch = message.origin_epoch(),
      .accepted_replicas = {message.accepted_replicas().begin(), message.accepted_replicas().end()},
      .has_accepted_empty_set = message.has_accepted_empty_set(),
      .commit_index = std::min(message.commit_index(), message.index()),
      .ancestors = decode_positions(message.ancestors()),
      .epoch_starts = decode_positions(message.epoch_starts()),
      .is_tail_trusted = message.is_tail_trusted(),
      .witnesses = {{message.witnesses().begin(), message.witnesses().end()},
                    {message.former_witnesses().begin(), message.former_witnesses().end()},
                    {message.former_replicas().begin(), message.former_replicas().end()}},
      .unknown_fields = encode_unknown_fields(message)};
}

std::size_t add_update(WireUpdates& updates, const std::string& key, const std::string* value,
                       std::uint64_t index) {
  wire::LogUpdate& update = *updates.Add();
  update.set_key(key);
  update.set_index(index);
  if (value != nullptr) {
    update.set_value(*value);
  }
  return key.size() + update.value().size() + kUpdateOverheadBytes;
}

Decoded<void> decode_updates(const WireUpdates& updates, LogChanges& changes) {
  for (const wire::LogUpdate& update : updates) {
    if (!is_valid_update(update.key(), update)) {
      return tl::unexpected(fmt::format("invalid update: index {}, key of {} bytes, value of {} bytes",
                                        update.index(), update.key().size(), update.value().size()));
    }
    record_update(changes, {update.key(), update.has_value() ? std::optional(update.value()) : std::nullopt,
                            update.index()});
  }
  return {};
}

std::vector<std::string> encode_appends(const LogHeader& header, std::span<const LogUpdate> updates) {
  std::uint64_t previous_index = header.position.index;
  std::vector<std::string> frames;
  for (auto update = updates.begin(); update != updates.end();) {
    wire::OwnerFrame frame;
    wire::LogAppend& append = *frame.mutable_append();
    append.set_previous_index(previous_index);
    append.set_commit_index(header.commit_index);
    // Each change rewrites a segment. A frame has its last value only, and never ends between a segment and
    // the write that follows it.
    int segment_index = -1;
    bool follows_segment = false;
    for (std::size_t bytes = 0; update != updates.end() && (bytes < kAppendFrameBytes || follows_segment);
         ++update) {
      follows_segment = update->value && update->key.starts_with(kChangeKeyPrefix);
      if (follows_segment) {
        if (segment_index >= 0 && append.updates(segment_index).key() == update->key) {
          bytes -= append.updates(segment_index).value().size();
          append.mutable_updates()->DeleteSubrange(segment_index, 1);
        }
        segment_index = append.updates_size();
      }
      bytes += add_update(*append.mutable_updates(), update->key, update->value ? &*update->value : nullptr,
                          update->index);
      previous_index = update->index;
    }
    frames.push_back(frame.SerializeAsString());
  }
  return frames;
}

}  // namespace pomona
