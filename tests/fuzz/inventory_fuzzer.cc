// inventory.json. It is read from a file, so this also covers the decompression that all readers share.
#include "formats/api/inventory.h"
#include "formats/files/files.h"
#include "fuzz_input.h"
#include "tests/support/temporary_directory.h"

namespace pomona {

void run_input(std::string_view input) {
  static const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "inventory.json";
  POMONA_CHECK(write_file(path, input).has_value(), "cannot write {}", path.string());
  if (const Decoded<Inventory> inventory = read_inventory(path)) {
    POMONA_CHECK(write_inventory(path, *inventory).has_value(), "cannot write {}", path.string());
    const Decoded<Inventory> reread_inventory = read_inventory(path);
    POMONA_CHECK(reread_inventory.has_value(), "the written inventory is refused: {}",
                 reread_inventory.error());
    POMONA_CHECK(reread_inventory->token == inventory->token, "the written inventory has another token");
  }
}

}  // namespace pomona
