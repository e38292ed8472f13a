#include "frame_corruption.h"

#include <google/protobuf/descriptor.pb.h>
#include <google/protobuf/dynamic_message.h>
#include <google/protobuf/reflection.h>

#include <cstring>
#include <map>
#include <random>

#include "core/model/invariant.h"
#include "formats/files/files.h"
#include "message_editor.h"

namespace pomona {
namespace {

using google::protobuf::Descriptor;
using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

struct FrameEdit {
  std::uint8_t type_selector = 0;
  std::uint8_t occurrence_selector = 0;
  std::uint8_t repeat_selector = 0;  // One edit in four also applies to the following occurrences.
  FieldEdit field_edit;
};

// The product's messages are generated without reflection, so these come from their descriptors.
class WireSchema {
 public:
  WireSchema() {
    google::protobuf::FileDescriptorSet files;
    POMONA_CHECK(files.ParseFromString(read_file(POMONA_WIRE_DESCRIPTORS).value()), "{} does not decode",
                 POMONA_WIRE_DESCRIPTORS);
    for (const google::protobuf::FileDescriptorProto& file : files.file()) {
      pool_.BuildFile(file);
    }
  }

  [[nodiscard]] const Descriptor* get_type(const std::string& name) const {
    const Descriptor* type = pool_.FindMessageTypeByName("pomona.wire." + name);
    POMONA_CHECK(type != nullptr, "the schemas have no message {}", name);
    return type;
  }

  // Returns the type of the message that a `bytes` field holds, or nullptr. `parent` is the field that holds
  // the message of `field`.
  [[nodiscard]] const Descriptor* find_embedded_type(const FieldDescriptor* parent,
                                                     const FieldDescriptor* field) const {
    if (field->name() == "bodies") {
      return get_type(parent->name() == "topology" ? "TopologyRecord" : "BandwidthRecord");
    }
    if (field->name() == "payload") {
      return get_type("DatagramPayload");
    }
    return field->name() == "value" ? get_type("SavedTunnel") : nullptr;
  }

  std::unique_ptr<Message> create_message(const Descriptor* type) {
    return std::unique_ptr<Message>(factory_.GetPrototype(type)->New());
  }

 private:
  google::protobuf::DescriptorPool pool_;
  google::protobuf::DynamicMessageFactory factory_;
};

// Passes every message inside a frame to a visitor, innermost first. The visitor may change it.
class FrameWalker {
 public:
  using Visitor = std::function<void(Message&)>;

  FrameWalker(WireSchema& schema, Visitor visitor) : schema_(schema), visitor_(std::move(visitor)) {}

  std::string walk_bytes(const Descriptor* type, const std::string& bytes) {
    const std::unique_ptr<Message> message = schema_.create_message(type);
    // An edit neither causes nor hides a wrong size, for which the simulator blames the sending router.
    if (!is_valid_frame_size(bytes.size()) || !message->ParseFromString(bytes)) {
      return bytes;
    }
    walk_message(nullptr, *message);
    return is_valid_frame_size(message->ByteSizeLong()) ? message->SerializeAsString() : bytes;
  }

 private:
  static bool is_valid_frame_size(std::size_t size) { return size > 0 && size <= kMaxFrameBytes; }

  void walk_message(const FieldDescriptor* parent, Message& message) {
    std::vector<const FieldDescriptor*> fields;
    message.GetReflection()->ListFields(message, &fields);
    for (const FieldDescriptor* field : fields) {
      if (field->message_type() != nullptr) {
        walk_message_field(message, field);
      } else if (const Descriptor* type = schema_.find_embedded_type(parent, field)) {
        walk_bytes_field(message, field, type);
      }
    }
    visitor_(message);
  }

  void walk_message_field(Message& message, const FieldDescriptor* field) {
    const auto& reflection = *message.GetReflection();
    if (!field->is_repeated()) {
      walk_message(field, *reflection.MutableMessage(&message, field));
      return;
    }
    for (int index = 0; index < reflection.FieldSize(message, field); ++index) {
      walk_message(field, *reflection.MutableRepeatedMessage(&message, field, index));
    }
  }

  void walk_bytes_field(Message& message, const FieldDescriptor* field, const Descriptor* type) {
    const auto& reflection = *message.GetReflection();
    if (field->name() == "bodies") {
      walk_bodies(message, field, type);
      return;
    }
    if (!field->is_repeated()) {
      reflection.SetString(&message, field, walk_bytes(type, reflection.GetString(message, field)));
      return;
    }
    const auto list = reflection.GetMutableRepeatedFieldRef<std::string>(&message, field);
    for (int index = 0; index < list.size(); ++index) {
      list.Set(index, walk_bytes(type, list.Get(index)));
    }
  }

