// The record of a refused reload, in the router's data directory. It keeps a restart from applying the
// refused file, and from failing on it.
#pragma once

#include "formats/config/router_config.h"

namespace pomona {

inline constexpr std::string_view kRefusedReloadFileName = "refused-reload.toml";

struct FileRefusal {
  std::string cause;
  std::optional<RouterConfig> refused;  // The last valid file that the router refused.
};

struct RefusedReload {
  FileRefusal refusal;
  RouterConfig accepted;  // What the router ran at that time.
  bool is_spare = false;  // It was written before the reload, so it does not know the file.

  [[nodiscard]] bool refuses_settings(const RouterSettings& settings) const;
};

// Writes the record to `data_directory`, or deletes it if `refusal` is nullopt. It also writes the spare
// record, and syncs nothing.
tl::expected<void, std::string> store_refused_reload(const std::filesystem::path& data_directory,
                                                     const RouterConfig& accepted,
                                                     const std::optional<FileRefusal>& refusal);
tl::expected<void, std::string> sync_refused_reload(const std::filesystem::path& data_directory);

// The spare record refuses every change of the settings. A rename activates it, which needs no disk space.
tl::expected<void, std::string> store_spare_record(const std::filesystem::path& data_directory,
                                                   const RouterConfig& accepted);
tl::expected<void, std::string> activate_spare_record(const std::filesystem::path& data_directory);

// Reads the record in the data directory that `config_file` names. The other lines of `config_file` may be
// invalid. Returns nullopt if there is no readable record.
std::optional<RefusedReload> find_refused_reload(const std::filesystem::path& config_file);

}  // namespace pomona
