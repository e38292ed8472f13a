// Decides to which address an acceptor sends its datagrams. The source of the dialer's can change behind a
// NAT, but also because an attacker's copy has overtaken a datagram. The original then follows from the old
// address.
#pragma once

#include <algorithm>

#include "daemon/transport/datagram_socket.h"

namespace pomona {

class PeerAddressSelector {
 public:
  // Longer than a burst of datagrams, and shorter than the default keepalive interval.
  static constexpr Duration kMinSoleSourceTime = std::chrono::milliseconds(100);

  // Call it for each datagram with the connection's ID, also a rejected one. `is_newest` says that it is
  // authentic and has the highest sequence number. Returns whether `source` is now the peer's address.
  [[nodiscard]] bool record_datagram(const DatagramAddress& source, bool is_newest, TimePoint now) {
    if (source != last_source_) {
      last_source_ = source;
      sole_source_since_ = kNever;
    }
    if (!is_newest) {
      return false;
    }
    sole_source_since_ = std::min(sole_source_since_, now);
    const bool is_confirmed = now - sole_source_since_ >= kMinSoleSourceTime;
    has_confirmed_address_ |= is_confirmed;
    return is_confirmed || !has_confirmed_address_;
  }

 private:
  DatagramAddress last_source_;
  TimePoint sole_source_since_ = kNever;  // Since then, all datagrams have come from `last_source_`.
  bool has_confirmed_address_ = false;
};

}  // namespace pomona
