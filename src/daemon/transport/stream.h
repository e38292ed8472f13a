// A stream is a link or a replica session: the purpose that one connection after another serves.
#pragma once

#include <variant>

#include "core/model/context.h"

namespace pomona {

using StreamId = std::variant<LinkId, SessionId>;

// The events of one connection are kConnected, any number of the middle kinds, and kClosed. A
// kRestartDatagram belongs to no connection.
struct StreamEvent {
  enum class Kind : std::uint8_t {
    kConnected,
    kFrame,
    kBlocked,
    kWritable,
    kDatagram,
    kClosed,
    kRestartDatagram
  };

  StreamId stream;
  Kind kind = Kind::kFrame;
  std::string data;                 // The frame or datagram, or the cause of the close.
  TimePoint arrival_time = kNever;  // Of a frame that waited before it was read, or of a loss of signal.
};

struct TransportCounters {
  std::uint64_t read_calls = 0;
  std::uint64_t write_calls = 0;
  std::uint64_t frames_received = 0;
  std::uint64_t frames_sent = 0;  // With the datagrams.
  std::uint64_t datagrams_sent = 0;
  std::uint64_t datagrams_rejected = 0;
  std::uint64_t bytes_received = 0;
  std::uint64_t bytes_sent = 0;
  std::uint64_t handshakes = 0;
  std::uint64_t refused_connections = 0;
};

}  // namespace pomona
