#include "core/drains/first_generation_neighbors.h"

#include <algorithm>

namespace pomona {
namespace {

constexpr const char* kFirstGenerationTable = "first_generation_neighbors";
// A start sees all its neighbors by then, and has finished its own writes.
constexpr Duration kNeighborWriteDelay = std::chrono::seconds(1);

}  // namespace

FirstGenerationNeighbors::FirstGenerationNeighbors(Context& context, const RouterSettings& settings,
                                                   const StoredState& stored_state)
    : context_(context), settings_(settings) {
  if (const auto table = stored_state.find(kFirstGenerationTable); table != stored_state.end()) {
    for (const auto& [router, value] : table->second) {
      routers_.insert(router);
    }
  }
}

void FirstGenerationNeighbors::update_neighbors(const std::map<std::string, std::uint64_t>& generations,
                                                const std::function<bool(const std::string&)>& is_retained) {
  bool is_changed = false;
  for (const LinkSettings& link : settings_.links) {
    if (!contains(link.neighbor) && generations.contains(link.neighbor) &&
        generations.at(link.neighbor) == 0) {
      routers_.insert(link.neighbor);
      is_changed = true;
    }
  }
  is_changed |=
      std::erase_if(routers_, [&](const std::string& router) {
        return std::ranges::find(settings_.links, router, &LinkSettings::neighbor) == settings_.links.end() &&
               !is_retained(router);
      }) > 0;
  if (is_changed && write_deadline_ == kNever) {
    write_deadline_ = context_.now.monotonic + kNeighborWriteDelay;
  }
  if (write_deadline_ <= context_.now.monotonic) {
    write_deadline_ = kNever;
    std::vector<StorageMutation> mutations{{.table = kFirstGenerationTable}};
    for (const std::string& router : routers_) {
      mutations.push_back({kFirstGenerationTable, router, ""});
    }
    context_.write_storage(std::move(mutations));
  }
}

}  // namespace pomona
