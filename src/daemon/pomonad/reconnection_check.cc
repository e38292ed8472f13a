#include "daemon/pomonad/reconnection_check.h"

#include <fmt/core.h>

#include <future>

#include "daemon/transport/trial_connection.h"

namespace pomona {
namespace {

struct ConnectedPeer {
  std::string name;
  Endpoint address;
  bool is_dialed = false;  // Otherwise the peer dials, so `address` need not be reachable.

  bool operator==(const ConnectedPeer&) const = default;
};

std::vector<ConnectedPeer> list_connected_peers(const TransportSettings& settings,
                                                const std::vector<LinkSummary>& links,
                                                const std::vector<ReplicaView>& replicas) {
  std::vector<ConnectedPeer> peers;
  const auto add_peer = [&](ConnectedPeer peer) {
    if (std::ranges::find(peers, peer) == peers.end()) {
      peers.push_back(std::move(peer));
    }
  };
  for (const LinkSummary& summary : links) {
    const auto link = std::ranges::find(settings.links, summary.link.name, &TransportLink::name);
    if (summary.link.is_up && link != settings.links.end() && link->neighbor == summary.link.neighbor) {
      add_peer({link->neighbor, link->address, settings.name < link->neighbor});
    }
  }
  for (const ReplicaView& replica : replicas) {
    if (replica.is_connected && settings.replicas.contains(replica.name)) {
      add_peer({replica.name, settings.replicas.at(replica.name), true});
    }
  }
  return peers;
}

// Describes a change after which a peer that accepted `running` may refuse `next`.
std::optional<std::string> find_handshake_change(const Configuration& running, const Configuration& next) {
  if (running.router.tls_group != next.router.tls_group) {
    return fmt::format("tls_group changed from {} to {}", running.router.tls_group, next.router.tls_group);
  }
  for (const std::string& key : running.secrets.network_keys) {
    if (std::ranges::count(next.secrets.network_keys, key) == 0) {
      return "a network key was removed";
    }
  }
  return std::nullopt;
}

// No trial reaches `peer`, so only its present connections show that it has the tls_group of `settings`.
std::optional<std::string> find_unproven_group(const TransportSettings& settings, const ConnectedPeer& peer,
                                               const std::map<std::string, std::string>& link_groups) {
  for (const TransportLink& link : settings.links) {
    const auto group = link_groups.find(link.name);
    if (link.neighbor == peer.name && group != link_groups.end() &&
        group->second != settings.tls.get_group()) {
      return fmt::format(
          "{} cannot test whether {} has the tls_group {}: it cannot reach {}, and the link {} still uses "
          "{}; "
          "restart {} first",
          settings.name, peer.name, settings.tls.get_group(), format_endpoint(peer.address), link.name,
          group->second, peer.name);
    }
  }
  return std::nullopt;
}

}  // namespace

tl::expected<void, std::string> check_reconnection(const Configuration& running, const Configuration& next,
                                                   const std::vector<LinkSummary>& links,
                                                   const std::vector<ReplicaView>& replicas,
                                                   const std::map<std::string, std::string>& link_groups) {
  const TransportSettings& settings = next.transport;
  const std::vector<ConnectedPeer> peers = list_connected_peers(settings, links, replicas);
  std::vector<std::future<std::optional<TrialFailure>>> trials;
  trials.reserve(peers.size());
  for (const ConnectedPeer& peer : peers) {
    // An ordinary connection has one hold time to connect, and two for its handshake.
    trials.push_back(std::async(std::launch::async, [&settings, &peer] {
      return run_trial_connection(settings.tls, settings.name, peer.name, peer.address,
                                  3 * settings.hold_time);
    }));
  }
  const std::optional<std::string> change = find_handshake_change(running, next);
  for (std::size_t index = 0; index < peers.size(); ++index) {
    const ConnectedPeer& peer = peers[index];
    const std::optional<TrialFailure> failure = trials[index].get();
    if (!failure) {
      continue;
    }
    if (!failure->is_reachable && !peer.is_dialed && !change) {
      if (auto error = find_unproven_group(settings, peer, link_groups)) {
        return tl::unexpected(std::move(*error));
      }
      continue;
    }
    const std::string remedy =
        change ? *change + "; restore the file, or reload every router first"
        : failure->is_reachable
            ? fmt::format(
                  "check that address, and that both routers have a common network key and the "
                  "tls_group {}",
                  next.router.tls_group)
            : "correct that address";
    return tl::unexpected(fmt::format("{} could not reconnect to {} at {} after a restart ({}): {}",
                                      settings.name, peer.name, format_endpoint(peer.address), failure->cause,
                                      remedy));
  }
  return {};
}

}  // namespace pomona
