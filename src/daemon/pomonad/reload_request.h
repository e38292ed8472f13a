// `pomonad --reload PID`: a SIGHUP whose sender learns the verdict. Hosts store no API token, so the right to
// send the signal is the authorization. The sender listens on two abstract sockets that are named after its
// process ID. The router acknowledges the signal on one, and answers on the other with one datagram.
#pragma once

#include <sys/types.h>

#include <string>
#include <tl/expected.hpp>

namespace pomona {

using ReloadVerdict = tl::expected<void, std::string>;

ReloadVerdict request_reload(pid_t router);

// These do nothing unless `sender` waits in request_reload.
void acknowledge_reload_request(pid_t sender);
void send_reload_verdict(pid_t sender, const ReloadVerdict& verdict);

}  // namespace pomona