  void walk_bodies(Message& batch, const FieldDescriptor* field, const Descriptor* type) {
    const auto& reflection = *batch.GetReflection();
    const auto sizes = reflection.GetMutableRepeatedFieldRef<std::uint32_t>(
        &batch, batch.GetDescriptor()->FindFieldByName("body_sizes"));
    std::string remaining_bodies = reflection.GetString(batch, field);
    std::string walked_bodies;
    for (int index = 0; index < sizes.size(); ++index) {
      const std::string body = walk_bytes(type, remaining_bodies.substr(0, sizes.Get(index)));
      remaining_bodies.erase(0, sizes.Get(index));
      sizes.Set(index, static_cast<std::uint32_t>(body.size()));
      walked_bodies += body;
    }
    reflection.SetString(&batch, field, walked_bodies);
  }

  WireSchema& schema_;
  Visitor visitor_;
};

void run_script(FrameKind kind, const Script& script, WireSchema& schema, FrameWalker::Visitor visitor) {
  FrameWalker walker(schema, std::move(visitor));
  const auto walk_frames = [&](const std::string& router, Output& output) {
    if (kind == FrameKind::kLink) {
      for (LinkFrame& frame : output.link_frames) {
        frame.bytes = walker.walk_bytes(schema.get_type("Frame"), frame.bytes);
      }
      for (LinkFrame& datagram : output.link_datagrams) {
        const std::string bytes = walker.walk_bytes(schema.get_type("Frame"), datagram.bytes);
        datagram.bytes = bytes.size() <= kMaxLinkDatagramBytes ? bytes : datagram.bytes;
      }
      return;
    }
    for (SessionFrame& frame : output.session_frames) {
      const Descriptor* type = schema.get_type(frame.session.owner == router ? "OwnerFrame" : "ReplicaFrame");
      frame.bytes = walker.walk_bytes(type, frame.bytes);
    }
  };
  FuzzNetwork network({.on_output = walk_frames}, script.leaf_count);
  script.run_steps(network);
  network.query_routers();
}

// A stored input would stop reaching this case with the next change of the wire schema.
void check_oversized_edit_is_dropped(WireSchema& schema) {
  constexpr int kUnknownFieldNumber = 1000;
  FrameWalker walker(schema, [](Message& message) {
    message.GetReflection()->MutableUnknownFields(&message)->AddLengthDelimited(
        kUnknownFieldNumber, std::string(kMaxFrameBytes, 'x'));
  });
  const std::string frame = "\xC0\x3E\x01";  // The field kUnknownFieldNumber, with the value 1.
  POMONA_CHECK(walker.walk_bytes(schema.get_type("Frame"), frame) == frame,
               "an edit exceeded kMaxFrameBytes");
}

// What the undisturbed runs send.
class Census {
 public:
  struct TypeCount {
    const Descriptor* type = nullptr;
    std::size_t script_index = 0;  // The first script that sends `type`.
    std::size_t count = 0;         // In that script.
  };

  Census(FrameKind kind, const std::vector<Script>& scripts, WireSchema& schema) {
    check_oversized_edit_is_dropped(schema);
    for (const Script& script : scripts) {
      identifiers_.emplace_back();
      run_script(kind, script, schema, [this](const Message& message) { add_message(message); });
    }
    std::string missing_names;
    for (const auto& [type, script_index, count] : types_) {
      for (int index = 0; index < type->field_count(); ++index) {
        const Descriptor* nested_type = type->field(index)->message_type();
        if (nested_type != nullptr && std::ranges::count(types_, nested_type, &TypeCount::type) == 0) {
          missing_names += " " + nested_type->name();
        }
      }
    }
    POMONA_CHECK(missing_names.empty(), "the script sends no message of these types:{}", missing_names);
  }

  [[nodiscard]] const TypeCount& select_type(std::size_t selector) const {
    return types_[selector % types_.size()];
  }
  [[nodiscard]] std::span<const std::uint64_t> get_identifiers(std::size_t script_index) const {
    return identifiers_[script_index];
  }

 private:
  void add_message(const Message& message) {
    const Descriptor* type = message.GetDescriptor();
    const auto entry = std::ranges::find(types_, type, &TypeCount::type);
    const std::size_t script_index = identifiers_.size() - 1;
    if (entry == types_.end()) {
      types_.emplace_back(type, script_index, 1);
    } else if (entry->script_index == script_index) {
      ++entry->count;
    }
    for (int index = 0; index < type->field_count(); ++index) {
      add_identifiers(message, type->field(index));
    }
  }

