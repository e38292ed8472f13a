// `demo`: the bundled workload in a temporary lab.
#include <absl/cleanup/cleanup.h>

#include <cstdlib>

#include "cli/testbed/command_groups.h"
#include "cli/testbed/lab_launch.h"

namespace pomona {
namespace {

namespace fs = std::filesystem;

// The build directory has the same layout as an installation prefix.
fs::path get_demo_workload_directory() {
  return fs::read_symlink("/proc/self/exe").parent_path().parent_path() / "share/pomona/workloads/pomona-60";
}

ExitStatus run_demo(const Application& application, const LaunchOptions& options) {
  std::string directory = fs::temp_directory_path() / "pomona-demo-XXXXXX";
  if (mkdtemp(directory.data()) == nullptr) {
    throw std::system_error(errno, std::generic_category(), "cannot create " + directory);
  }
  const absl::Cleanup remove_directory = [&] {
    std::error_code ignored;
    fs::remove_all(directory, ignored);
  };
  return run_workload_once(application, LabDirectory(directory), get_demo_workload_directory(), options);
}

}  // namespace

void add_demo_command(Application& application) {
  const auto options = std::make_shared<LaunchOptions>();
  CLI::App& command = add_lab_command(application, application.get_root(), "demo",
                                      "Run 60 routers through fiber cuts, print the result, and clean up",
                                      [&application, options] { return run_demo(application, *options); });
  add_base_port_option(command, options->plan);
}

}  // namespace pomona
