#include "cli/tunnel/older_head_ends.h"

#include <absl/strings/match.h>

namespace pomona {
namespace {

bool is_refused_for_restore_option(const RouterRequest& request) {
  return !request.reply && request.reply.error().code == ErrorCode::kInvalidRequest &&
         std::holds_alternative<PutTunnel>(request.command) &&
         (absl::StrContains(request.reply.error().message, R"(unknown field "requires_free_path")") ||
          absl::StrContains(request.reply.error().message, R"(unknown field "hold_down_standby")"));
}

// Sets the reply of each of `requests` to that of a head-end which knows the options.
void predict_replies(ReportedNetwork network, std::span<RouterRequest* const> requests) {
  std::set<TunnelName> names;
  for (const RouterRequest* request : requests) {
    names.insert({request->head_end, std::get<PutTunnel>(request->command).name});
  }
  // The model would bring the other tunnels up first, whereas the restore holds them down.
  std::erase_if(network.tunnels, [&](const TunnelView& tunnel) {
    return tunnel.path.empty() && !names.contains({tunnel.head_end, tunnel.name});
  });
  RequestModel(network, {.new_tunnels = {names.begin(), names.end()}}).answer_requests(requests);
}

}  // namespace

std::vector<RouterRequest*> downgrade_refused_restores(ChangeTarget& target,
                                                       std::span<RouterRequest* const> requests) {
  std::vector<RouterRequest*> repeated;
  std::vector<RouterRequest*> free_path_writes;
  for (RouterRequest* request : requests) {
    if (!is_refused_for_restore_option(*request)) {
      continue;
    }
    auto& restore = std::get<PutTunnel>(request->command).restore;
    if (restore && restore->requires_free_path) {
      free_path_writes.push_back(request);
    } else if (!restore || !std::exchange(restore->hold_down_standby, std::nullopt) ||
               restore->moves_unchanged) {
      repeated.push_back(request);
    }
  }
  if (!free_path_writes.empty()) {
    predict_replies(target.read_network(), free_path_writes);
  }
  for (RouterRequest* request : free_path_writes) {
    if (request->reply) {
      const TunnelView& tunnel = std::get<TunnelResult>(*request->reply).tunnel;
      RestoreOptions& restore = std::get<PutTunnel>(request->command).restore.value();
      restore.requires_free_path.reset();
      restore.path = tunnel.path;
      repeated.push_back(request);
    }
  }
  return repeated;
}

}  // namespace pomona
