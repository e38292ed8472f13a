// A connection outlasts a reload of the settings that it was opened with, but not a restart. So a restart
// first tests the new settings against each connected peer. See docs/protocol/restart.md.
#pragma once

#include "daemon/pomonad/configuration.h"

namespace pomona {

// Opens a trial connection with `next` to each peer that is connected according to `links` and `replicas`.
// `link_groups` has the tls_group of each link's connection. It blocks for up to a few seconds. The error
// names the peer, the settings and the remedy.
tl::expected<void, std::string> check_reconnection(const Configuration& running, const Configuration& next,
                                                   const std::vector<LinkSummary>& links,
                                                   const std::vector<ReplicaView>& replicas,
                                                   const std::map<std::string, std::string>& link_groups);

}  // namespace pomona
