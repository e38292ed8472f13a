// The keys, addresses and emulation with which the liveness thread serves one session. The event loop creates
// and frees it.
#pragma once

#include <atomic>

#include "core/liveness/spsc_queue.h"
#include "daemon/transport/peer_address_selector.h"

namespace pomona {

struct LivenessPath {
  const LivenessSessionId session{};
  const bool is_dialed = false;
  const bool is_local = false;  // See Connection.

  // Only the thread uses these.
  DatagramTarget target;
  DatagramSealer sealer;
  DatagramOpener opener;
  PeerAddressSelector address_selector;

  // The loop writes these.
  // Each new address of the dialer. On a slow link, the acceptor's thread may have to send first.
  SpscQueue<DatagramAddress> peer_addresses;
  std::atomic<Duration> emulated_delay;
  std::atomic<double> emulated_loss_probability = 0;
  std::atomic<TimePoint> cut_time = kNever;  // It may be announced in advance. No datagram arrives after it.
  std::atomic<bool> is_closed = false;

  std::atomic<bool> is_released = false;  // The thread has seen `is_closed`.
};

}  // namespace pomona
