// How `lab run` and `sim run` deliver their report. An empty `file` means that none was asked for.
#pragma once

#include <filesystem>

#include "cli/common/cli_error.h"
#include "testbed/driver/report.h"

namespace pomona {

// Finds out before the run, and not after it, that the report cannot be written.
void require_writable_report(const std::filesystem::path& file);

// Prints the report and writes it to `file`. Returns the command's exit status.
ExitStatus deliver_report(const Report& report, const std::filesystem::path& file, bool is_json);

}  // namespace pomona
