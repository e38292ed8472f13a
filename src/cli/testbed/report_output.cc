#include "cli/testbed/report_output.h"

#include <fmt/core.h>
#include <unistd.h>

#include "cli/common/output.h"
#include "formats/files/files.h"

namespace pomona {

void require_writable_report(const std::filesystem::path& file) {
  if (file.empty()) {
    return;
  }
  if (is_directory(file) || access((exists(file) ? file : absolute(file).parent_path()).c_str(), W_OK) != 0) {
    throw CliError(ExitStatus::kUsage, fmt::format("cannot write the report {}", file.string()));
  }
}

ExitStatus deliver_report(const Report& report, const std::filesystem::path& file, bool is_json) {
  const std::string report_json = format_report_json(report);
  std::string output = is_json ? report_json : format_report_summary(report);
  output.erase(output.find_last_not_of('\n') + 1);
  print_line(output);
  if (!file.empty()) {
    require_value(write_file(file, report_json), ExitStatus::kFailed);
  }
  return report.violations.empty() ? ExitStatus::kDone : ExitStatus::kFailed;
}

}  // namespace pomona
