// The routers whose topology records a census cannot confirm.
#pragma once

#include <string>
#include <vector>

namespace pomona {

struct UnreadRouters {
  // Those with a configured link to a router that is reachable, or that has answered as an only replica.
  std::vector<std::string> adjacent;
  // `adjacent`, and the unreachable routers to which the last known records of those lead.
  std::vector<std::string> all;
  std::size_t missing_record_count = 0;  // The members of `all` whose neighbors are unknown.
};

}  // namespace pomona
