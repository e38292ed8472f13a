#include "cli/common/argument_checks.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include <cmath>

namespace pomona {
namespace {

// CLI11 converts with strtoull, which wraps -1, saturates an overflow, and reads 010 as octal.
template <typename Integer>
std::string normalize_integer(std::string& text) {
  Integer value = 0;
  if (absl::SimpleAtoi(text, &value)) {
    text = std::to_string(value);
  } else if (CLI::Number(text).empty()) {  // The option itself judges other text, such as "none".
    return fmt::format("{:.80} is not a decimal integer from {} to {}", text,
                       std::numeric_limits<Integer>::min(), std::numeric_limits<Integer>::max());
  }
  return {};
}

// NaN passes every CLI::Range.
std::string check_finite_number(const std::string& text) {
  double value = 0;
  return absl::SimpleAtod(text, &value) && !std::isfinite(value)
             ? fmt::format("{:.80} is not a finite number", text)
             : "";
}

void add_number_checks(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    const std::string full_type = option->get_type_name();
    const std::string type = full_type.substr(0, full_type.find(':'));
    if (type == "UINT" || type == "N") {
      option->transform(CLI::Validator(normalize_integer<std::uint64_t>, ""));
    } else if (type == "INT") {
      option->transform(CLI::Validator(normalize_integer<std::int64_t>, ""));
    } else if (type == "FLOAT") {
      option->check(check_finite_number);
    }
  }
  for (CLI::App* subcommand : command.get_subcommands({})) {
    add_number_checks(*subcommand);
  }
}

bool is_option_syntax(std::string_view argument) {
  return argument == "-h" || argument == "--" ||
         (argument.starts_with("--") && absl::ascii_isalpha(argument[2]));
}

// An unset shell variable without quotes leaves no argument, and the parser would take the next option for
// the value: `--refused $UNSET --dry-run` would be a real run.
void refuse_missing_values(const CLI::App& command, std::span<const char* const> arguments) {
  for (std::size_t index = 1; index + 1 < arguments.size(); ++index) {
    const std::string name = arguments[index];
    if (name == "--") {
      break;
    }
    const CLI::Option* option = name.starts_with("--") ? command.get_option_no_throw(name) : nullptr;
    if (option != nullptr && option->get_items_expected_min() > 0 && is_option_syntax(arguments[index + 1])) {
      throw CLI::ValidationError(
          name, fmt::format("the value is missing before {1:.80}; if that is the value, write {0}={1:.80}",
                            name, arguments[index + 1]));
    }
  }
  for (const CLI::App* subcommand : command.get_subcommands()) {
    refuse_missing_values(*subcommand, arguments);
  }
}

// An empty value usually comes from an unset shell variable, and the parser would take it for an absent
// option: `--if-revision ""` would make a write unconditional.
void refuse_empty_values(const CLI::App& command) {
  for (const CLI::Option* option : command.get_options()) {
    const std::string name = option->get_name();
    // As a filter, an empty --customer would select everything.
    const bool sets_text = command.get_option_no_throw("--description") != nullptr &&
                           (name == "--description" || name == "--customer");
    const bool allows_empty = sets_text || command.get_name() == "complete";
    if (!allows_empty && std::ranges::count(option->results(), "") > 0) {
      throw CLI::ValidationError(name, "the value is empty");
    }
  }
  for (const CLI::App* subcommand : command.get_subcommands()) {
    refuse_empty_values(*subcommand);
  }
}

// Returns the arguments in reverse order, as the parser takes them. It would take the argument after
// "--option=" for the value, so the empty value becomes an argument of its own.
std::vector<std::string> prepare_arguments(std::span<const char* const> arguments) {
  std::vector<std::string> prepared;
  bool has_options = true;
  for (const std::string_view argument : arguments.subspan(1)) {
    has_options = has_options && argument != "--";
    if (has_options && argument.starts_with("--") && argument.find('=') == argument.size() - 1) {
      prepared.emplace_back(argument.substr(0, argument.size() - 1));
      prepared.emplace_back();
    } else {
      prepared.emplace_back(argument);
    }
  }
  std::ranges::reverse(prepared);
  return prepared;
}

}  // namespace

void parse_arguments(CLI::App& root, std::span<const char* const> arguments) {
  add_number_checks(root);
  root.parse(prepare_arguments(arguments));
  refuse_empty_values(root);
  refuse_missing_values(root, arguments);
}

}  // namespace pomona
