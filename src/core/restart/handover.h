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
  const Ledger& ledger;
  LinkState& link_state;
  Signaling& signaling;
  const RequestLog& log;
  HeadEnd& head_end;
  CongestionControl& congestion;
  ForwardingTable& forwarding;
};

// A sample has few of the hops and tunnels, and serves a rehearsal. The whole requires
// RestartControl::is_ready().
std::string export_handover(const HandoverModules& modules, bool is_sample);

struct ImportCallbacks {
  std::function<void(LinkId)> handle_adjacency_up;
  std::function<void()> propagate_graph_changes;
};

// Requires modules that have had no input. Fails if `bytes` need a later release, or if the settings cannot
// carry them. The modules are then unusable.
tl::expected<void, std::string> import_handover(const HandoverModules& modules, std::string_view bytes,
                                                const ImportCallbacks& callbacks);

}  // namespace pomona
