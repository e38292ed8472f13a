// Converts the state of a router to and from the handover of a restart. Each module converts its own part.
// See docs/protocol/restart.md.
#pragma once

#include "core/congestion/congestion_control.h"
#include "core/forwarding/forwarding_table.h"
#include "core/link_state/link_state.h"
#include "core/tunnels/head_end.h"

namespace pomona {

// The modules whose state outlasts a restart.
struct HandoverModules {
  Context& context;
  const RouterSettings& settings;
  Ledger& ledger;
  LinkState& link_state;
  Signaling& signaling;
  RequestLog& log;
  HeadEnd& head_end;
  CongestionControl& congestion;
  ForwardingTable& forwarding;
};

// Unless RestartControl::is_ready(), the result lacks the unfinished work, and serves only a rehearsal.
std::string export_handover(const HandoverModules& modules);

struct ImportCallbacks {
  std::function<void(LinkId)> handle_adjacency_up;
  std::function<void()> propagate_graph_changes;
};

// Requires modules that have had no input, and the settings of the exporting process. Fails if `bytes` need a
// later release. The modules are then unusable.
tl::expected<void, std::string> import_handover(const HandoverModules& modules, std::string_view bytes,
                                                const ImportCallbacks& callbacks);

}  // namespace pomona
