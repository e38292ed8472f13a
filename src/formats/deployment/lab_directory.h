// The layout of a lab's directory (docs/lab.md).
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "formats/files/file_descriptor.h"

namespace pomona {

struct RouterFiles {
  std::filesystem::path directory;
  std::filesystem::path config = directory / "pomonad.toml";
  std::filesystem::path log = directory / "pomonad.log";
  std::filesystem::path process_lock = directory / "process.lock";
  std::filesystem::path data = directory / "data";
  std::filesystem::path snapshot = directory / "snapshot";
};

class LabDirectory {
 public:
  explicit LabDirectory(const std::filesystem::path& root);

  [[nodiscard]] const std::filesystem::path& get_root() const { return root_; }
  [[nodiscard]] std::filesystem::path get_inventory_file() const { return root_ / "inventory.json"; }
  [[nodiscard]] std::filesystem::path get_topology_file() const { return root_ / "topology.json"; }
  [[nodiscard]] std::filesystem::path get_plan_file() const { return root_ / "plan.json"; }
  [[nodiscard]] std::filesystem::path get_settings_file() const { return root_ / "lab.json"; }
  [[nodiscard]] std::filesystem::path get_cuts_file() const { return root_ / "cuts.jsonl"; }
  [[nodiscard]] std::filesystem::path get_secrets_directory() const { return root_ / "secrets"; }
  [[nodiscard]] std::filesystem::path get_forwarding_directory() const { return root_ / "forwarding"; }
  [[nodiscard]] RouterFiles get_router_files(const std::string& router) const {
    return {root_ / "routers" / router};
  }

  // Returns every router that has a directory, including those that the topology no longer has.
  [[nodiscard]] std::vector<std::string> list_router_directories() const;

  // Both wait for an exclusive lock, which lasts as long as the result. The first keeps commands that change
  // the topology or the cuts apart. The second guards one read, change and write of a file.
  [[nodiscard]] FileDescriptor lock_commands() const;
  [[nodiscard]] FileDescriptor lock_files() const;

 private:
  std::filesystem::path root_;
};

}  // namespace pomona
