// GML is a tree of keys and values. The grammar is written with Boost.Spirit, because the packaged graph
// libraries that read GML are under the GPL and load BLAS and LAPACK.
#include <fmt/core.h>

#include <boost/spirit/home/x3.hpp>
#include <pugixml.hpp>

#include "formats/topology_import/source_graph.h"

namespace pomona {
namespace {

// GML writes characters outside ASCII, and quotes, as XML character references.
std::string decode_references(const std::string& text) {
  pugi::xml_document fragment;
  const bool is_markup = text.find('<') != std::string::npos;
  return !is_markup && fragment.load_string(text.c_str(), pugi::parse_escapes | pugi::parse_fragment)
             ? fragment.text().get()
             : text;
}

// Reads the file before GraphBuilder does, and stores nothing. Each function returns false past a limit.
class LimitChecker {
 public:
  bool set_key(std::string_view key) {
    key_ = key;
    return check_size(key.size());
  }

  bool open_list() {
    if (++depth_ == kElementDepth) {
      node_count_ += key_ == "node" ? 1 : 0;
      edge_count_ += key_ == "edge" ? 1 : 0;
      attribute_count_ = 0;
      error_ = find_graph_size_error(node_count_, edge_count_);
    } else if (depth_ > kMaxDepth) {
      error_ = fmt::format("the lists are nested deeper than the limit of {} levels", kMaxDepth);
    }
    return !error_ && (depth_ != kElementDepth + 1 || count_attribute());
  }

  bool close_list() { return depth_-- > 0; }
  bool set_value(std::string_view text) {
    return check_size(text.size()) && (depth_ != kElementDepth || count_attribute());
  }
  [[nodiscard]] const std::optional<std::string>& get_error() const { return error_; }

 private:
  static constexpr int kElementDepth = 2;
  static constexpr int kMaxDepth = 32;

  bool check_size(std::size_t size) {
    if (size > kMaxAttributeBytes) {
      error_ = fmt::format("a key or a value exceeds the limit of {} MiB", kMaxAttributeBytes >> 20U);
    }
    return !error_;
  }

  bool count_attribute() {
    if (++attribute_count_ > kMaxAttributeCount) {
      error_ = fmt::format("a node or an edge exceeds the limit of {} attributes", kMaxAttributeCount);
    }
    return !error_;
  }

  std::string_view key_;
  int depth_ = 0;
  std::size_t node_count_ = 0;
  std::size_t edge_count_ = 0;
  std::size_t attribute_count_ = 0;  // Of the open node or edge.
  std::optional<std::string> error_;
};

class GraphBuilder {
 public:
  bool set_key(std::string_view key) {
    key_ = key;
    return true;
  }

  // These two return false if the bracket is not valid in a file of one graph.
  bool open_list() {
    if (find_open_elements() != nullptr) {
      set_value("(a nested list)");  // So that the import names it as ignored.
    }
    open_lists_.push_back(key_);
    if (std::vector<SourceElement>* elements = find_open_elements()) {
      elements->emplace_back(fmt::format("{} {}", key_, elements->size() + 1));
    }
    return !is_in_graph(1) || !std::exchange(has_graph_, true);
  }

  bool close_list() {
    if (open_lists_.empty()) {
      return false;
    }
    open_lists_.pop_back();
    return true;
  }

  bool set_value(std::string_view text) {
    const std::string value = decode_references(std::string(text));
    if (value == "_networkx_list_start") {  // NetworkX writes this before the element of a list of one.
      return true;
    }
    if (std::vector<SourceElement>* elements = find_open_elements()) {
      // A key that occurs several times is a list.
      elements->back().append_attribute(key_, value);
    } else if (is_in_graph(1) && key_ == "directed") {
      graph_.is_directed = value != "0";
    } else if (is_in_graph(1) && key_ == "label") {
      graph_.name = value;
    }
    return true;
  }

  ParsedGraph take_graph() {
    if (!has_graph_ || !open_lists_.empty()) {
      return tl::make_unexpected(has_graph_ ? "the file ends before its last \"]\"" : "expected \"graph [\"");
    }
    return std::move(graph_);
  }

 private:
  [[nodiscard]] bool is_in_graph(std::size_t depth) const {
    return open_lists_.size() == depth && open_lists_.front() == "graph";
  }

  std::vector<SourceElement>* find_open_elements() {
    if (is_in_graph(2) && open_lists_.back() == "node") {
      return &graph_.nodes;
    }
    return is_in_graph(2) && open_lists_.back() == "edge" ? &graph_.edges : nullptr;
  }

  std::string key_;
  std::vector<std::string> open_lists_;
  bool has_graph_ = false;
  SourceGraph graph_;
};

// Calls `builder` for each token. Returns the offset at which the syntax is invalid or `builder` has failed.
std::size_t parse_tokens(std::string_view text, auto& builder) {
  namespace x3 = boost::spirit::x3;
  const auto get_text = [](auto& context) {
    return std::string_view(_attr(context).begin(), _attr(context).end());
  };
  const auto handle_key = [&](auto& context) { _pass(context) = builder.set_key(get_text(context)); };
  const auto handle_value = [&](auto& context) { _pass(context) = builder.set_value(get_text(context)); };
  const auto handle_open = [&](auto& context) { _pass(context) = builder.open_list(); };
  const auto handle_close = [&](auto& context) { _pass(context) = builder.close_list(); };

  const auto skipper = x3::char_(" \t\r\n") | x3::lit("\xEF\xBB\xBF") | ('#' >> *~x3::char_("\r\n"));
  const auto key = x3::lexeme[x3::raw[x3::char_("a-zA-Z_") >> *x3::char_("a-zA-Z0-9_")][handle_key]];
  const auto number = x3::lexeme[x3::raw[x3::double_][handle_value] >> !x3::char_("a-zA-Z0-9_.,")];
  const auto string = x3::lexeme['"' >> x3::raw[*~x3::char_('"')][handle_value] >> '"'];
  const auto entry = (key >> (x3::lit('[')[handle_open] | string | number)) | x3::lit(']')[handle_close];

  std::string_view::const_iterator position = text.begin();
  x3::phrase_parse(position, text.end(), *entry, skipper);
  return position - text.begin();
}

}  // namespace

ParsedGraph parse_gml(std::string_view text) {
  LimitChecker checker;
  GraphBuilder builder;
  std::size_t offset = parse_tokens(text, checker);
  if (offset == text.size()) {
    offset = parse_tokens(text, builder);
  }
  if (offset != text.size()) {
    return tl::unexpected(fmt::format(
        "line {}: {}", 1 + std::ranges::count(text.substr(0, offset), '\n'),
        checker.get_error().value_or(
            "expected a key with a number, a quoted string or a list, inside one \"graph [ ]\"")));
  }
  return builder.take_graph();
}

}  // namespace pomona
