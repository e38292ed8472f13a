// What a dialer asks for. It travels as the TLS pre-shared key identity, so it costs no round trip, and the
// key's binder authenticates it (RFC 8446, section 4.2.11).
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace pomona {

struct Preamble {
  std::string key_id;
  std::string dialer;
  std::string acceptor;
  std::string link;       // Empty for a replica session, whose owner is the dialer.
  bool is_trial = false;  // The connection ends with its handshake, and carries no stream.

  bool operator==(const Preamble&) const = default;
};

std::string format_preamble(const Preamble& preamble);
// Every field of the result is a valid name, so it is safe to log.
std::optional<Preamble> parse_preamble(std::string_view text);

}  // namespace pomona
