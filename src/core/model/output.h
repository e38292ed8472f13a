// What one slice of a router asks its host to do.
#pragma once

#include <utility>

#include "core/model/commands.h"
#include "core/model/events.h"
#include "core/model/storage.h"

namespace pomona {

struct LinkFrame {
  LinkId link{};
  std::string bytes;
};

// Names the exchange of two liveness threads during one connection of a link. 0 names none.
enum class LivenessSessionId : std::uint32_t {};

// A replica session joins the owner of a request log with one of its replicas. The owner connects.
struct SessionId {
  std::string owner;
  std::string replica;

  auto operator<=>(const SessionId&) const = default;
};

struct SessionFrame {
  SessionId session;
  std::string bytes;
};

// The work that a host performs for a router. Frames of one connection are sent in order. A close applies to
// the connection that exists when the batch is taken, and the host does not report it back.
struct Output {
  std::vector<LinkFrame> link_frames;
  std::vector<LinkFrame> link_datagrams;  // Keepalives, which need not wake the peer. Any may be lost.
  std::vector<LinkId> link_closes;
  // The liveness thread's datagrams of each session travel with its link's connection, until that ends.
  std::vector<std::pair<LinkId, LivenessSessionId>> liveness_sessions;
  bool wakes_liveness_thread = false;
  // The neighbor on each is about to restart, so the host derives keys from the connection that outlast it.
  std::vector<LinkId> restarting_links;
  std::vector<LinkFrame> restart_datagrams;  // These use such keys. Any may be lost.
  std::vector<SessionFrame> session_frames;
  std::vector<SessionId> session_closes;
  std::vector<StorageWrite> storage_writes;
  std::vector<std::pair<RequestId, Reply>> replies;
  std::vector<Event> events;
  bool has_new_replica_names = false;  // Router::get_replica_names() may have changed.
  // The host starts the next slice at this time at the latest. A time in the past means that work remains.
  TimePoint next_deadline = kNever;
  // A keepalive needs no slice of its own, but every slice from this time on must receive those that have
  // arrived. It is never before `next_deadline`.
  TimePoint read_deadline = kNever;
  // The host lets inputs wait until this time, so that they share a slice. It is never after `next_deadline`.
  TimePoint batching_end = TimePoint::min();
  Duration timeout_grace{};       // The host adds it to the timeout of a new handshake.
  bool is_shedding_load = false;  // The API refuses calls that would add to the load.
  bool is_repairing = false;      // The repairs of a failure have precedence.
  std::uint64_t work_units = 0;   // What the slice has spent. The simulator's CPU model reads it.
};

}  // namespace pomona
