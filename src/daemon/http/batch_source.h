// The response to POST /v1/tunnel-batches: one JSON line for each tunnel, sent as it finishes.
#pragma once

#include "daemon/http/backend.h"
#include "daemon/http/response.h"

namespace pomona {

inline constexpr std::size_t kMaxBatchSize = 20'000;

// Refuses a malformed batch as a whole. An invalid tunnel gets an error line, and the others proceed. Only
// the response's source uses `backend` and `is_abandoned`, so any thread may call this function.
HttpResponse make_batch_response(ApiBackend& backend, std::string_view body,
                                 std::function<bool()> is_abandoned, const std::string& user = "",
                                 bool is_from_backup = false);

}  // namespace pomona
