// Collects what an import assumed, so that a thousand links without a capacity make one sentence.
#pragma once

#include <set>
#include <string>
#include <vector>

namespace pomona {

class Assumptions {
 public:
  // Counts one more `example` to which `statement` applies.
  void add_case(const std::string& statement, std::string example);

  // The same for a statement whose examples are all listed, each once.
  void add_name(const std::string& statement, const std::string& name);

  // Returns "STATEMENT (COUNT: EXAMPLES)" for each statement, in the order of their first cases.
  [[nodiscard]] std::vector<std::string> format_sentences() const;

 private:
  struct Entry {
    std::string statement;
    std::size_t count = 0;
    std::vector<std::string> examples;
  };

  Entry& get_entry(const std::string& statement);

  std::vector<Entry> entries_;
  std::set<std::pair<std::string, std::string>> names_;  // With their statements.
};

}  // namespace pomona
