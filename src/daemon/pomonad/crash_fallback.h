// Returns to the previous program if the new one crashes while it takes over.
#pragma once

#include "formats/files/file_descriptor.h"

namespace pomona {

// From now on, a fatal signal executes `previous_program` with `arguments`, the present environment and the
// handover in `handover_file`, to which it adds a start_error.
void enable_crash_fallback(FileDescriptor handover_file, int previous_program, char* const* arguments);
// Precedes the router's first output, after which the handover is outdated and its keys are used.
void disable_crash_fallback();

}  // namespace pomona
