// Decides which routers `router restart --all` restarts side by side.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cli/common/link_selection.h"

namespace pomona {

class RestartSchedule {
 public:
  // Two of the routers of `statuses` conflict if they share a link, a tunnel or the copies of a request log.
  RestartSchedule(const std::map<std::string, StatusView>& statuses, const LinksByRouter& links);

  // Returns a waiting router that conflicts with none of those that are restarting, and counts it among them.
  std::optional<std::string> start_next_router();
  void finish_router(const std::string& router);

 private:
  void add_conflicts(const std::vector<std::size_t>& group);

  std::vector<std::string> names_;  // Sorted.
  std::vector<std::vector<bool>> conflicts_;
  std::vector<std::size_t>
      waiting_;  // The routers with the most conflicts go first, since they need the most turns.
  std::set<std::size_t> restarting_;
};

}  // namespace pomona
