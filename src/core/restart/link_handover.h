// The part of a handover that belongs to the router's own links.
#pragma once

#include "core/restart/handover.h"

namespace pomona {

void export_links(const HandoverModules& modules, wire::Handover& handover);
// The first precedes the import of the hops, and the second follows it.
void import_adjacencies(const HandoverModules& modules, const wire::Handover& handover,
                        const ImportCallbacks& callbacks);
void import_loads(const HandoverModules& modules, const wire::Handover& handover);

}  // namespace pomona
