#include "daemon/http/call.h"

#include <charconv>

#include "formats/api/bodies.h"

namespace pomona {
namespace {

std::optional<std::uint64_t> parse_unsigned(std::string_view text, int base = 10) {
  std::uint64_t number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number, base);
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

std::optional<std::uint64_t> Call::get_hex_number(std::string_view name) const {
  const std::optional<std::string> text = find_parameter(name);
  const std::optional<std::uint64_t> number = text ? parse_unsigned(*text, 16) : std::nullopt;
  if (text && !number) {
    throw InvalidRequest(fmt::format("{}: expected 16 hexadecimal digits, got \"{:.80}\"", name, *text));
  }
  return number;
}

std::optional<std::uint64_t> Call::get_expected_revision() const {
  const auto if_match = request.preconditions.find("If-Match");
  const auto if_none_match = request.preconditions.find("If-None-Match");
  if (if_none_match != request.preconditions.end() && request.method != "GET") {
    if (request.method != "PUT" || if_none_match->second != "*" || if_match != request.preconditions.end()) {
      throw InvalidRequest("If-None-Match: expected *, on a PUT without If-Match");
    }
    return kNoRevision;
  }
  if (if_match == request.preconditions.end()) {
    return std::nullopt;
  }
  const std::string_view tag = if_match->second;
  if (tag == "*") {
    return kAnyRevision;
  }
  const bool is_quoted = tag.size() >= 2 && tag.starts_with('"') && tag.ends_with('"');
  const auto revision = parse_unsigned(is_quoted ? tag.substr(1, tag.size() - 2) : tag);
  if (!revision) {
    throw InvalidRequest(fmt::format("If-Match: expected * or one revision, such as \"3\", got {:.80}", tag));
  }
  if (revision == kNoRevision || revision == kAnyRevision) {
    throw InvalidRequest(fmt::format("If-Match: no tunnel has revision {}", *revision),
                         ErrorCode::kRevisionMismatch);
  }
  return revision;
}

PutTunnel Call::get_tunnel_write(std::string name) const {
  const std::optional<std::uint64_t> expected_revision = get_expected_revision();
  if (!document || !document->contains("revision")) {
    auto [spec, restore] = get_body<TunnelBody>();
    return {.name = std::move(name),
            .spec = std::move(spec),
            .expected_revision = expected_revision,
            .restore = std::move(restore)};
  }
  Json fields = *document;
  const Json revision = fields["revision"];
  if (fields.contains("name") && fields["name"] != name) {
    throw InvalidRequest(fmt::format("name: expected \"{}\", as in the path", name));
  }
  if (!revision.is_number_unsigned() || revision == kNoRevision || revision == kAnyRevision) {
    throw InvalidRequest("revision: expected the revision of a tunnel");
  }
  if (expected_revision && expected_revision != kAnyRevision && revision != *expected_revision) {
    throw InvalidRequest("revision contradicts If-Match or If-None-Match");
  }
  const Json result_fields = encode_json(TunnelResult{});
  const Json request_fields = encode_json(TunnelSpec{});
  for (const auto& field : result_fields.items()) {
    if (!request_fields.contains(field.key())) {
      fields.erase(field.key());
    }
  }
  return {std::move(name), require_decoded(decode_json<TunnelSpec>(fields)), revision.get<std::uint64_t>()};
}

ApiBackend::ReplyHandler Call::make_reply_handler() const {
  return [handler = respond](const Reply& reply) { handler(make_reply_response(reply)); };
}

void Call::submit_command(Command command) const {
  std::visit(
      [this](auto& alternative) {
        if constexpr (requires { alternative.user; }) {
          alternative.user = request.user;
        }
      },
      command);
  services.backend.submit_command(std::move(command), make_reply_handler(), request.is_abandoned);
}

}  // namespace pomona
