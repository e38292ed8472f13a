// A graph as a file states it. The readers know only their format's syntax; what an attribute means is
// decided once, for all formats, in link_values.h and topology_import.cc.
#pragma once

#include <map>
#include <string>
#include <string_view>
#include <tl/expected.hpp>
#include <vector>

namespace pomona {

// A node or an edge.
class SourceElement {
 public:
  // `location` finds the element in its file, such as "row 7".
  explicit SourceElement(std::string location) : location_(std::move(location)) {}

  // Letter case and punctuation of a key do not matter. An empty value is no value.
  void set_attribute(std::string_view key, std::string_view value);
  // Returns the empty string if there is no such attribute.
  [[nodiscard]] const std::string& get_attribute(std::string_view key) const;
  [[nodiscard]] const std::string& get_location() const { return location_; }

 private:
  std::string location_;
  std::map<std::string, std::string> attributes_;
};

// A node has the attribute "id". An edge has "source" and "target", which name the IDs of its ends.
struct SourceGraph {
  std::string name;
  bool is_directed = false;
  std::vector<SourceElement> nodes;
  std::vector<SourceElement> edges;
  std::vector<std::string> ignored_columns;
};

using ParsedGraph = tl::expected<SourceGraph, std::string>;

ParsedGraph parse_graphml(std::string_view text);
ParsedGraph parse_gml(std::string_view text);
ParsedGraph parse_link_table(std::string_view text);
ParsedGraph parse_repetita_graph(std::string_view text);
// Returns each demand as an edge, and no nodes.
ParsedGraph parse_repetita_demands(std::string_view text);

}  // namespace pomona
