#include "formats/topology_import/group_names.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <set>

#include "formats/topology_import/names.h"

namespace pomona {
namespace {

// Unlike "c1" or "duct-a", such a word is likely to be a part of a label.
bool is_plain_word(const std::string& word) {
  return word.find_first_of("0123456789-_.") == std::string::npos;
}

bool is_ordinal(const std::string& word) {
  return word.size() == 1 || std::ranges::all_of(word, absl::ascii_isdigit);
}

std::vector<std::string> split_group_label(const std::string& label, const ImportOptions& options) {
  return options.spaces_separate_groups == false ? std::vector{label} : split_csv_list(label);
}

// Resolves one kind of group.
class GroupResolver {
 public:
  GroupResolver(std::string_view kind, const ImportOptions& options, Assumptions& assumptions)
      : kind_(kind), options_(options), assumptions_(assumptions), spellings_(kind) {}

  tl::expected<void, std::string> resolve_names(std::span<SourceLink> links,
                                                std::vector<std::string> SourceLink::* groups) {
    for (const SourceLink& link : links) {
      labels_.insert((link.*groups).begin(), (link.*groups).end());
    }
    for (const std::string& label : labels_) {
      const std::vector<std::string> words = split_group_label(label, options_);
      for (const std::string& word : std::set(words.begin(), words.end())) {
        ++label_counts_by_word_[word];
      }
    }
    for (SourceLink& link : links) {
      std::vector<std::string> names;
      for (const std::string& label : link.*groups) {
        if (const auto error = add_names(label, link.location, names)) {
          return tl::unexpected(fmt::format("{}: {}", link.location, *error));
        }
      }
      link.*groups = std::move(names);
    }
    return {};
  }

 private:
  // "Duct 1" is ambiguous, and so is "North Duct" beside "South Duct". "c1 c2" is a list, and so is "red
  // blue" unless one of its words occurs elsewhere and never alone.
  [[nodiscard]] bool is_ambiguous(const std::vector<std::string>& words) const {
    const auto is_shared_fragment = [&](const std::string& word) {
      return label_counts_by_word_.at(word) > 1 && !labels_.contains(word);
    };
    return words.size() > 1 && std::ranges::any_of(words, is_plain_word) &&
           (std::ranges::any_of(words, is_ordinal) || std::ranges::any_of(words, is_shared_fragment));
  }

  std::optional<std::string> add_names(const std::string& label, const std::string& location,
                                       std::vector<std::string>& names) {
    const std::vector<std::string> words = split_group_label(label, options_);
    if (!options_.spaces_separate_groups && is_ambiguous(words)) {
      return fmt::format(
          "\"{:.80}\" is ambiguous; pass --group-spaces name if it is one {}, or --group-spaces separator if "
          "it is {}",
          label, kind_, words.size());
    }
    if (!options_.spaces_separate_groups && words.size() > 1 && std::ranges::any_of(words, is_plain_word)) {
      assumptions_.add_case(fmt::format("Spaces separate {}s, unless you pass --group-spaces name", kind_),
                            fmt::format("\"{:.80}\"", label));
    }
    for (const std::string& word : words) {
      if (skip_placeholder(word, location, assumptions_)) {
        continue;
      }
      if (auto error = spellings_.add_label(word)) {
        return error;
      }
      const std::string name = make_valid_name(word);
      if (name != word && renamed_labels_.insert(word).second) {
        assumptions_.add_case("Groups whose label is not a valid name are renamed",
                              fmt::format("\"{:.80}\" to {}", word, name));
      }
      if (std::ranges::count(names, name) == 0) {
        names.push_back(name);
      }
    }
    return std::nullopt;
  }

  std::string_view kind_;
  const ImportOptions& options_;
  Assumptions& assumptions_;
  SpellingChecker spellings_;
  std::set<std::string> labels_;
  std::map<std::string, std::size_t> label_counts_by_word_;
  std::set<std::string> renamed_labels_;
};

}  // namespace

tl::expected<std::vector<std::string>, std::string> split_group_labels(const std::string& text,
                                                                       std::string_view kind,
                                                                       const ImportOptions& options) {
  std::vector<std::string> labels;
  std::set<std::string> seen_labels;
  std::set<std::string> names;
  // Brackets and quotes come from a list that Python has converted to text.
  for (const absl::string_view part : absl::StrSplit(text, absl::ByAnyChar(",;|\t\r\n[]"))) {
    std::string label(part);
    label.erase(0, label.find_first_not_of(" '\""));
    label.erase(label.find_last_not_of(" '\"") + 1);
    if (label.empty() || !seen_labels.insert(label).second) {
      continue;
    }
    std::ranges::remove_copy_if(split_group_label(label, options), std::inserter(names, names.end()),
                                is_placeholder);
    if (names.size() > kMaxLinkGroupCount) {
      return tl::unexpected(fmt::format("the link has more than {} {}s", kMaxLinkGroupCount, kind));
    }
    labels.push_back(std::move(label));
  }
  return labels;
}

tl::expected<void, std::string> resolve_group_names(std::span<SourceLink> links, const ImportOptions& options,
                                                    Assumptions& assumptions) {
  return GroupResolver(kSrlgKind, options, assumptions)
      .resolve_names(links, &SourceLink::srlgs)
      .and_then([&] {
        return GroupResolver(kAdminGroupKind, options, assumptions)
            .resolve_names(links, &SourceLink::admin_groups);
      });
}

}  // namespace pomona
