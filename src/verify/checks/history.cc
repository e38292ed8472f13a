#include "verify/checks/history.h"

namespace pomona::verify {

std::optional<ClientCall> make_client_call(std::uint64_t number, RouterIndex head_end,
                                           const Command& command) {
  if (const auto* put = std::get_if<PutTunnel>(&command)) {
    return ClientCall{number,
                      head_end,
                      put->name,
                      std::make_shared<const TunnelSpec>(put->spec),
                      nullptr,
                      put->restore && put->restore->hold_down.value_or(false),
                      put->restore && put->restore->hold_down_standby.value_or(false)};
  }
  if (const auto* patch = std::get_if<PatchTunnel>(&command)) {
    return ClientCall{number, head_end, patch->name, nullptr,
                      std::make_shared<const TunnelPatch>(patch->patch)};
  }
  if (const auto* deletion = std::get_if<DeleteTunnel>(&command)) {
    return ClientCall{number, head_end, deletion->name, nullptr, nullptr};
  }
  return std::nullopt;
}

ClientReply make_client_reply(std::uint64_t number, const Reply& reply) {
  if (!reply && reply.error().code == ErrorCode::kTimeout) {
    return {.number = number, .error = ErrorCode::kTimeout, .reason = reply.error().message};
  }
  if (!reply) {
    const std::optional<Reason>& reason = reply.error().reason;
    return {.number = number, .error = reply.error().code, .reason = reason ? reason->message : ""};
  }
  if (const auto* result = std::get_if<TunnelResult>(&*reply)) {
    return {.number = number,
            .is_created = result->is_created,
            .spec = std::make_shared<const TunnelSpec>(result->tunnel.spec)};
  }
  return {.number = number};
}

bool changes_topology(const WorkloadAction& action) {
  return std::holds_alternative<CutAction>(action) || std::holds_alternative<RepairAction>(action) ||
         std::holds_alternative<KillRouterAction>(action) ||
         std::holds_alternative<StartRouterAction>(action) ||
         std::holds_alternative<PauseRouterAction>(action) ||
         std::holds_alternative<ResumeRouterAction>(action) || std::holds_alternative<DrainAction>(action);
}

}  // namespace pomona::verify
