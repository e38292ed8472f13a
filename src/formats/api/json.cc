#include "formats/api/json.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>
#include <set>
#include <vector>

namespace pomona {
namespace {

constexpr std::size_t kMaxNestingDepth = 32;

// Checks a text before any tree is built for it. The library's parser callback could do the same in one pass,
// but it scans an array again after each of its objects, which takes quadratic time.
class StructureChecker final : public nlohmann::json_sax<Json> {
 public:
  explicit StructureChecker(const JsonLimits& limits) : limits_(limits) {}

  [[nodiscard]] const std::string& get_problem() const { return problem_; }

  bool null() override { return count_value(); }
  bool boolean(bool /*value*/) override { return count_value(); }
  bool number_integer(number_integer_t /*value*/) override { return count_value(); }
  bool number_unsigned(number_unsigned_t /*value*/) override { return count_value(); }
  bool number_float(number_float_t /*value*/, const string_t& /*text*/) override { return count_value(); }
  bool string(string_t& value) override { return count_value() && check_length(value); }
  bool binary(binary_t& /*value*/) override { return count_value(); }
  bool start_object(std::size_t /*size*/) override { return enter_container(); }
  bool start_array(std::size_t /*size*/) override { return enter_container(); }
  bool end_object() override { return leave_container(); }
  bool end_array() override { return leave_container(); }

  bool key(string_t& name) override {
    if (keys_by_depth_.back().size() >= limits_.max_field_count) {
      return report_problem(fmt::format("an object has more than {} fields", limits_.max_field_count));
    }
    return check_length(name) && (keys_by_depth_.back().insert(name).second ||
                                  report_problem(fmt::format("the field \"{:.80}\" appears twice", name)));
  }

  bool parse_error(std::size_t /*position*/, const std::string& /*token*/,
                   const Json::exception& error) override {
    const std::string_view message = error.what();  // "[json.exception.ID] TEXT"
    return report_problem(fmt::format("invalid JSON: {:.200}", message.substr(message.find(' ') + 1)));
  }

 private:
  bool count_value() {
    return ++value_count_ <= limits_.max_value_count ||
           report_problem(fmt::format("the JSON has more than {} values", limits_.max_value_count));
  }

  bool check_length(const std::string& text) {
    return text.size() <= limits_.max_string_bytes ||
           report_problem(fmt::format("the string \"{:.40}...\" is longer than {} bytes", text,
                                      limits_.max_string_bytes));
  }

  bool enter_container() {
    if (!count_value()) {
      return false;
    }
    keys_by_depth_.emplace_back();
    return keys_by_depth_.size() <= kMaxNestingDepth ||
           report_problem(fmt::format("the JSON is nested deeper than {} levels", kMaxNestingDepth));
  }

  bool leave_container() {
    keys_by_depth_.pop_back();
    return true;
  }

  bool report_problem(std::string problem) {
    problem_ = std::move(problem);
    return false;
  }

  JsonLimits limits_;
  std::size_t value_count_ = 0;
  std::vector<std::set<std::string>> keys_by_depth_;
  std::string problem_;
};

}  // namespace

Decoded<Json> parse_json(std::string_view text) {
  return parse_limited_json(text, {});
}

Decoded<Json> parse_limited_json(std::string_view text, const JsonLimits& limits) {
  return check_json(text, limits).and_then([&] { return Decoded<Json>(tl::in_place, Json::parse(text)); });
}

Decoded<void> check_json(std::string_view text, const JsonLimits& limits) {
  // The library takes a null byte for the end of the text, and would ignore the rest.
  if (const std::size_t index = text.find('\0'); index != std::string_view::npos) {
    return tl::unexpected(fmt::format("invalid JSON: byte {} is a null byte", index + 1));
  }
  StructureChecker checker(limits);
  if (!Json::sax_parse(text, &checker)) {
    return tl::unexpected(checker.get_problem());
  }
  return {};
}

std::string format_json(const Json& json, int indent) {
  return json.dump(indent, ' ', /*ensure_ascii=*/false, Json::error_handler_t::replace);
}

}  // namespace pomona
