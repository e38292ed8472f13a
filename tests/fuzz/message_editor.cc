#include "message_editor.h"

#include <google/protobuf/reflection.h>

#include <array>

#include "core/model/invariant.h"

namespace pomona {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

constexpr auto kBoundaries = std::to_array<std::uint64_t>(
    {0, 255, 256, 1000, 1'000'000'000, 1'000'000'001, INT32_MAX, UINT32_MAX, INT64_MAX, UINT64_MAX});
constexpr auto kNames = std::to_array<std::string_view>({"", "a", "b", "c", "d", "e", "ab", "bd", "ac", "cd",
                                                         "north", "south", "large", "small", "tunnel/small",
                                                         "tunnel/", "drain/link/ab", "drain/x", "\xFF"});

// The operation selector has two digits: what happens to a list, and what happens to a value.
enum class ListOperation : std::uint8_t { kEditElement, kAppendEdited, kAppendCopies, kRemove, kCount };

ListOperation get_list_operation(const FieldEdit& edit) {
  return static_cast<ListOperation>(edit.operation_selector % std::uint8_t(ListOperation::kCount));
}

unsigned get_value_operation(const FieldEdit& edit) {
  return edit.operation_selector / std::uint8_t(ListOperation::kCount);
}

// Truncates `bytes`, changes one byte, or replaces the whole by a name.
void edit_bytes(std::string& bytes, const FieldEdit& edit) {
  const unsigned operation = get_value_operation(edit) % 4;
  if (bytes.empty() || operation >= 2) {
    bytes = kNames[edit.operand % kNames.size()];
  } else if (operation == 0) {
    bytes.resize(edit.element_selector % bytes.size());
  } else {
    bytes[edit.element_selector % bytes.size()] = static_cast<char>(edit.operand);
  }
}

class FieldEditor {
 public:
  FieldEditor(Message& message, const FieldEdit& edit, std::span<const std::uint64_t> identifiers)
      : message_(message),
        reflection_(*message.GetReflection()),
        field_(message.GetDescriptor()->field(edit.field_selector % message.GetDescriptor()->field_count())),
        edit_(edit),
        identifiers_(identifiers) {}

  void apply_edit() {
    if (get_list_operation(edit_) == ListOperation::kRemove) {
      remove_value();
      return;
    }
    using google::protobuf::Reflection;
    switch (field_->cpp_type()) {
      case FieldDescriptor::CPPTYPE_BOOL:
        return edit_scalar(&Reflection::GetBool, &Reflection::SetBool);
      case FieldDescriptor::CPPTYPE_UINT32:
        return edit_scalar(&Reflection::GetUInt32, &Reflection::SetUInt32);
      case FieldDescriptor::CPPTYPE_INT64:
        return edit_scalar(&Reflection::GetInt64, &Reflection::SetInt64);
      case FieldDescriptor::CPPTYPE_UINT64:
        return edit_scalar(&Reflection::GetUInt64, &Reflection::SetUInt64);
      case FieldDescriptor::CPPTYPE_ENUM:
        return edit_scalar(&Reflection::GetEnumValue, &Reflection::SetEnumValue);
      case FieldDescriptor::CPPTYPE_STRING:
        return edit_scalar(&Reflection::GetString, &Reflection::SetString);
      case FieldDescriptor::CPPTYPE_MESSAGE:
        return add_message();
      default:
        POMONA_CHECK(false, "the editor lacks the type {} of {}", field_->cpp_type_name(),
                     field_->full_name());
    }
  }

 private:
  [[nodiscard]] int get_element_count() const { return reflection_.FieldSize(message_, field_); }
  [[nodiscard]] int get_element_index() const { return edit_.element_selector % get_element_count(); }

  void remove_value() {
    if (field_->is_repeated() && get_element_count() > 0) {
      reflection_.SwapElements(&message_, field_, get_element_index(), get_element_count() - 1);
      reflection_.RemoveLast(&message_, field_);
    } else {
      reflection_.ClearField(&message_, field_);
    }
  }

  // The fields inside a nested message are the target of other edits.
  void add_message() {
    if (!field_->is_repeated()) {
      reflection_.MutableMessage(&message_, field_);
    } else if (get_element_count() == 0) {
      reflection_.AddMessage(&message_, field_);
    } else {
      const Message& original = reflection_.GetRepeatedMessage(message_, field_, get_element_index());
      reflection_.AddMessage(&message_, field_)->CopyFrom(original);
    }
  }

  void edit_scalar(auto get_value, auto set_value) {
    using Value = decltype((reflection_.*get_value)(message_, field_));
    if (!field_->is_repeated()) {
      (reflection_.*set_value)(&message_, field_, change_value((reflection_.*get_value)(message_, field_)));
      return;
    }
    const auto list = reflection_.GetMutableRepeatedFieldRef<Value>(&message_, field_);
    const Value original = list.empty() ? Value{} : list.Get(get_element_index());
    if (get_list_operation(edit_) == ListOperation::kAppendCopies) {
      for (unsigned count = 0; count <= edit_.operand; ++count) {
        list.Add(original);
      }
    } else if (list.empty() || get_list_operation(edit_) == ListOperation::kAppendEdited) {
      list.Add(change_value(original));
    } else {
      list.Set(get_element_index(), change_value(original));
    }
  }

  template <std::integral Value>
  [[nodiscard]] Value change_value(Value value) const {
    const auto candidates = std::to_array<std::uint64_t>(
        {edit_.operand % 8U, value + static_cast<std::uint64_t>(static_cast<std::int8_t>(edit_.operand)),
         kBoundaries[edit_.operand % kBoundaries.size()],
         value ^ (std::uint64_t{1} << (edit_.operand % 64U))});
    const bool is_identifier = field_->type() == FieldDescriptor::TYPE_FIXED64 && !identifiers_.empty();
    const std::size_t index = get_value_operation(edit_) % (candidates.size() * (is_identifier ? 4 : 1));
    return static_cast<Value>(index < candidates.size() ? candidates[index]
                                                        : identifiers_[edit_.operand % identifiers_.size()]);
  }

  [[nodiscard]] std::string change_value(std::string bytes) const {
    edit_bytes(bytes, edit_);
    return bytes;
  }

  Message& message_;
  const google::protobuf::Reflection& reflection_;
  const FieldDescriptor* field_;
  const FieldEdit& edit_;
  std::span<const std::uint64_t> identifiers_;
};

}  // namespace

void edit_message(Message& message, const FieldEdit& edit, std::span<const std::uint64_t> identifiers) {
  if (message.GetDescriptor()->field_count() > 0) {
    FieldEditor(message, edit, identifiers).apply_edit();
  }
}

}  // namespace pomona
