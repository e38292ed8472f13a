// The part of Adjacency that outlasts the restart of either end.
#include "core/adjacency/adjacency.h"

namespace pomona {

void Adjacency::announce_restart(bool is_announced) {
  if (is_up()) {
    connection_->restart.set_announced(is_announced);
  }
}

bool Adjacency::is_restart_acknowledged() const {
  return is_up() && connection_->restart.is_acknowledged() && is_signaling_sent();
}

bool Adjacency::is_peer_restarting() const {
  return retained_ || (connection_ && connection_->restart.is_peer_restarting());
}

bool Adjacency::is_resumption_refused() const {
  return retained_ && connection_ && connection_->peer_nonce && compute_id() != retained_->id;
}

RetainedAdjacency Adjacency::export_adjacency(TimePoint now) const {
  return {.id = compute_id(),
          .nonce = connection_->nonce + RetainedAdjacency::kNonceShift,
          .deadline = now + get_retention_time(get_timing().round_trip),
          .echo_time = get_last_echo_time()};
}

void Adjacency::suspend_connection(TimePoint now) {
  if (is_up()) {
    retained_ = export_adjacency(std::min(now, connection_->lease.get_timing().received_at));
    retained_->nonce = connection_->nonce - RetainedAdjacency::kNonceShift;
    retained_->had_datagrams = !lacks_datagrams();
  }
  connection_.reset();
}

void Adjacency::import_measurements(Duration measured_delay, const FlapDamper::State& damper) {
  delay_monitor_.set_measured_delay(measured_delay);
  damper_.set_state(damper);
}

bool Adjacency::lacks_datagrams() const {
  return is_up() && ((connection_->datagrams.get_received_number() == 0 && !connection_->expects_datagrams) ||
                     connection_->datagrams.is_blocked());
}

// The pacer has no budget for signaling while a fragment of it is unsent.
bool Adjacency::is_signaling_sent() const {
  return connection_->pacer.get_budgets().signaling_bytes > 0;
}

bool Adjacency::has_restart_notice() const {
  return connection_->restart.has_notice() && is_signaling_sent();
}

}  // namespace pomona
