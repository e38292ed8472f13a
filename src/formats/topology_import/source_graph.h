// A graph as a file states it. The readers know only their format's syntax; what an attribute means is
// decided once, for all formats, in link_values.h and topology_import.cc.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <tl/expected.hpp>
#include <vector>

namespace pomona {

// The limits of one node or edge. A reader checks them, and the numbers of both, before it stores them.
inline constexpr std::size_t kMaxAttributeCount = 1000;
inline constexpr std::size_t kMaxAttributeBytes = std::size_t{1} << 20U;

std::optional<std::string> find_graph_size_error(std::size_t node_count, std::size_t edge_count);

// A node or an edge.
class SourceElement {
 public:
  // `location` finds the element in its file, such as "row 7".
  explicit SourceElement(std::string location) : location_(std::move(location)) {}

  // Letter case and punctuation of a key do not matter. An empty value is no value.
  void set_attribute(std::string_view key, std::string_view value);
  // The same, but an earlier value stays, as the start of a list.
  void append_attribute(std::string_view key, std::string_view value);
  // Moves the value of `key`, if it has one. Returns whether it has.
  bool rename_attribute(std::string_view key, std::string_view new_key);
  // Returns the empty string if there is no such attribute. It counts the attribute as used.
  const std::string& use_attribute(std::string_view key) const;
  // The same, for a caller that may not use the value.
  [[nodiscard]] const std::string& get_attribute(std::string_view key) const;
  // Returns the keys as the file spells them.
  [[nodiscard]] std::vector<std::string> list_unused_keys() const;
  [[nodiscard]] const std::string& get_location() const { return location_; }

 private:
  struct Attribute {
    std::string key;
    std::string value;
    mutable bool is_used = false;
  };

  std::string location_;
  std::map<std::string, Attribute> attributes_;  // By normalized key.
};

// A node has the attribute "id". An edge has "source" and "target", which name the IDs of its ends.
struct SourceGraph {
  std::string name;
  bool is_directed = false;
  std::vector<SourceElement> nodes;
  std::vector<SourceElement> edges;
  // By index in `edges`: the edge with the values of a table's repeated columns, where those differ.
  std::map<std::size_t, SourceElement> reverse_edges;
  bool has_named_directions = false;  // The table says that its repeated columns are those of a direction.
  std::vector<std::string> rows_with_copied_cells;  // A repeated column is empty, and the first one is not.
  std::vector<std::string> ignored_columns;
  std::vector<std::string> ignored_rows;
};

// The title that a file has for a column or an edge attribute, by the name in docs/import-export.md.
using ColumnTitles = std::map<std::string, std::string>;

struct ImportOptions;

using ParsedGraph = tl::expected<SourceGraph, std::string>;

ParsedGraph parse_graphml(std::string_view text);
ParsedGraph parse_gml(std::string_view text);
ParsedGraph parse_link_table(std::string_view text, const ImportOptions& options);
ParsedGraph parse_repetita_graph(std::string_view text);
// Returns each demand as an edge, and no nodes.
ParsedGraph parse_repetita_demands(std::string_view text);

}  // namespace pomona
