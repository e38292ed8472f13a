#include "http/server/header_fields.h"

#include <fmt/chrono.h>

#include <algorithm>

#include "formats/api/target.h"

namespace pomona {
namespace {

namespace http = boost::beast::http;
using boost::beast::iequals;

const std::string& get_date() {
  thread_local std::pair<std::time_t, std::string> cached;
  if (const std::time_t now = std::time(nullptr); now != cached.first) {
    cached = {now, fmt::format("{:%a, %d %b %Y %H:%M:%S} GMT", fmt::gmtime(now))};
  }
  return cached.second;
}

}  // namespace

Credentials read_credentials(const RequestHeader& header) {
  const boost::beast::string_view scheme = "Bearer ";
  const boost::beast::string_view authorization = header[http::field::authorization];
  const bool has_token = iequals(authorization.substr(0, scheme.size()), scheme);
  return {.host = std::string(header[http::field::host]),
          .token = has_token ? std::string(authorization.substr(scheme.size())) : ""};
}

// See RFC 9112, section 3.2. The value is a host of RFC 3986, which may be empty, and an optional port.
bool has_valid_host(const RequestHeader& header) {
  if (header.count(http::field::host) != 1) {
    return header.count(http::field::host) == 0 && header.version() < kHttp11;
  }
  std::string_view host(header[http::field::host].data(), header[http::field::host].size());
  if (const std::size_t index = host.find_last_not_of("0123456789");
      index < host.size() && host[index] == ':') {
    host = host.substr(0, index);
  }
  const bool is_ip_literal = host.starts_with('[') && host.ends_with(']');
  return std::ranges::all_of(
      is_ip_literal ? host.substr(1, host.size() - 2) : host, [&](unsigned char character) {
        return std::isalnum(character) != 0 || (is_ip_literal && character == ':') ||
               std::string_view("-._~%!$&'()*+,;=").find(static_cast<char>(character)) !=
                   std::string_view::npos;
      });
}

// Beast would take the body of any other transfer coding for the next request (RFC 9112, section 6.3).
bool has_known_body_length(const RequestHeader& header) {
  const std::size_t coding_count = header.count(http::field::transfer_encoding);
  return coding_count == 0 || (coding_count == 1 && header.version() >= kHttp11 &&
                               iequals(header[http::field::transfer_encoding], "chunked"));
}

// This precedes the body, because Beast adds trailer fields to the header.
HttpRequest copy_request_header(const RequestHeader& header) {
  HttpRequest request{
      .method = header.method() == http::verb::head ? "GET" : std::string(header.method_string()),
      .target = std::string(header.target()),
      .router_name = std::string(header[kRouterNameField]),
      .is_from_backup = header[kFromBackupField] == "true"};
  for (const auto& field : header) {
    if (iequals(field.name_string().substr(0, 3), "If-") || field.name() == http::field::if_) {
      const auto name = field.name() == http::field::unknown ? field.name_string() : to_string(field.name());
      const auto [entry, is_new] = request.preconditions.try_emplace(std::string(name));
      entry->second.append(is_new ? "" : ", ").append(field.value().data(), field.value().size());
    }
  }
  return request;
}

void fill_header(http::response<http::buffer_body>& message, const HttpResponse& response) {
  message.result(response.status);
  message.set(http::field::date, get_date());
  message.set(http::field::cache_control, "no-store");
  if (message.result() != http::status::no_content) {
    message.set(http::field::content_type, {response.content_type.data(), response.content_type.size()});
  }
  for (const auto& [name, value] : response.headers) {
    message.set({name.data(), name.size()}, value);
  }
}

}  // namespace pomona
