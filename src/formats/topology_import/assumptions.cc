#include "formats/topology_import/assumptions.h"

#include <fmt/format.h>

#include <algorithm>

namespace pomona {

void Assumptions::add_case(const std::string& statement, std::string example) {
  constexpr std::size_t kMaxExampleCount = 3;
  Entry& entry = get_entry(statement);
  if (++entry.count <= kMaxExampleCount) {
    entry.examples.push_back(std::move(example));
  }
}

void Assumptions::add_name(const std::string& statement, const std::string& name) {
  if (names_.emplace(statement, name).second) {
    Entry& entry = get_entry(statement);
    ++entry.count;
    entry.examples.push_back(fmt::format("\"{:.80}\"", name));
  }
}

Assumptions::Entry& Assumptions::get_entry(const std::string& statement) {
  const auto match = std::ranges::find(entries_, statement, &Entry::statement);
  return match == entries_.end() ? entries_.emplace_back(Entry{.statement = statement}) : *match;
}

std::vector<std::string> Assumptions::format_sentences() const {
  std::vector<std::string> sentences(entries_.size());
  std::ranges::transform(entries_, sentences.begin(), [](const Entry& entry) {
    return fmt::format("{} ({}: {}{})", entry.statement, entry.count, fmt::join(entry.examples, ", "),
                       entry.count > entry.examples.size() ? ", ..." : "");
  });
  return sentences;
}

}  // namespace pomona
