#include "formats/topology_import/source_graph.h"

#include "formats/csv/csv_table.h"
#include "formats/topology_import/names.h"

namespace pomona {

void SourceElement::set_attribute(std::string_view key, std::string_view value) {
  if (std::string text = normalize_text(value); !text.empty()) {
    attributes_[normalize_column_name(key)] = {std::string(key), std::move(text)};
  }
}

void SourceElement::append_attribute(std::string_view key, std::string_view value) {
  const auto attribute = attributes_.find(normalize_column_name(key));
  if (attribute == attributes_.end()) {
    set_attribute(key, value);
  } else {
    attribute->second.value += ", " + normalize_text(value);
  }
}

bool SourceElement::rename_attribute(std::string_view key, std::string_view new_key) {
  auto entry = attributes_.extract(normalize_column_name(key));
  if (entry) {
    attributes_[normalize_column_name(new_key)] = std::move(entry.mapped());
  }
  return !entry.empty();
}

const std::string& SourceElement::use_attribute(std::string_view key) const {
  if (const auto attribute = attributes_.find(normalize_column_name(key)); attribute != attributes_.end()) {
    attribute->second.is_used = true;
  }
  return get_attribute(key);
}

const std::string& SourceElement::get_attribute(std::string_view key) const {
  static const std::string no_value;
  const auto attribute = attributes_.find(normalize_column_name(key));
  return attribute == attributes_.end() ? no_value : attribute->second.value;
}

std::vector<std::string> SourceElement::list_unused_keys() const {
  std::vector<std::string> keys;
  for (const auto& [normalized_key, attribute] : attributes_) {
    if (!attribute.is_used) {
      keys.push_back(attribute.key);
    }
  }
  return keys;
}

}  // namespace pomona
