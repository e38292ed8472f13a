// The two ends of a restart: the state that a process passes on, and the state that it takes over.
#include "core/restart/takeover_check.h"
#include "core/router/router_modules.h"

namespace pomona {

void Router::handle_restart_datagram(LinkId link, std::string_view bytes) {
  modules_->begin_input().restart.handle_datagram(link, bytes);
}

bool Router::is_preparing_restart() const {
  return modules_->restart.is_preparing();
}

bool Router::is_ready_for_handover() const {
  return modules_->restart.is_ready();
}

std::string Router::export_handover() {
  return pomona::export_handover(modules_->restart.get_modules());
}

tl::expected<void, std::string> Router::import_handover(std::string_view bytes) {
  Modules& modules = *modules_;
  modules.restart.handle_import();
  return pomona::import_handover(modules.restart.get_modules(), bytes,
                                 {.handle_adjacency_up =
                                      [&](LinkId link) {
                                        modules.handle_adjacency_up(link);
                                        modules.restart.handle_imported_link(link);
                                      },
                                  // The head-end's messages wait for its tunnels.
                                  .propagate_graph_changes = [&] { modules.propagate_graph_changes(); }})
      .map([&] { modules.propagate_log_changes(); });
}

std::optional<std::string> Router::find_takeover_error(std::string_view handover_bytes,
                                                       const RouterSettings& next_settings,
                                                       Duration silence) const {
  if (auto cause = pomona::find_takeover_error(modules_->restart.get_modules(), handover_bytes, next_settings,
                                               silence)) {
    return cause;
  }
  const std::optional<CommandError> error =
      next_settings == modules_->settings ? std::nullopt : modules_->find_reconfigure_error(next_settings);
  return error ? std::optional("a reload would refuse the file: " + error->message) : std::nullopt;
}

Reply Router::Modules::begin_restart() {
  if (pending_reconfiguration || unsynced_reconfiguration) {
    return make_error(ErrorCode::kNotReady, "a reload is unfinished");
  }
  return restart.begin_restart();
}

}  // namespace pomona
