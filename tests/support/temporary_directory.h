#pragma once

#include <cstdlib>
#include <filesystem>

#include "core/model/invariant.h"

namespace pomona {

// A new empty directory, removed with its content at the end of the scope.
class TemporaryDirectory {
 public:
  TemporaryDirectory() {
    std::string path = std::filesystem::temp_directory_path() / "pomona-test-XXXXXX";
    POMONA_CHECK(mkdtemp(path.data()) != nullptr, "cannot create {}", path);
    path_ = path;
  }
  ~TemporaryDirectory() { remove_all(path_); }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }

 private:
  std::filesystem::path path_;
};

}  // namespace pomona
