#include "daemon/http/response.h"

#include <fmt/core.h>

#include "formats/api/bodies.h"

namespace pomona {
namespace {

HttpResponse make_json_response(unsigned status, const std::string& body) {
  return {.status = status, .body = body.empty() ? "" : body + '\n'};
}

void add_entity_tag(HttpResponse& response, const TunnelView& tunnel) {
  response.headers.emplace_back("ETag", fmt::format("\"{}\"", tunnel.revision));
}

}  // namespace

HttpResponse make_reply_response(const Reply& reply) {
  HttpResponse response = make_json_response(get_http_status(reply), format_reply_body(reply));
  if (reply && std::holds_alternative<TunnelResult>(*reply)) {
    add_entity_tag(response, std::get<TunnelResult>(*reply).tunnel);
  } else if (!reply && reply.error().is_postponed) {
    response.headers.emplace_back("Retry-After", "1");
  }
  return response;
}

HttpResponse make_tunnel_response(const TunnelView& tunnel) {
  HttpResponse response = make_json_response(200, format_as_json(tunnel));
  add_entity_tag(response, tunnel);
  return response;
}

}  // namespace pomona
