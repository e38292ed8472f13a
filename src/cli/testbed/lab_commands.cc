#include "cli/testbed/testbed_commands.h"

#include <fmt/args.h>

#include <nlohmann/json.hpp>

#include "cli/common/output.h"
#include "cli/testbed/command_groups.h"
#include "testbed/lab/lab_error.h"

namespace pomona {

void add_lab_commands(Application& application) {
  CLI::App& group = application.add_group("lab", "Run a network of real router processes");
  add_lifecycle_commands(application, group);
  add_run_command(application, group);
  add_event_commands(application, group);
  add_feed_command(application, group);
  add_lab_status_command(application, group);
  add_config_command(application);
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
    } catch (const std::system_error& error) {
      throw CliError(ExitStatus::kFailed, error.what());
    }
  });
}

Lab load_lab(const Application& application) {
  return load_lab(LabDirectory(application.get_lab_directory()));
}

FileDescriptor lock_existing_lab(const Application& application) {
  const LabDirectory directory(application.get_lab_directory());
  require_lab(directory);
  return directory.lock_commands();
}

ExitStatus print_result(const Application& application, const Json& result, std::string_view sentence) {
  print_document(application.get_options().is_json, result, [&](const Json& /*document*/) {
    fmt::dynamic_format_arg_store<fmt::format_context> fields;
    for (const auto& [key, value] : result.items()) {
      fields.push_back(fmt::arg(key.c_str(), format_field(key, value)));
    }
    print_line(fmt::vformat(sentence, fields));
  });
  return ExitStatus::kDone;
}

}  // namespace pomona
