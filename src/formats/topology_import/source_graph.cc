#include "formats/topology_import/source_graph.h"

#include <fmt/core.h>

#include "formats/csv/csv_table.h"
#include "formats/topology_import/names.h"
#include "formats/workload/topology.h"

namespace pomona {

std::optional<std::string> find_graph_size_error(std::size_t node_count, std::size_t edge_count) {
  if (node_count > kMaxTopologyRouters) {
    return fmt::format("the file exceeds the limit of {} routers", kMaxTopologyRouters);
  }
  if (edge_count > 2 * kMaxTopologyLinks) {
    return fmt::format("the file exceeds the limit of {} links, with one edge for each direction",
                       kMaxTopologyLinks);
  }
  return std::nullopt;
}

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
