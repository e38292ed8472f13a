// Carries the evidence over each retained adjacency in restart datagrams, until its next connection is up.
// That takes four round trips and any retransmissions, which the evidence may not outlast. Neither end
// signals on such a link, so its labels keep their meaning. See docs/protocol/restart.md.
#pragma once

#include <map>

#include "core/adjacency/lease.h"
#include "core/restart/handover.h"

namespace pomona {

class EvidenceRelay {
 public:
  static constexpr Duration kSendInterval = std::chrono::milliseconds(100);

  explicit EvidenceRelay(const HandoverModules& modules) : modules_(modules) {}

  // Either end of `link` restarts. It is served while its adjacency is retained.
  void add_link(LinkId link);
  // Starts the exchange at once.
  void handle_link_closed(LinkId link);
  // Ignores a datagram that is malformed or late.
  void handle_datagram(LinkId link, std::string_view bytes);
  void run_due_work();
  [[nodiscard]] TimePoint get_next_deadline() const { return next_send_time_; }

 private:
  struct Exchange {
    Lease lease;  // Only its timestamps are used.
    bool has_received_timestamp = false;
    bool has_received_ages = false;
  };

  [[nodiscard]] bool is_retained(LinkId link) const;
  void send_datagrams(LinkId link, Exchange& exchange);

  const HandoverModules& modules_;
  std::map<LinkId, Exchange> exchanges_;
  TimePoint next_send_time_ = kNever;
};

}  // namespace pomona
