// `pomonad --reload PID`: a SIGHUP whose sender learns the verdict. Hosts store no API token, so the right to
// send the signal is the authorization. The sender listens on an abstract socket that is named after its
// process ID, and the router answers there with one datagram.
#pragma once

#include <sys/types.h>

#include <string>
#include <tl/expected.hpp>

namespace pomona {

using ReloadVerdict = tl::expected<void, std::string>;

ReloadVerdict request_reload(pid_t router);

// Does nothing unless `sender` waits in request_reload.
void send_reload_verdict(pid_t sender, const ReloadVerdict& verdict);

}  // namespace pomona
