#include "formats/api/inventory.h"

#include <set>

#include "formats/api/codec.h"
#include "formats/files/files.h"

namespace pomona {
namespace codec {

void visit_fields(auto& fields, Is<InventoryRouter> auto& router) {
  fields.add("name", router.name);
  fields.add("api", router.api);
  fields.add_optional("pid", router.pid);
  fields.add_optional("data_dir", router.data_dir);
}

void visit_fields(auto& fields, Is<Inventory> auto& inventory) {
  fields.add_optional("token", inventory.token);
  fields.add_optional("read_only_token", inventory.read_only_token);
  fields.add_optional("ca_file", inventory.ca_file);
  fields.add("routers", inventory.routers);
}

}  // namespace codec

namespace {

Decoded<Inventory> check_router_names(Inventory inventory) {
  std::set<std::string_view> names;
  for (const InventoryRouter& router : inventory.routers) {
    if (!is_valid_name(router.name)) {
      return tl::unexpected(
          fmt::format("the router name \"{:.80}\" does not match {}", router.name, kNamePattern));
    }
    if (!names.insert(router.name).second) {
      return tl::unexpected(fmt::format("the router \"{:.80}\" appears twice", router.name));
    }
  }
  return inventory;
}

}  // namespace

Decoded<Inventory> read_inventory(const std::filesystem::path& path) {
  const Decoded<std::string> text = read_file(path);
  if (!text) {
    return tl::unexpected(text.error());
  }
  auto inventory = parse_json(*text).and_then(decode_json<Inventory>).and_then(check_router_names);
  if (!inventory) {
    // A syntax error quotes the text that the parser read last, which may be the token.
    const std::string& problem = inventory.error();
    return tl::unexpected(
        fmt::format("{}: {}", path.string(), problem.substr(0, problem.find("; last read"))));
  }
  if (!inventory->ca_file.empty()) {
    inventory->ca_file = path.parent_path() / inventory->ca_file;
  }
  return inventory;
}

tl::expected<void, std::string> write_inventory(const std::filesystem::path& path,
                                                const Inventory& inventory) {
  return write_file(path, format_json(encode_json(inventory), /*indent=*/1) + '\n', FileAccess::kOwnerOnly);
}

}  // namespace pomona
