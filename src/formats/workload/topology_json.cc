#include "formats/workload/topology_json.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

namespace pomona {
namespace {

constexpr JsonLimits kFileLimits{.max_value_count = kMaxTopologyValues, .max_field_count = 100'000};
constexpr std::size_t kMaxTokenBytes = std::size_t{1} << 20U;
// Without the annotations of a router. A link with 64 names in each list has about 220.
constexpr std::size_t kMaxEntryValueCount = 1000;

// The parser makes several copies of a string or a number before its caller can check the length.
bool has_long_token(std::string_view text) {
  bool is_in_string = false;
  for (std::size_t index = 0, token_start = 0; index < text.size(); ++index) {
    if (text[index] == '"' || (!is_in_string && text[index] == ',')) {
      is_in_string = text[index] == '"' && !is_in_string;
      token_start = index;
    } else if (index - token_start > kMaxTokenBytes) {
      return true;
    }
    index += text[index] == '\\' ? 1 : 0;
  }
  return false;
}

// The callback of the parser. Each event that it answers with false is left out of the tree.
class EntryCollector {
 public:
  explicit EntryCollector(TopologyDecoder decode) : decode_(decode) {}

  bool handle_event(int depth, Json::parse_event_t event, Json& parsed) {
    using Event = Json::parse_event_t;
    const bool is_start = event == Event::object_start || event == Event::array_start;
    if (event == Event::key) {
      return handle_key(depth, parsed.get_ref<const std::string&>());
    }
    if (depth == 0) {
      return true;
    }
    if (depth == kSectionDepth && !has_section_) {
      return false;  // The document is an array.
    }
    if (depth == kSectionDepth) {
      is_in_list_ = event == Event::array_start && (section_ == "routers" || section_ == "links");
      return true;
    }
    if (!is_in_list_) {
      return false;  // The type of the enclosing value is enough for its error.
    }
    if (depth == kEntryDepth && (is_start || event == Event::value)) {
      ++(section_ == "routers" ? router_count_ : link_count_);
      entry_value_count_ = 0;
      is_in_annotation_ = false;
    }
    if (depth == kEntryDepth && !is_start) {
      add_entry(std::move(parsed));
      return false;
    }
    return !error_ && !is_in_annotation_ && count_entry_value();
  }

  Decoded<Topology> take_topology(const Json& document) {
    if (auto error = find_topology_size_error(router_count_, link_count_)) {
      return tl::unexpected(std::move(*error));
    }
    if (error_) {
      return tl::unexpected(*error_);
    }
    return decode_(document).map([&](Topology topology) {
      topology.routers = std::move(routers_);
      topology.links = std::move(links_);
      return topology;
    });
  }

 private:
  static constexpr int kSectionDepth = 1;
  static constexpr int kEntryDepth = 2;

  bool handle_key(int depth, const std::string& key) {
    if (depth == kSectionDepth) {
      section_ = key;
      has_section_ = true;
      return true;
    }
    if (depth == kEntryDepth + 1 && section_ == "routers") {
      is_in_annotation_ = key != "name" && key != "site" && key != "latitude" && key != "longitude";
    }
    return is_in_list_ && !error_ && !is_in_annotation_;
  }

  [[nodiscard]] std::string format_entry_path() const {
    return fmt::format("{}[{}]", section_, (section_ == "routers" ? router_count_ : link_count_) - 1);
  }

  bool count_entry_value() {
    if (++entry_value_count_ > kMaxEntryValueCount) {
      error_ = fmt::format("{} exceeds the limit of {} values", format_entry_path(), kMaxEntryValueCount);
    }
    return !error_;
  }

  void add_entry(Json entry) {
    if (error_) {
      return;
    }
    Json document{{"routers", Json::array()}, {"links", Json::array()}};
    document[section_].push_back(std::move(entry));
    Decoded<Topology> decoded = decode_(document);
    if (!decoded) {
      error_ = format_entry_path() + decoded.error().substr(decoded.error().find(']') + 1);
      return;
    }
    std::ranges::move(decoded->routers, std::back_inserter(routers_));
    std::ranges::move(decoded->links, std::back_inserter(links_));
    error_ = find_topology_size_error(routers_.size(), links_.size());
  }

  TopologyDecoder decode_;
  std::string section_;  // The key of the document whose value is being read.
  bool has_section_ = false;
  bool is_in_list_ = false;
  bool is_in_annotation_ = false;
  std::size_t entry_value_count_ = 0;
  std::size_t router_count_ = 0;
  std::size_t link_count_ = 0;
  std::vector<TopologyRouter> routers_;
  std::vector<TopologyLink> links_;
  std::optional<std::string> error_;
};

}  // namespace

Decoded<Topology> parse_topology_json(std::string_view text, TopologyDecoder decode) {
  if (has_long_token(text)) {
    return tl::unexpected(fmt::format("a JSON value exceeds the limit of {} MiB", kMaxTokenBytes >> 20U));
  }
  return check_json(text, kFileLimits).and_then([&] {
    EntryCollector collector(decode);
    return collector.take_topology(
        Json::parse(text, std::bind_front(&EntryCollector::handle_event, &collector)));
  });
}

}  // namespace pomona
