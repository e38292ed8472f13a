#include "cli/testbed/testbed_commands.h"

#include "cli/testbed/command_groups.h"
#include "testbed/lab/lab_error.h"
#include "testbed/lab/startup.h"

namespace pomona {

void add_lab_commands(Application& application) {
  CLI::App& group = application.add_group("lab", "Run a network of real router processes");
  add_lifecycle_commands(application, group);
  add_run_command(application, group);
  add_event_commands(application, group);
  add_feed_command(application, group);
  add_ping_command(application, group);
  add_lab_status_command(application, group);
  add_demo_command(application);
}

CLI::App& add_lab_command(Application& application, CLI::App& group, const std::string& name,
                          const std::string& description, Application::Handler handler) {
  return application.add_command(group, name, description, [handler = std::move(handler)] {
    try {
      return handler();
    } catch (const LabInputError& error) {
      throw CliError(ExitStatus::kUsage, error.what());
    } catch (const LabError& error) {
      throw CliError(ExitStatus::kFailed, error.what());
    }
  });
}

Lab load_lab(const Application& application) {
  Lab lab = load_lab(LabDirectory(application.get_lab_directory()));
  // The lab finds a process by its lock file, so it would count a router without one as dead.
  if (std::ranges::any_of(list_local_routers(lab), [&](const std::string& router) {
        return !exists(lab.directory.get_router_files(router).process_lock);
      })) {
    require_no_deleted_locks(lab.directory);
  }
  return lab;
}

FileDescriptor lock_existing_lab(const Application& application) {
  const LabDirectory directory(application.get_lab_directory());
  require_lab(directory);
  return directory.lock_commands();
}

}  // namespace pomona
