#include "daemon/http/call.h"

#include <charconv>

namespace pomona {
namespace {

std::optional<std::uint64_t> parse_unsigned(std::string_view text) {
  std::uint64_t number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  return error == std::errc{} && end == text.end() ? std::optional(number) : std::nullopt;
}

}  // namespace

std::string Call::get_name(std::size_t index) const {
  const std::string& name = target.segments.at(index);
  if (!is_valid_name(name)) {
    throw InvalidRequest(fmt::format("the name \"{:.80}\" does not match {}", name, kNamePattern));
  }
  return name;
}

std::optional<std::string> Call::find_parameter(std::string_view name) const {
  const auto parameter = target.parameters.find(name);
  return parameter == target.parameters.end() ? std::nullopt : std::optional(parameter->second);
}

bool Call::get_flag(std::string_view name, bool default_value) const {
  const std::optional<std::string> text = find_parameter(name);
  if (text && text != "true" && text != "false") {
    throw InvalidRequest(fmt::format("{}: expected true or false, got \"{:.80}\"", name, *text));
  }
  return text ? text == "true" : default_value;
}

std::uint64_t Call::get_number(std::string_view name, std::uint64_t maximum) const {
  const std::string text = find_parameter(name).value_or("0");
  const std::optional<std::uint64_t> number = parse_unsigned(text);
  if (!number || *number > maximum) {
    throw InvalidRequest(
        fmt::format("{}: expected a whole number from 0 to {}, got \"{:.80}\"", name, maximum, text));
  }
  return *number;
}

std::optional<std::uint64_t> Call::get_expected_revision() const {
  if (!request.if_match) {
    return std::nullopt;
  }
  const std::string_view tag = *request.if_match;
  const bool is_quoted = tag.size() >= 2 && tag.starts_with('"') && tag.ends_with('"');
  if (const auto revision = parse_unsigned(is_quoted ? tag.substr(1, tag.size() - 2) : tag)) {
    return revision;
  }
  throw InvalidRequest(fmt::format("If-Match: expected one revision, such as \"3\", got {:.80}", tag));
}

ApiBackend::ReplyHandler Call::make_reply_handler() const {
  return [handler = respond](const Reply& reply) { handler(make_reply_response(reply)); };
}

void Call::submit_command(Command command) const {
  services.backend.submit_command(std::move(command), make_reply_handler());
}

}  // namespace pomona
