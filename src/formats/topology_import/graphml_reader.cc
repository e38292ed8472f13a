#include <fmt/core.h>

#include <algorithm>
#include <pugixml.hpp>
#include <set>

#include "formats/topology_import/source_graph.h"

namespace pomona {
namespace {

// The <key> elements, by ID. IDs differ between files, so an attribute is known by its attr.name.
using Keys = std::map<std::string_view, pugi::xml_node>;

// Returns the character data of `element`. Each comment, CDATA section and processing instruction starts a
// new text node.
std::string read_text(const pugi::xml_node& element) {
  std::string text;
  for (const pugi::xml_node& child : element.children()) {
    if (child.type() == pugi::node_pcdata || child.type() == pugi::node_cdata) {
      text += child.value();
    }
  }
  return text;
}

SourceElement read_element(const pugi::xml_node& node, const Keys& keys, std::string location) {
  SourceElement element(std::move(location));
  std::set<std::string_view> given_keys;
  for (const pugi::xml_node& data : node.children("data")) {
    given_keys.insert(data.attribute("key").value());
  }
  for (const auto& [id, key] : keys) {
    const std::string_view domain = key.attribute("for").as_string("all");
    // Even an empty <data> replaces the default.
    if ((domain == "all" || domain == node.name()) && !given_keys.contains(id)) {
      element.set_attribute(key.attribute("attr.name").value(), read_text(key.child("default")));
    }
  }
  for (const pugi::xml_node& data : node.children("data")) {
    const char* id = data.attribute("key").value();
    const auto key = keys.find(id);
    element.set_attribute(key == keys.end() ? id : key->second.attribute("attr.name").as_string(id),
                          read_text(data));
    // yEd keeps a node's label among its graphics.
    const pugi::xml_node label = data.find_node(
        [](const pugi::xml_node& child) { return std::string_view(child.name()).ends_with(":NodeLabel"); });
    if (element.get_attribute("label").empty()) {
      element.set_attribute("label", read_text(label));
    }
  }
  // These come last, since a file may also have <data> of the same name.
  for (const char* name : {"id", "source", "target"}) {
    element.set_attribute(name, node.attribute(name).value());
  }
  element.use_attribute("id");  // That of an edge is only syntax.
  return element;
}

// Each tag and each attribute becomes a node of the XML tree, whose size this bounds.
std::optional<std::string> find_markup_size_error(std::string_view text) {
  constexpr std::ptrdiff_t kMaxMarkupCount = 10'000'000;
  if (std::ranges::count(text, '<') + std::ranges::count(text, '=') > kMaxMarkupCount) {
    return fmt::format("the file exceeds the limit of {} XML tags and attributes", kMaxMarkupCount);
  }
  return std::nullopt;
}

std::size_t count_children(const pugi::xml_node& parent, const char* name) {
  const auto children = parent.children(name);
  return std::distance(children.begin(), children.end());
}

std::optional<std::string> find_limit_error(const pugi::xml_node& root, const pugi::xml_node& graph) {
  if (count_children(root, "key") > kMaxAttributeCount) {
    return fmt::format("the file exceeds the limit of {} attributes", kMaxAttributeCount);
  }
  const auto is_too_long = [](const pugi::xml_node& node) {
    const std::string_view name = node.name();
    return (name == "data" || name == "default") && read_text(node).size() > kMaxAttributeBytes;
  };
  if (!root.find_node(is_too_long).empty()) {
    return fmt::format("a value exceeds the limit of {} MiB", kMaxAttributeBytes >> 20U);
  }
  return find_graph_size_error(count_children(graph, "node"), count_children(graph, "edge"));
}

}  // namespace

ParsedGraph parse_graphml(std::string_view text) {
  if (const auto error = find_markup_size_error(text)) {
    return tl::unexpected(*error);
  }
  pugi::xml_document document;
  // White space between two comments or CDATA sections separates the names of a list.
  constexpr unsigned kParseOptions = pugi::parse_default | pugi::parse_ws_pcdata;
  if (const pugi::xml_parse_result result = document.load_buffer(text.data(), text.size(), kParseOptions);
      !result) {
    return tl::unexpected(fmt::format(
        "line {}: {}", 1 + std::ranges::count(text.substr(0, result.offset), '\n'), result.description()));
  }
  const pugi::xml_node root = document.child("graphml");
  const pugi::xml_node graph_node = root.child("graph");
  if (graph_node.empty() || !graph_node.next_sibling("graph").empty() ||
      !graph_node.child("hyperedge").empty()) {
    return tl::make_unexpected("expected <graphml> with exactly one <graph>, without <hyperedge>");
  }
  if (const auto error = find_limit_error(root, graph_node)) {
    return tl::unexpected(*error);
  }
  Keys keys;
  for (const pugi::xml_node& key : root.children("key")) {
    keys.emplace(key.attribute("id").value(), key);
  }
  SourceGraph graph{.name = read_element(graph_node, keys, "").get_attribute("label")};
  for (const pugi::xml_node& node : graph_node.children("node")) {
    graph.nodes.push_back(read_element(node, keys, fmt::format("node {}", graph.nodes.size() + 1)));
    if (!node.child("graph").empty()) {
      return tl::unexpected(fmt::format("node {}: a nested <graph> is not supported", graph.nodes.size()));
    }
  }
  const bool is_directed_by_default =
      std::string_view(graph_node.attribute("edgedefault").value()) == "directed";
  std::set<bool> edge_kinds;
  for (const pugi::xml_node& edge : graph_node.children("edge")) {
    graph.edges.push_back(read_element(edge, keys, fmt::format("edge {}", graph.edges.size() + 1)));
    edge_kinds.insert(edge.attribute("directed").as_bool(is_directed_by_default));
  }
  if (edge_kinds.size() > 1) {
    return tl::make_unexpected("the graph mixes directed and undirected edges");
  }
  graph.is_directed = edge_kinds.contains(true);
  return graph;
}

}  // namespace pomona
