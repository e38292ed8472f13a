// The request and response bodies that have no counterpart in core/model, and the HTTP form of a Reply.
#pragma once

#include "core/model/commands.h"
#include "core/model/emulation_state.h"
#include "formats/api/json.h"

namespace pomona {

// Bounds expiry_ms, so that its conversion to a deadline cannot overflow.
inline constexpr std::chrono::milliseconds kMaxLoadExpiry = std::chrono::days(365);

// PUT /v1/tunnels/NAME
struct TunnelBody {
  TunnelSpec spec;
  std::optional<RestoreOptions> restore;
};

// POST /v1/tunnels/NAME/preview
struct PreviewBody {
  TunnelSpec spec;
  std::optional<TunnelSpec> partner;
  std::optional<RestoreOptions> restore;
};

// PUT and DELETE /v1/drains/KIND/NAME
struct DrainBody {
  std::string reason;
};

// PUT /v1/links/NAME/load
struct LoadBody {
  Mbps load_mbps = 0;
  std::optional<std::chrono::milliseconds> expiry;
};

// PUT /v1/loads
struct LoadsBody {
  std::vector<LinkLoad> loads;
  std::optional<std::chrono::milliseconds> expiry;
};

// PUT /v1/links/NAME/emulation
struct EmulationBody {
  EmulationState state = EmulationState::kUp;
};

// PUT /v1/emulation
struct EmulationsBody {
  std::vector<LinkEmulation> links;
  std::optional<UnixTime> due_time;
};

// In the response to both: when the router set the states.
inline constexpr const char* kAppliedTimeHeader = "Pomona-Applied-Unix-Us";

// POST /v1/recover
struct RecoverBody {
  bool accept_data_loss = false;
};

unsigned get_http_status(const Reply& reply);

// The value of "error" in a response. The code of a refusal is its reason code.
struct ErrorBody {
  std::string code;
  std::string message;
  std::optional<std::vector<BlockingLink>> blocking_links;
  std::optional<std::vector<TunnelName>> blocking_tunnels;
};

Json encode_error(const CommandError& error);
// Errors of the HTTP layer, such as "unauthorized", have no ErrorCode of their own and map by `status`.
CommandError decode_error(unsigned status, ErrorBody error);

// The response body; empty for Done.
std::string format_reply_body(const Reply& reply);
// The same as a tree; null for Done.
Json encode_reply(const Reply& reply);

// One line of the response to POST /v1/tunnel-batches. `index` is the tunnel's position in the request.
struct BatchLine {
  std::size_t index = 0;
  Reply reply;
};

// The JSON form of a BatchLine. It has either `tunnel` or `error`.
struct BatchLineBody {
  std::size_t index = 0;
  std::string name;
  unsigned status = 0;
  std::optional<TunnelResult> tunnel;
  std::optional<ErrorBody> error;
};

// `line.reply` is a TunnelResult or an error.
BatchLineBody make_batch_line_body(BatchLine line, std::string name);
Decoded<BatchLine> decode_batch_line(BatchLineBody body);

}  // namespace pomona
