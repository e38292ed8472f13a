#include "testbed/lab/topology_agreement.h"

namespace pomona {

std::optional<std::string> find_disagreeing_router(const StatusView& status,
                                                   std::span<const StatusView* const> others,
                                                   std::size_t router_count) {
  for (const StatusView* other : others) {
    if (status.reachable_router_count + other->reachable_router_count > router_count &&
        status.topology_digest != other->topology_digest) {
      return other->name;
    }
  }
  return std::nullopt;
}

}  // namespace pomona
