// The part of a handover that belongs to the router's own links.
#pragma once

#include "core/restart/handover.h"

namespace pomona {

void export_links(const HandoverModules& modules, wire::Handover& handover);
// The hops follow the adjacencies, and precede the loads. The relief follows the first graph.
void import_adjacencies(const HandoverModules& modules, const wire::Handover& handover,
                        const ImportCallbacks& callbacks);
void import_loads(const HandoverModules& modules, const wire::Handover& handover);
void import_relief(const HandoverModules& modules, const wire::Handover& handover);

}  // namespace pomona
