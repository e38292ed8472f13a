#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include "cli/manual/manual_commands.h"
#include "formats/files/files.h"

namespace pomona {
namespace {

// The prefix \& keeps a leading dot or apostrophe from being a request, and \: lets a list wrap.
std::string escape_roff(const std::string& text) {
  return "\\&" + absl::StrReplaceAll(text, {{"\\", "\\e"}, {"-", "\\-"}, {",", ",\\:"}, {"\n", " "}});
}

std::string get_full_name(const CLI::App& command, char separator) {
  const CLI::App* parent = command.get_parent();
  return (parent == nullptr ? "" : get_full_name(*parent, separator) + separator) + command.get_name();
}

std::string format_synopsis(const CLI::App& command) {
  std::string synopsis = get_full_name(command, ' ') + " [OPTIONS]";
  for (const CLI::Option* argument : command.get_options(&CLI::Option::get_positional)) {
    synopsis += ' ' + CLI::Formatter().make_option_usage(argument);
  }
  return escape_roff(list_visible_commands(command).empty() ? synopsis : synopsis + " COMMAND");
}

std::string format_options(const CLI::App& command) {
  const CLI::Formatter formatter;
  std::string text;
  for (const CLI::Option* option : command.get_options()) {
    if (option != command.get_help_ptr() || command.get_parent() == nullptr) {
      text += fmt::format(".TP\n\\fB{}\\fR{}\n{}\n",
                          escape_roff(formatter.make_option_name(option, option->get_positional())),
                          escape_roff(formatter.make_option_opts(option)),
                          escape_roff(option->get_description()));
    }
  }
  return text;
}

std::string format_subcommands(const CLI::App& parent) {
  std::string text;
  for (const CLI::App* command : list_visible_commands(parent)) {
    text += fmt::format(".SS \"{}\"\n{}.\n{}{}", format_synopsis(*command),
                        escape_roff(command->get_description()), format_options(*command),
                        format_subcommands(*command));
  }
  return text;
}

std::string format_section(std::string_view title, const std::string& text) {
  return text.empty() ? "" : fmt::format(".SH {}\n{}", title, text);
}

std::string format_page_start(const CLI::App& command) {
  const std::string name = get_full_name(command, '-');
  return fmt::format(".TH {} 1 \"\" \"Pomona " POMONA_VERSION
                     "\"\n.nh\n.ad l\n.SH NAME\n{} \\- {}\n.SH SYNOPSIS\n{}\n{}",
                     absl::AsciiStrToUpper(name), name, escape_roff(command.get_description()),
                     format_synopsis(command), format_section("OPTIONS", format_options(command)));
}

std::string format_command_page(const CLI::App& command) {
  return format_page_start(command) + format_section("COMMANDS", format_subcommands(command)) +
         format_section("SEE ALSO", ".BR pomona (1)\nhas the global options and the exit statuses.\n");
}

std::string format_root_page(const CLI::App& root) {
  std::string commands;
  for (const CLI::App* command : list_visible_commands(root)) {
    commands += fmt::format(".TP\n.BR {} (1)\n{}\n", get_full_name(*command, '-'),
                            escape_roff(command->get_description()));
  }
  return format_page_start(root) + format_section("COMMANDS", commands) +
         format_section(
             "EXIT STATUS",
             ".TP\n0\nDone\n.TP\n1\nRefused, violated or incomplete\n.TP\n2\nWrong usage or input\n") +
         format_section("SEE ALSO", ".BR pomonad (8),\nand the manual in share/doc/pomona/docs.\n");
}

ExitStatus write_man_pages(const CLI::App& root, const std::filesystem::path& directory) {
  require_value(create_directory_tree(directory), ExitStatus::kFailed);
  const auto write_page = [&](const CLI::App& command, const std::string& text) {
    require_value(write_file(directory / (get_full_name(command, '-') + ".1.gz"), text), ExitStatus::kFailed);
  };
  write_page(root, format_root_page(root));
  for (const CLI::App* command : list_visible_commands(root)) {
    write_page(*command, format_command_page(*command));
  }
  return ExitStatus::kDone;
}

}  // namespace

std::vector<const CLI::App*> list_visible_commands(const CLI::App& parent) {
  return parent.get_subcommands([](const CLI::App* command) { return !command->get_group().empty(); });
}

void add_man_pages_command(Application& application) {
  const auto directory = std::make_shared<std::string>();
  CLI::App& root = application.get_root();
  CLI::App& command = application.add_command(root, "man-pages", "Write the man pages", [&root, directory] {
    return write_man_pages(root, *directory);
  });
  command.group("");
  command.add_option("DIR", *directory)->required();
}

}  // namespace pomona
