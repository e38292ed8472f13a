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
  [[nodiscard]] const std::string& get_problem() const { return problem_; }

  bool null() override { return true; }
  bool boolean(bool /*value*/) override { return true; }
  bool number_integer(number_integer_t /*value*/) override { return true; }
  bool number_unsigned(number_unsigned_t /*value*/) override { return true; }
  bool number_float(number_float_t /*value*/, const string_t& /*text*/) override { return true; }
  bool string(string_t& /*value*/) override { return true; }
  bool binary(binary_t& /*value*/) override { return true; }
  bool start_object(std::size_t /*size*/) override { return enter_container(); }
  bool start_array(std::size_t /*size*/) override { return enter_container(); }
  bool end_object() override { return leave_container(); }
  bool end_array() override { return leave_container(); }

  bool key(string_t& name) override {
    return keys_by_depth_.back().insert(name).second ||
           report_problem(fmt::format("the field \"{:.80}\" appears twice", name));
  }

  bool parse_error(std::size_t /*position*/, const std::string& /*token*/,
                   const Json::exception& error) override {
    const std::string_view message = error.what();  // "[json.exception.ID] TEXT"
    return report_problem(fmt::format("invalid JSON: {:.200}", message.substr(message.find(' ') + 1)));
  }

 private:
  bool enter_container() {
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

  std::vector<std::set<std::string>> keys_by_depth_;
  std::string problem_;
};

}  // namespace

Decoded<Json> parse_json(std::string_view text) {
  // The library takes a null byte for the end of the text, and would ignore the rest.
  if (const std::size_t index = text.find('\0'); index != std::string_view::npos) {
    return tl::unexpected(fmt::format("invalid JSON: byte {} is a null byte", index + 1));
  }
  StructureChecker checker;
  if (!Json::sax_parse(text, &checker)) {
    return tl::unexpected(checker.get_problem());
  }
  return Decoded<Json>(tl::in_place, Json::parse(text));
}

std::string format_json(const Json& json, int indent) {
  return json.dump(indent, ' ', /*ensure_ascii=*/false, Json::error_handler_t::replace);
}

}  // namespace pomona
