// The two ends of a restart: the state that a process passes on, and the state that it takes over.
#include "core/router/router_modules.h"

namespace pomona {

void Router::handle_restart_datagram(LinkId link, std::string_view bytes) {
  modules_->begin_input().restart.handle_datagram(link, bytes);
}

bool Router::is_ready_for_handover() const {
  return modules_->restart.is_ready();
}

std::string Router::export_handover() {
  return pomona::export_handover(modules_->restart.get_modules(), /*is_sample=*/!is_ready_for_handover());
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
                                  .propagate_graph_changes = [&] { modules.propagate_graph_changes(); }});
}

Reply Router::Modules::begin_restart() {
  if (pending_reconfiguration || unsynced_reconfiguration) {
    return make_error(ErrorCode::kNotReady, "a reload is unfinished");
  }
  return restart.begin_restart();
}

}  // namespace pomona
