#include "formats/config/refused_reload.h"

#include <toml++/toml.h>

#include <sstream>

#include "formats/files/files.h"

namespace pomona {
namespace {

// Returns an empty string if `text` is not TOML, or has no string named `key`.
std::string read_string(std::string_view text, std::string_view key) {
  try {
    return toml::parse(text)[key].value_or("");
  } catch (const toml::parse_error&) {
    return "";
  }
}

std::optional<std::filesystem::path> find_data_directory(const std::filesystem::path& config_file) {
  std::istringstream lines(read_file(config_file).value_or(""));
  for (std::string line; std::getline(lines, line);) {
    if (const std::string directory = read_string(line + '\n', "data_directory"); !directory.empty()) {
      return config_file.parent_path() / directory;
    }
  }
  return std::nullopt;
}

}  // namespace

tl::expected<void, std::string> store_refused_reload(const std::filesystem::path& data_directory,
                                                     const std::optional<RefusedReload>& record) {
  const std::filesystem::path file = data_directory / kRefusedReloadFileName;
  if (!record) {
    std::error_code error;
    if (remove(file, error); error) {
      return tl::unexpected(file.string() + ": " + error.message());
    }
    return {};
  }
  std::ostringstream text;
  text << toml::table{{"cause", record->cause},
                      {"accepted", format_router_config(record->accepted)},
                      {"refused", record->refused ? format_router_config(*record->refused) : ""}}
       << '\n';
  return write_file(file, text.str(), FileAccess::kOwnerOnly);
}

std::optional<RefusedReload> find_refused_reload(const std::filesystem::path& config_file) {
  const auto directory = find_data_directory(config_file);
  const std::string text = directory ? read_file(*directory / kRefusedReloadFileName).value_or("") : "";
  const auto read_config = [&](std::string_view key) {
    auto config = parse_router_config(read_string(text, key), config_file, RelativePaths::kKeep);
    return config ? std::optional(std::move(*config)) : std::nullopt;
  };
  auto accepted = read_config("accepted");
  if (!accepted || accepted->data_directory != directory) {
    return std::nullopt;
  }
  return RefusedReload{read_string(text, "cause"), std::move(*accepted), read_config("refused")};
}

}  // namespace pomona
