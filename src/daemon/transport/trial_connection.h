// Tests whether a peer accepts a new connection, and leaves its existing connections as they are.
#pragma once

#include "daemon/transport/sockets.h"
#include "daemon/transport/tls_context.h"

namespace pomona {

struct TrialFailure {
  bool is_reachable = false;  // A TCP connection succeeded, and its TLS handshake failed.
  std::string cause;
};

// Runs a handshake with each key of `context` at each address of `endpoint`, until one succeeds. It blocks
// while a name server answers, and for at most `timeout` at each address.
std::optional<TrialFailure> run_trial_connection(const TlsContext& context, const std::string& dialer,
                                                 const std::string& acceptor, const Endpoint& endpoint,
                                                 Duration timeout);

}  // namespace pomona