  // Digests and content hashes would outnumber the identifiers.
  void add_identifiers(const Message& message, const FieldDescriptor* field) {
    if (field->type() != FieldDescriptor::TYPE_FIXED64 || field->name() == "content_hashes" ||
        message.GetDescriptor()->name() == "Digests") {
      return;
    }
    const auto& reflection = *message.GetReflection();
    for (int index = 0; index < (field->is_repeated() ? reflection.FieldSize(message, field) : 1); ++index) {
      const std::uint64_t identifier = field->is_repeated()
                                           ? reflection.GetRepeatedUInt64(message, field, index)
                                           : reflection.GetUInt64(message, field);
      if (std::ranges::count(identifiers_.back(), identifier) == 0) {
        identifiers_.back().push_back(identifier);
      }
    }
  }

  std::vector<TypeCount> types_;
  std::vector<std::vector<std::uint64_t>> identifiers_;  // By script.
};

using Occurrence = std::pair<const Descriptor*, std::size_t>;

std::multimap<Occurrence, FieldEdit> decode_edits(std::string_view input, const Census& census,
                                                  std::size_t script_index) {
  std::multimap<Occurrence, FieldEdit> edits;
  for (; input.size() >= sizeof(FrameEdit); input.remove_prefix(sizeof(FrameEdit))) {
    FrameEdit edit;
    std::memcpy(&edit, input.data(), sizeof(edit));
    const auto& [type, type_script_index, count] = census.select_type(edit.type_selector);
    if (type_script_index != script_index) {
      continue;
    }
    const std::size_t first_index = edit.occurrence_selector * count / (UINT8_MAX + 1);
    const std::size_t repeat_count = edit.repeat_selector % 4 == 3 ? edit.repeat_selector / 4 : 0;
    for (std::size_t index = first_index; index <= first_index + repeat_count; ++index) {
      edits.emplace(Occurrence{type, index}, edit.field_edit);
    }
  }
  return edits;
}

}  // namespace

void run_with_corrupt_frames(FrameKind kind, const std::vector<Script>& scripts, std::string_view input) {
  // An edit may put invalid UTF-8 into a string, which the library would log each time.
  const google::protobuf::LogSilencer silencer;
  static WireSchema schema;
  static const Census census(kind, scripts, schema);

  for (std::size_t script_index = 0; script_index < scripts.size(); ++script_index) {
    const auto edits = decode_edits(input, census, script_index);
    if (edits.empty()) {
      continue;
    }
    std::map<const Descriptor*, std::size_t> counts;
    run_script(kind, scripts[script_index], schema, [&](Message& message) {
      const auto [first, last] =
          edits.equal_range({message.GetDescriptor(), counts[message.GetDescriptor()]++});
      for (const auto& [occurrence, edit] : std::ranges::subrange(first, last)) {
        edit_message(message, edit, census.get_identifiers(script_index));
      }
    });
  }
}

}  // namespace pomona

extern "C" std::size_t LLVMFuzzerMutate(std::uint8_t* data, std::size_t size, std::size_t max_size);

// A run takes tens of milliseconds, so it should try several new edits, where libFuzzer would change a byte
// or two. Far more edits would keep the network from ever reaching the later steps of its script.
extern "C" std::size_t LLVMFuzzerCustomMutator(std::uint8_t* data, std::size_t size, std::size_t max_size,
                                               unsigned seed) {
  constexpr std::size_t kEditBytes = sizeof(pomona::FrameEdit);
  constexpr std::size_t kMaxEditCount = 32;
  constexpr std::size_t kMaxNewEditCount = 12;
  max_size = std::min(max_size, kMaxEditCount * kEditBytes);
  size = std::min(size, max_size) / kEditBytes * kEditBytes;
  std::minstd_rand random(seed);
  if (size > 0 && random() % 4 == 0) {
    return LLVMFuzzerMutate(data, size, size);
  }
  const std::size_t new_bytes = std::min(max_size, (1 + random() % kMaxNewEditCount) * kEditBytes);
  const std::size_t kept_bytes = std::min(size, max_size - new_bytes);
  std::memmove(data, data + size - kept_bytes, kept_bytes);
  std::generate_n(data + kept_bytes, new_bytes, [&] { return static_cast<std::uint8_t>(random()); });
  return kept_bytes + new_bytes;
}
