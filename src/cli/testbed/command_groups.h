// What the files of this module share.
#pragma once

#include "cli/common/router_query.h"
#include "testbed/lab/startup.h"

namespace pomona {

void add_lifecycle_commands(Application& application, CLI::App& group);
void add_run_command(Application& application, CLI::App& group);
void add_event_commands(Application& application, CLI::App& group);
void add_feed_command(Application& application, CLI::App& group);
void add_ping_command(Application& application, CLI::App& group);
void add_lab_status_command(Application& application, CLI::App& group);
void add_demo_command(Application& application);

// Like Application::add_command, and turns the exceptions of the lab into exit statuses.
CLI::App& add_lab_command(Application& application, CLI::App& group, const std::string& name,
                          const std::string& description, Application::Handler handler);

Lab load_lab(const Application& application);
// Returns LabDirectory::lock_commands of a lab that must exist.
FileDescriptor lock_existing_lab(const Application& application);

// Adds an option that takes a name of `Enum`.
template <typename Enum>
CLI::Option* add_enum_option(CLI::App& command, const std::string& name, Enum& value,
                             const std::string& description) {
  const auto names = get_enum_names(Enum{});
  const auto store = [&value](const std::string& text) { value = parse_enum<Enum>(text).value(); };
  return command.add_option_function<std::string>(name, store, description)
      ->check(CLI::IsMember(std::vector<std::string>(names.begin(), names.end())));
}

}  // namespace pomona
