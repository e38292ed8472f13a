#include "formats/api/response_json.h"

#include <simdjson.h>

#include "formats/api/record_schema.h"
#include "formats/api/schema.h"

namespace pomona {
namespace {

namespace dom = simdjson::dom;

// The counterpart of codec::TreeNode. It is valid until its parser reads another document.
class ResponseNode {
 public:
  explicit ResponseNode(dom::element element) : element_(element) {}

  [[nodiscard]] bool is_null() const { return element_.is_null(); }
  [[nodiscard]] bool is_object() const { return element_.is_object(); }
  [[nodiscard]] bool is_array() const { return element_.is_array(); }
  [[nodiscard]] std::size_t count_elements() const { return dom::array(element_).size(); }
  [[nodiscard]] std::string format_value() const { return simdjson::minify(element_); }
  [[nodiscard]] std::optional<bool> get_flag() const { return get_value<bool>(); }
  [[nodiscard]] std::optional<std::string_view> get_string() const { return get_value<std::string_view>(); }

  [[nodiscard]] std::optional<codec::Number> get_number() const {
    switch (element_.type()) {
      case dom::element_type::INT64:
        return get_value<std::int64_t>();
      case dom::element_type::UINT64:
        return get_value<std::uint64_t>();
      default:
        return get_value<double>();
    }
  }

  [[nodiscard]] std::optional<ResponseNode> find_field(std::string_view key) const {
    dom::element field;
    return element_[key].get(field) == simdjson::SUCCESS ? std::optional(ResponseNode(field)) : std::nullopt;
  }

  void for_each_field(const auto& visit) const {
    for (const dom::key_value_pair field : dom::object(element_)) {
      visit(field.key, ResponseNode(field.value));
    }
  }

  void for_each_element(const auto& visit) const {
    for (const dom::element element : dom::array(element_)) {
      visit(ResponseNode(element));
    }
  }

 private:
  template <typename Value>
  [[nodiscard]] std::optional<Value> get_value() const {
    Value value{};
    return element_.get(value) == simdjson::SUCCESS ? std::optional(value) : std::nullopt;
  }

  dom::element element_;
};

Decoded<ResponseNode> parse_document(std::string_view text) {
  thread_local dom::parser parser;  // It keeps its buffers, so most documents need no allocation.
  dom::element root;
  if (const auto error = parser.parse(text.data(), text.size()).get(root); error != simdjson::SUCCESS) {
    return tl::unexpected(fmt::format("invalid JSON: {}", simdjson::error_message(error)));
  }
  return ResponseNode(root);
}

}  // namespace

template <typename Value>
Decoded<Value> parse_response_json(std::string_view text, std::string_view key) {
  return parse_document(text).and_then(
      [&](ResponseNode root) { return codec::Decoder<ResponseNode>::decode_value<Value>(root, key); });
}

template Decoded<ErrorBody> parse_response_json(std::string_view, std::string_view);
template Decoded<BatchLineBody> parse_response_json(std::string_view, std::string_view);
template Decoded<OutagePage> parse_response_json(std::string_view, std::string_view);
template Decoded<AvailabilityReport> parse_response_json(std::string_view, std::string_view);
template Decoded<ChangeList> parse_response_json(std::string_view, std::string_view);
template Decoded<std::vector<DrainView>> parse_response_json(std::string_view, std::string_view);
template Decoded<TunnelView> parse_response_json(std::string_view, std::string_view);
template Decoded<TunnelResult> parse_response_json(std::string_view, std::string_view);
template Decoded<PathPreview> parse_response_json(std::string_view, std::string_view);
template Decoded<TraceResult> parse_response_json(std::string_view, std::string_view);
template Decoded<DatabaseView> parse_response_json(std::string_view, std::string_view);
template Decoded<StatusView> parse_response_json(std::string_view, std::string_view);
template Decoded<ForwardingView> parse_response_json(std::string_view, std::string_view);
template Decoded<EventPage> parse_response_json(std::string_view, std::string_view);
template Decoded<std::vector<TunnelView>> parse_response_json(std::string_view, std::string_view);
template Decoded<std::vector<LinkView>> parse_response_json(std::string_view, std::string_view);
template Decoded<std::vector<RouteView>> parse_response_json(std::string_view, std::string_view);
template Decoded<std::vector<Drain>> parse_response_json(std::string_view, std::string_view);

}  // namespace pomona
