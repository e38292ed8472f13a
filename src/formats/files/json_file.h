// State files that only this program writes, in the JSON form that nlohmann/json derives from a type.
#pragma once

#include <nlohmann/json.hpp>

#include "formats/files/files.h"

namespace pomona {

template <typename Value>
tl::expected<Value, std::string> read_json_file(const std::filesystem::path& path) {
  return parse_file(path, [](const std::string& text) -> tl::expected<Value, std::string> {
    try {
      return nlohmann::json::parse(text).get<Value>();
    } catch (const nlohmann::json::exception& error) {
      return tl::unexpected<std::string>(error.what());
    }
  });
}

template <typename Value>
tl::expected<void, std::string> write_json_file(const std::filesystem::path& path, const Value& value) {
  return write_file(path, nlohmann::json(value).dump(1) + '\n');
}

}  // namespace pomona
