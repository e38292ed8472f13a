// REPETITA files are sections of columns: a line "NAME COUNT", a line of column names, and COUNT rows.
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <cmath>
#include <span>

#include "formats/topology_import/source_graph.h"

namespace pomona {
namespace {

using Status = tl::expected<void, std::string>;

struct SectionColumn {
  std::string_view name;
  std::string_view attribute;
};

class SectionReader {
 public:
  explicit SectionReader(std::string_view text) : text_(text) {
    if (constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF"; text.starts_with(kByteOrderMark)) {
      text_.remove_prefix(kByteOrderMark.size());
    }
  }

  Status read_section(const std::string& name, const std::vector<SectionColumn>& columns,
                      std::vector<SourceElement>& rows) {
    std::size_t row_count = 0;
    if (const Fields title = read_fields(); title.size() != 2 || !absl::EqualsIgnoreCase(title[0], name) ||
                                            !absl::SimpleAtoi(title[1], &row_count)) {
      return make_error(fmt::format("expected \"{} COUNT\"", name));
    }
    if (const auto error =
            name == "NODES" ? find_graph_size_error(row_count, 0) : find_graph_size_error(0, row_count)) {
      return make_error(*error);
    }
    std::vector<std::string> names;
    std::ranges::transform(columns, std::back_inserter(names),
                           [](const SectionColumn& column) { return std::string(column.name); });
    if (!std::ranges::equal(read_fields(), names, absl::EqualsIgnoreCase)) {
      return make_error(fmt::format("expected the columns \"{}\"", fmt::join(names, " ")));
    }
    while (rows.size() < row_count) {
      const Fields fields = read_fields();
      if (fields.size() != columns.size()) {
        return make_error(fmt::format("expected {} values, for row {} of \"{} {}\"", columns.size(),
                                      rows.size() + 1, name, row_count));
      }
      SourceElement& row = rows.emplace_back(fmt::format("line {}", line_number_));
      for (std::size_t index = 0; index < fields.size(); ++index) {
        row.set_attribute(columns[index].attribute, fields[index]);
      }
    }
    return {};
  }

  Status read_end() {
    return read_fields().empty() ? Status() : make_error("the section has more rows than its count");
  }

 private:
  using Fields = std::vector<std::string>;

  static constexpr std::size_t kMaxLineBytes = 1000;

  // Returns the next line that is not empty, or nothing at the end of the file. A line past the limit is one
  // field, which no section has.
  Fields read_fields() {
    Fields fields;
    while (fields.empty() && !text_.empty()) {
      const std::string_view line = text_.substr(0, text_.find_first_of("\r\n"));
      text_.remove_prefix(line.size());
      text_.remove_prefix(text_.starts_with("\r\n") ? 2 : std::min<std::size_t>(text_.size(), 1));
      ++line_number_;
      is_line_too_long_ = line.size() > kMaxLineBytes;
      if (is_line_too_long_) {
        return Fields(1);
      }
      fields = absl::StrSplit(std::string(line), absl::ByAnyChar(" \t"), absl::SkipEmpty());
    }
    return fields;
  }

  [[nodiscard]] Status make_error(std::string_view message) const {
    return tl::unexpected(
        is_line_too_long_ ? fmt::format("line {} exceeds the limit of {} bytes", line_number_, kMaxLineBytes)
                          : fmt::format("line {}: {}", line_number_, message));
  }

  std::string_view text_;  // What follows the line that was last read.
  bool is_line_too_long_ = false;
  std::size_t line_number_ = 0;
};

bool is_within(const std::string& text, double maximum) {
  double value = 0;
  return absl::SimpleAtod(text, &value) && std::abs(value) <= maximum;
}

// A node's ID is its index, and the position 0 0 stands for unknown. Synthetic graphs lie in a plane, whose
// coordinates are not degrees.
void complete_nodes(std::vector<SourceElement>& nodes) {
  const bool has_degrees = std::ranges::all_of(nodes, [](const SourceElement& node) {
    return is_within(node.get_attribute("x"), 360) && is_within(node.get_attribute("y"), 90);
  });
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    SourceElement& node = nodes[index];
    node.set_attribute("id", std::to_string(index));
    if (has_degrees &&
        (node.use_attribute("x") + node.use_attribute("y")).find_first_not_of("0.") != std::string::npos) {
      node.rename_attribute("x", "longitude");
      node.rename_attribute("y", "latitude");
    }
  }
}

}  // namespace

ParsedGraph parse_repetita_graph(std::string_view text) {
  SectionReader reader(text);
  SourceGraph graph{.is_directed = true};
  return reader.read_section("NODES", {{"label", "label"}, {"x", "x"}, {"y", "y"}}, graph.nodes)
      .and_then([&] {
        return reader.read_section("EDGES",
                                   {{"label", "label"},
                                    {"src", "source"},
                                    {"dest", "target"},
                                    {"weight", "metric"},
                                    {"bw", "capacity_kbps"},
                                    {"delay", "delay"}},
                                   graph.edges);
      })
      .and_then([&] { return reader.read_end(); })
      .map([&] {
        complete_nodes(graph.nodes);
        return std::move(graph);
      });
}

ParsedGraph parse_repetita_demands(std::string_view text) {
  SectionReader reader(text);
  SourceGraph graph{.is_directed = true};
  return reader
      .read_section("DEMANDS",
                    {{"label", "label"}, {"src", "source"}, {"dest", "target"}, {"bw", "capacity_kbps"}},
                    graph.edges)
      .and_then([&] { return reader.read_end(); })
      .map([&] { return std::move(graph); });
}

}  // namespace pomona
