#include <absl/strings/str_split.h>

#include "cli/common/output.h"
#include "cli/manual/manual_commands.h"

namespace pomona {
namespace {

using Words = std::vector<std::string>;

// A command also accepts the options of its parents.
std::vector<const CLI::Option*> list_options(const CLI::App& command) {
  std::vector<const CLI::Option*> options;
  for (const CLI::App* level = &command; level != nullptr; level = level->get_parent()) {
    std::ranges::copy(level->get_options(&CLI::Option::nonpositional), std::back_inserter(options));
  }
  return options;
}

const CLI::Option* find_value_option(const CLI::App& command, const std::string& word) {
  const auto options = list_options(command);
  const auto match = std::ranges::find_if(options, [&](const CLI::Option* option) {
    return option->check_name(word) && option->get_items_expected_min() > 0;
  });
  return match == options.end() ? nullptr : *match;
}

// CLI11 exposes the set of an IsMember check only in the type name, as in "TEXT:{up,down}".
Words list_choices(const CLI::Option& option) {
  const std::vector<std::string> parts = absl::StrSplit(option.get_type_name(), absl::ByAnyChar("{}"));
  return parts.size() == 3 ? absl::StrSplit(parts[1], ',') : Words();
}

// The last of `words` is the incomplete one.
Words list_candidates(const CLI::App& root, const Words& words) {
  const CLI::App* command = &root;
  std::size_t argument_count = 0;
  for (std::size_t index = 0; index + 1 < words.size(); ++index) {
    const std::string& word = words[index];
    const auto matches =
        command->get_subcommands([&](const CLI::App* child) { return child->check_name(word); });
    if (const CLI::Option* option = find_value_option(*command, word)) {
      if (++index + 1 == words.size()) {
        return list_choices(*option);
      }
    } else if (!matches.empty()) {
      command = matches.front();
    } else if (!word.starts_with('-')) {
      ++argument_count;
    }
  }
  Words candidates;
  if (words.back().starts_with('-')) {
    for (const CLI::Option* option : list_options(*command)) {
      std::ranges::transform(option->get_lnames(), std::back_inserter(candidates),
                             [](const std::string& name) { return "--" + name; });
    }
    return candidates;
  }
  const auto arguments = command->get_options(&CLI::Option::get_positional);
  if (argument_count < arguments.size()) {
    candidates = list_choices(*arguments[argument_count]);
  }
  std::ranges::transform(list_visible_commands(*command), std::back_inserter(candidates),
                         &CLI::App::get_name);
  return candidates;
}

ExitStatus print_completions(const CLI::App& root, const Words& words) {
  const Words candidates = list_candidates(root, words);
  for (const std::string& candidate : std::set(candidates.begin(), candidates.end())) {
    if (candidate.starts_with(words.back())) {
      print_line(candidate);
    }
  }
  return ExitStatus::kDone;
}

}  // namespace

void add_complete_command(Application& application) {
  const auto words = std::make_shared<Words>();
  CLI::App& root = application.get_root();
  CLI::App& command = application.add_command(root, "complete", "Print the completions of the last word",
                                              [&root, words] { return print_completions(root, *words); });
  command.group("");
  command.add_option("WORD", *words)->required();
}

}  // namespace pomona
