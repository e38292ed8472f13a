#include "formats/topology_import/assumptions.h"

#include <fmt/format.h>

#include <algorithm>

namespace pomona {

void Assumptions::add_case(const std::string& statement, std::string example) {
  constexpr std::size_t kMaxExampleCount = 3;
  const auto match = std::ranges::find(entries_, statement, &Entry::statement);
  Entry& entry = match == entries_.end() ? entries_.emplace_back(Entry{.statement = statement}) : *match;
  if (++entry.count <= kMaxExampleCount) {
    entry.examples.push_back(std::move(example));
  }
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
