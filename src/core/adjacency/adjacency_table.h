// The adjacencies of one router. It applies connection events and the clock to them, and turns the results
// into closes, events, alarms and an ordered list of changes.
#pragma once

#include <vector>

#include "core/adjacency/adjacency.h"
#include "core/adjacency/adjacency_change.h"
#include "core/adjacency/link_loss_log.h"
#include "core/model/context.h"

namespace pomona {

class AdjacencyTable {
 public:
  AdjacencyTable(Context& context, const RouterSettings& settings);
  void reconfigure(const RouterSettings& settings);

  // These ignore a link that is not configured.
  void handle_connected(LinkId link);
  void handle_closed(LinkId link, std::string_view cause);
  void handle_protocol_error(LinkId link, std::string_view cause);
  // Returns whether the adjacency is up after `frame`.
  bool handle_frame(LinkId link, wire::Frame& frame, TimePoint arrival_time,
                    std::ptrdiff_t network_link_count);
  // The same for a datagram, which only an adjacency that is up accepts.
  bool handle_datagram(LinkId link, wire::Frame& frame, TimePoint arrival_time,
                       std::ptrdiff_t network_link_count);
  // See the same functions of Adjacency. The second requires a connection.
  void request_ages(LinkId link);
  [[nodiscard]] bool needs_redundant_ages(LinkId link) const;

  void set_thread_lease(Adjacency& adjacency, const ThreadLease& lease);

  // Starts the process with the adjacency of `link` retained.
  [[nodiscard]] LinkLossLog& get_loss_log() { return losses_; }
  void import_adjacency(LinkId link, const RetainedAdjacency& retained);

  void expire_leases();
  // Returns whether a keepalive tick has passed.
  // With `may_advance`, a tick runs up to half of its interval early.
  bool run_timers(bool may_advance = false);
  [[nodiscard]] TimePoint get_next_deadline() const;
  // See Router::get_stall_timeout.
  [[nodiscard]] Duration get_stall_timeout() const;
  // Whether a link has had protocol version 3 since the last tick.
  [[nodiscard]] bool needs_stall_notices() const { return needs_stall_notices_; }

  std::vector<AdjacencyChange> take_changes();
  // Returns whether the measured delay of any link has changed since the last call.
  bool take_delay_change() { return std::exchange(has_delay_change_, false); }
  // These return nullptr if `link` is not configured.
  [[nodiscard]] Adjacency* find_adjacency(LinkId link);
  [[nodiscard]] const Adjacency* find_adjacency(LinkId link) const;
  // Returns 0 unless the adjacency is up.
  [[nodiscard]] std::uint64_t get_adjacency_id(LinkId link) const;
  [[nodiscard]] std::size_t get_link_count() const { return adjacencies_.size(); }
  [[nodiscard]] std::size_t get_up_link_count() const;
  [[nodiscard]] std::uint64_t get_loss_count() const { return loss_count_; }
  [[nodiscard]] const LinkLossLog& get_losses() const { return losses_; }
  // Precedes handle_closed. It also ends an adjacency that a restart would retain.
  void record_signal_loss(LinkId link, TimePoint time);

 private:
  void measure_lag();
  void report_delay_change(const Adjacency& adjacency, Duration old_delay);
  void handle_adjacency_up(Adjacency& adjacency);
  // Keeps the adjacency if its neighbor restarts.
  void release_connection(Adjacency& adjacency, std::string_view cause);
  void end_connection(Adjacency& adjacency, std::string_view cause);
  void report_loss(const Adjacency& adjacency, std::string_view cause);
  // Also asks the host to close the connection.
  void abort_connection(Adjacency& adjacency, std::string_view cause);

  Context& context_;
  std::uint64_t boot_id_ = 0;  // The nonce of this process's first connection.
  Duration keepalive_interval_{};
  Duration least_slack_{};              // Of any link: its hold time less its keepalive interval.
  std::vector<Adjacency> adjacencies_;  // In the order of the settings.
  std::vector<LinkId> links_;           // The same order. Searching these touches one cache line.
  std::vector<AdjacencyChange> changes_;
  bool has_delay_change_ = false;
  bool needs_stall_notices_ = false;
  TimePoint next_tick_ = kNever;
  KeepaliveLag lag_;
  TimePoint earliest_expiry_ =
      kNever;  // A lower bound, since only a wake-up for keepalives or a frame shortens leases.
  std::uint64_t loss_count_ = 0;
  LinkLossLog losses_;
};

}  // namespace pomona
