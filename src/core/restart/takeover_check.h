// Decides whether a restart can keep every tunnel as it is. See docs/protocol/restart.md.
#pragma once

#include "core/restart/handover.h"

namespace pomona {

// Returns why some evidence would expire in any restart of the running router.
std::optional<std::string> find_too_long_path(const HandoverModules& modules);

// `modules` have imported `handover_bytes` in a rehearsal that took `silence`. Returns why the evidence would
// not outlast that, or which change in `next_settings` only a reload may apply.
std::optional<std::string> find_takeover_error(const HandoverModules& modules,
                                               std::string_view handover_bytes,
                                               const RouterSettings& next_settings, Duration silence);

}  // namespace pomona
