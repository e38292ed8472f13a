// The record of a refused reload, in the router's data directory. It keeps a restart from applying the
// refused file, and from failing on it.
#pragma once

#include "formats/config/router_config.h"

namespace pomona {

inline constexpr std::string_view kRefusedReloadFileName = "refused-reload.toml";

struct RefusedReload {
  std::string cause;
  RouterConfig accepted;                // What the router ran at that time.
  std::optional<RouterConfig> refused;  // nullopt if the file was invalid.
};

// Writes `record` to `data_directory`, or deletes the file if it is nullopt.
tl::expected<void, std::string> store_refused_reload(const std::filesystem::path& data_directory,
                                                     const std::optional<RefusedReload>& record);

// Reads the record in the data directory that `config_file` names. The other lines of `config_file` may be
// invalid. Returns nullopt if there is no readable record.
std::optional<RefusedReload> find_refused_reload(const std::filesystem::path& config_file);

}  // namespace pomona
