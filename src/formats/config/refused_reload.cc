#include "formats/config/refused_reload.h"

#include <fcntl.h>

#include <sstream>

#include "formats/config/toml_document.h"
#include "formats/files/file_descriptor.h"
#include "formats/files/files.h"

namespace pomona {
namespace {

constexpr std::string_view kSpareRecordFileName = "refused-reload.spare";
constexpr std::string_view kAnyFile = "*";  // The value of `refused` in the spare record.

// Returns an empty string if `text` is not TOML, or has no string named `key`.
std::string read_string(std::string_view text, std::string_view key) {
  const auto table = parse_toml(text);
  return table ? (*table)[key].value_or("") : "";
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

tl::expected<void, std::string> convert_file_error(const std::filesystem::path& file, std::error_code error) {
  if (error) {
    return tl::unexpected(file.string() + ": " + error.message());
  }
  return {};
}

tl::expected<void, std::string> remove_record(const std::filesystem::path& file) {
  std::error_code error;
  remove(file, error);
  return convert_file_error(file, error);
}

std::string format_record(std::string_view cause, const RouterConfig& accepted, std::string_view refused) {
  std::ostringstream text;
  text << toml::table{{"cause", cause}, {"accepted", format_router_config(accepted)}, {"refused", refused}}
       << '\n';
  return text.str();
}

// Reuses the blocks of `file`, so that it also works on a full disk. A new file has room for growth.
tl::expected<void, std::string> overwrite_record(const std::filesystem::path& file, std::string text) {
  std::error_code error;
  const std::uintmax_t size = file_size(file, error);
  text.resize(!error && size >= text.size() ? size : 2 * text.size(), '\n');
  const FileDescriptor descriptor(open(file.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
  errno = descriptor.is_open() ? ENOSPC : errno;  // A short write sets no cause.
  if (!descriptor.is_open() || write(descriptor.get(), text.data(), text.size()) != std::ssize(text)) {
    error.assign(errno, std::generic_category());
    std::ignore = remove_record(file);
    return convert_file_error(file, error);
  }
  return {};
}

}  // namespace

bool RefusedReload::refuses_settings(const RouterSettings& settings) const {
  // A record of release 0.2.1 has an empty list of replicas where the file had none.
  const auto matches = [&](RouterSettings recorded) {
    recorded.is_replica_list_missing |= settings.is_replica_list_missing && recorded.replicas.empty();
    return recorded == settings;
  };
  return is_spare ? !matches(accepted.settings) : refusal.refused && matches(refusal.refused->settings);
}

tl::expected<void, std::string> store_refused_reload(const std::filesystem::path& data_directory,
                                                     const RouterConfig& accepted,
                                                     const std::optional<FileRefusal>& refusal) {
  const std::filesystem::path file = data_directory / kRefusedReloadFileName;
  tl::expected<void, std::string> result;
  if (refusal) {
    std::ignore = activate_spare_record(data_directory);
    result = write_file(file,
                        format_record(refusal->cause, accepted,
                                      refusal->refused ? format_router_config(*refusal->refused) : ""),
                        FileAccess::kOwnerOnly, FileDurability::kCached);
  } else {
    // Without a spare, the record is the activated one, whose blocks a full disk would not give again.
    if (std::error_code ignored; !exists(data_directory / kSpareRecordFileName, ignored)) {
      rename(file, data_directory / kSpareRecordFileName, ignored);
    }
    result = remove_record(file);
  }
  return result.and_then([&] { return store_spare_record(data_directory, accepted); });
}

tl::expected<void, std::string> sync_refused_reload(const std::filesystem::path& data_directory) {
  for (const std::string_view name : {kRefusedReloadFileName, kSpareRecordFileName}) {
    const std::filesystem::path file = data_directory / name;
    std::error_code error;
    if (auto result = exists(file, error) ? sync_file(file) : convert_file_error(file, error); !result) {
      return result;
    }
  }
  return sync_file(data_directory);
}

tl::expected<void, std::string> store_spare_record(const std::filesystem::path& data_directory,
                                                   const RouterConfig& accepted) {
  return overwrite_record(
      data_directory / kSpareRecordFileName,
      format_record("the router did not accept the last reload before it stopped; reload it again", accepted,
                    kAnyFile));
}

tl::expected<void, std::string> activate_spare_record(const std::filesystem::path& data_directory) {
  std::error_code error;
  rename(data_directory / kSpareRecordFileName, data_directory / kRefusedReloadFileName, error);
  return convert_file_error(data_directory / kSpareRecordFileName, error);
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
  return RefusedReload{.refusal = {read_string(text, "cause"), read_config("refused")},
                       .accepted = std::move(*accepted),
                       .is_spare = read_string(text, "refused") == kAnyFile};
}

}  // namespace pomona
