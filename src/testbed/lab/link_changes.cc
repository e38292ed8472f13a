#include "testbed/lab/link_changes.h"

#include "testbed/lab/lab_error.h"

namespace pomona {

void merge_link_changes(LinkChanges& changes, const LinkChanges& later) {
  for (const auto& [link, state] : later.states) {
    changes.states[link] = state;
  }
  for (const auto& [link, load_mbps] : later.loads_mbps) {
    changes.loads_mbps[link] = load_mbps;
  }
}

void save_link_changes(const LabDirectory& directory, const std::string& router, const LinkChanges& changes) {
  if (changes.states.empty() && changes.loads_mbps.empty()) {
    return;
  }
  const std::filesystem::path file = directory.get_router_files(router).config;
  const FileDescriptor lock = directory.lock_files();
  RouterConfig config = get_or_throw(read_router_config(file));
  for (auto& [name, link] : config.links) {
    if (changes.states.contains(name)) {
      link.emulated_state = changes.states.at(name);
    }
    if (changes.loads_mbps.contains(name)) {
      link.load_mbps = changes.loads_mbps.at(name);
    }
  }
  write_lab_config(config, file);
}

}  // namespace pomona
