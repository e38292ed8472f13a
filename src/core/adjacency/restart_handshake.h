// Lets an adjacency outlast its connection while one end restarts. See docs/protocol/restart.md.
//
// The restarting end sends a marker after its last signaling. The peer holds its own signaling from then on,
// and echoes the marker. After that echo no signaling is in flight in either direction.
#pragma once

#include "core/model/units.h"
#include "core/wire/frame.pb.h"

namespace pomona {

// A restart becomes a failure if the adjacency has not resumed within this time and four round trips.
inline constexpr Duration kRestartTimeout = std::chrono::seconds(2);

// The end of the old connection, TCP, TLS and the hello.
inline constexpr int kResumptionRoundTripCount = 4;

inline Duration get_retention_time(Duration round_trip) {
  return kRestartTimeout + kResumptionRoundTripCount * round_trip;
}

// An adjacency that is up, and waits for its next connection.
struct RetainedAdjacency {
  // The ID is the sum of the two ends' nonces. The restarted end adds this to its old nonce, and the peer
  // subtracts it. So the ID returns only if one end has imported its state and the other has kept its own.
  static constexpr std::uint64_t kNonceShift = 2;

  std::uint64_t id = 0;
  std::uint64_t nonce = 0;  // For the next connection.
  TimePoint deadline;
  TimePoint echo_time;         // The link has worked in both directions at or after it.
  bool is_imported = false;    // It is this end that has restarted.
  bool had_datagrams = false;  // The connection before the peer's restart carried UDP.
};

// One instance serves both roles on one connection.
class RestartHandshake {
 public:
  void set_announced(bool is_announced) {
    marker_ = !is_announced ? 0 : marker_ == 0 ? ++last_marker_ : marker_;
  }
  [[nodiscard]] bool is_announced() const { return marker_ != 0; }
  // Whether the peer holds its signaling, and has received all that preceded the latest frame.
  [[nodiscard]] bool is_acknowledged() const { return marker_ != 0 && acknowledged_marker_ == marker_; }
  [[nodiscard]] bool is_peer_restarting() const { return peer_marker_ != 0; }

  void handle_frame(const wire::Frame& frame) {
    if (frame.has_restart_marker()) {
      peer_marker_ = frame.restart_marker();
      acknowledged_marker_ = frame.echoed_restart_marker();
    }
  }

  [[nodiscard]] bool has_notice() const { return marker_ != sent_marker_ || peer_marker_ != echoed_marker_; }

  // Call it for every frame, once that has its payload. A notice must not overtake a fragment of signaling,
  // so it waits until `is_signaling_sent`.
  void finish_frame(wire::Frame& frame, bool is_signaling_sent) {
    if (marker_ != 0 && (frame.has_signaling() || frame.has_signaling_fragment())) {
      marker_ = ++last_marker_;
    }
    if (!has_notice() || !is_signaling_sent) {
      return;
    }
    frame.set_restart_marker(sent_marker_ = marker_);
    frame.set_echoed_restart_marker(echoed_marker_ = peer_marker_);
  }

 private:
  std::uint32_t marker_ = 0;  // 0 unless this end is about to restart.
  std::uint32_t last_marker_ = 0;
  std::uint32_t sent_marker_ = 0;
  std::uint32_t acknowledged_marker_ = 0;
  std::uint32_t peer_marker_ = 0;
  std::uint32_t echoed_marker_ = 0;
};

}  // namespace pomona
