// A temporary data directory, and helpers that the storage tests share.
#pragma once

#include <gmock/gmock.h>
#include <sys/resource.h>

#include <csignal>
#include <cstdlib>

#include "core/model/invariant.h"
#include "daemon/storage/store.h"

namespace pomona {

// Makes every write past `max_bytes` of a file fail, as on a full disk.
class FileSizeLimit {
 public:
  explicit FileSizeLimit(rlim_t max_bytes) {
    std::signal(SIGXFSZ, SIG_IGN);
    getrlimit(RLIMIT_FSIZE, &original_limit_);
    const rlimit limit{max_bytes, original_limit_.rlim_max};
    setrlimit(RLIMIT_FSIZE, &limit);
  }
  ~FileSizeLimit() { setrlimit(RLIMIT_FSIZE, &original_limit_); }

 private:
  rlimit original_limit_{};
};

class StorageFixture : public testing::Test {
 protected:
  StorageFixture() {
    std::string path = testing::TempDir() + "pomona-storage-XXXXXX";
    POMONA_CHECK(mkdtemp(path.data()) != nullptr, "cannot create {}", path);
    root_directory = path;
    data_directory = root_directory / "routers" / "data";
    database_path = data_directory / kDatabaseFileName;
  }
  ~StorageFixture() override { std::filesystem::remove_all(root_directory); }

  static Store open_store(const std::filesystem::path& directory) {
    auto store = Store::open(directory);
    POMONA_CHECK(store.has_value(), "{}", store.error());
    return std::move(*store);
  }

  static tl::expected<StoredState, std::string> load_directory(const std::filesystem::path& directory) {
    auto store = Store::open(directory);
    return store ? store->load_state() : tl::unexpected(store.error());
  }

  static tl::expected<void, std::string> commit_mutations(Store& store,
                                                          std::vector<StorageMutation> mutations) {
    const StorageWrite write{.mutations = std::move(mutations)};
    return store.commit_writes({&write, 1});
  }

  // Moves the database to another directory, and leaves a symbolic link at `database_path`. Returns the
  // target.
  std::filesystem::path replace_database_by_link() {
    std::filesystem::path target = root_directory / "other-disk" / kDatabaseFileName;
    create_directory(target.parent_path());
    rename(database_path, target);
    create_symlink("../../other-disk/state.db", database_path);
    return target;
  }

  std::filesystem::path root_directory;
  std::filesystem::path data_directory;
  std::filesystem::path database_path;
};

}  // namespace pomona
