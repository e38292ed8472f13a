// The response to GET /v1/tunnels. It reads the tunnels in pages, in the order of their names, so neither the
// time of a step nor the memory of a slow client depends on their number.
#pragma once

#include "daemon/http/backend.h"
#include "daemon/http/response.h"

namespace pomona {

inline constexpr std::size_t kTunnelsPerPage = 128;

HttpResponse make_tunnel_list_response(ApiBackend& backend);

}  // namespace pomona
