// inventory.json: where the routers' APIs listen, and the token that they accept.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <vector>

#include "formats/api/json.h"

namespace pomona {

struct InventoryRouter {
  std::string name;
  std::string api;                  // http://HOST:PORT or https://HOST:PORT
  std::optional<std::int64_t> pid;  // Set while a lab on this machine runs the router.
  std::string data_dir;
};

struct Inventory {
  std::string token;
  std::string read_only_token;  // Optional.
  // Optional: the PEM certificates that verify https routers, in place of the system's. read_inventory
  // resolves a relative path against the inventory's directory.
  std::string ca_file;
  std::vector<InventoryRouter> routers;
};

Decoded<Inventory> read_inventory(const std::filesystem::path& path);

// Replaces the file atomically, with mode 0600.
tl::expected<void, std::string> write_inventory(const std::filesystem::path& path,
                                                const Inventory& inventory);

}  // namespace pomona
