// The responses that carry a router's results.
#pragma once

#include "core/model/commands.h"
#include "http/server/service.h"

namespace pomona {

inline constexpr std::string_view kJsonLinesType = "application/x-ndjson";

HttpResponse make_reply_response(const Reply& reply);
HttpResponse make_tunnel_response(const TunnelView& tunnel);

}  // namespace pomona
