#include "formats/topology_import/source_graph.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include "formats/csv/csv_table.h"

namespace pomona {

void SourceElement::set_attribute(std::string_view key, std::string_view value) {
  std::string text =
      absl::StrReplaceAll(std::string(value), {{"\u00a0", " "}});  // As pasted from a web page.
  absl::StripAsciiWhitespace(&text);
  if (!text.empty()) {
    attributes_[normalize_column_name(key)] = std::move(text);
  }
}

const std::string& SourceElement::get_attribute(std::string_view key) const {
  static const std::string no_value;
  const auto attribute = attributes_.find(normalize_column_name(key));
  return attribute == attributes_.end() ? no_value : attribute->second;
}

}  // namespace pomona
