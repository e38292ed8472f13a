#include "formats/workload/json_fields.h"

#include <cmath>

#include "core/model/identifiers.h"

namespace pomona {

JsonFields::JsonFields(const Json& object) : object_(&object) {
  if (!object.is_object()) {
    add_error(fmt::format("found a JSON {}; expected an object", object.type_name()));
  }
}

bool JsonFields::has_field(std::string_view key) const {
  const auto field = object_->find(key);
  return field != object_->end() && !field->is_null();
}

std::string JsonFields::take_text(std::string_view key, const std::optional<std::string>& fallback) {
  const Json* value = take_field(key, !fallback);
  if (value != nullptr && value->is_string()) {
    return value->get<std::string>();
  }
  if (value != nullptr) {
    add_value_error(key, *value, "a string");
  }
  return fallback.value_or("");
}

std::string JsonFields::take_name(std::string_view key) {
  std::string name = take_text(key);
  if (!is_valid_name(name)) {
    add_value_error(key, name, fmt::format("a name that matches {}", kNamePattern));
  }
  return name;
}

std::vector<std::string> JsonFields::take_text_list(std::string_view key) {
  const Json* value = take_field(key, false);
  if (value == nullptr) {
    return {};
  }
  if (!value->is_array() || !std::all_of(value->begin(), value->end(), std::mem_fn(&Json::is_string))) {
    add_value_error(key, *value, "an array of strings");
    return {};
  }
  return value->get<std::vector<std::string>>();
}

const Json& JsonFields::take_array(std::string_view key) {
  static const Json empty_array = Json::array();
  const Json* value = take_field(key, true);
  if (value != nullptr && !value->is_array()) {
    add_value_error(key, *value, "an array");
  }
  return value != nullptr && value->is_array() ? *value : empty_array;
}

std::int64_t JsonFields::take_integer(std::string_view key, std::int64_t maximum,
                                      std::optional<std::int64_t> fallback) {
  const Json* value = take_field(key, !fallback);
  if (value == nullptr) {
    return fallback.value_or(0);
  }
  const double number = value->is_number() ? value->get<double>() : -1;
  if (number < 0 || number > static_cast<double>(maximum) || number != std::floor(number)) {
    add_value_error(key, *value, fmt::format("an integer from 0 to {}", maximum));
    return 0;
  }
  return static_cast<std::int64_t>(number);
}

std::optional<double> JsonFields::take_optional_number(std::string_view key, double minimum, double maximum) {
  const Json* value = take_field(key, false);
  if (value == nullptr) {
    return std::nullopt;
  }
  if (!value->is_number() || value->get<double>() < minimum || value->get<double>() > maximum) {
    add_value_error(key, *value, fmt::format("a number from {} to {}", minimum, maximum));
    return std::nullopt;
  }
  return value->get<double>();
}

Json JsonFields::take_remaining_fields() {
  Json remaining = Json::object();
  if (std::exchange(is_exhausted_, true) || !object_->is_object()) {
    return remaining;
  }
  for (const auto& [key, value] : object_->items()) {
    if (std::ranges::find(taken_keys_, key) == taken_keys_.end()) {
      remaining[key] = value;
    }
  }
  return remaining;
}

void JsonFields::refuse_remaining_fields() {
  const Json remaining = take_remaining_fields();
  if (!remaining.empty()) {
    add_error(fmt::format("unknown field \"{:.80}\"", remaining.begin().key()));
  }
}

void JsonFields::add_error(std::string message) {
  if (!error_) {
    error_ = std::move(message);
  }
}

const Json* JsonFields::take_field(std::string_view key, bool is_required) {
  taken_keys_.push_back(key);
  if (has_field(key)) {
    return &*object_->find(key);
  }
  if (is_required) {
    add_error(fmt::format("{} is missing", key));
  }
  return nullptr;
}

void JsonFields::add_value_error(std::string_view key, const Json& value, std::string_view expectation) {
  add_error(fmt::format("{} is {:.80}; expected {}", key, format_json(value), expectation));
}

}  // namespace pomona
