// Brings a router to a state that its next process can take over, or gives up and leaves it running. See
// docs/protocol/restart.md and journal/restart.md.
#pragma once

#include "core/restart/evidence_relay.h"

namespace pomona {

class Adjacency;

// A restart that has not found its moment by then is given up. It exceeds the default timeout of a write.
inline constexpr Duration kRestartPreparationTimeout = std::chrono::seconds(8);

class RestartControl {
 public:
  explicit RestartControl(const HandoverModules& modules) : modules_(modules) {}

  // Has no effect while a restart is being prepared.
  [[nodiscard]] Reply begin_restart();
  // Returns why `command` cannot start now, or nullopt.
  [[nodiscard]] std::optional<CommandError> find_command_error(const Command& command) const;
  void handle_storage_synced(std::uint64_t sequence) { synced_sequence_ = sequence; }
  // Follows each frame of `link`.
  void detect_peer_restart(LinkId link);
  void handle_imported_link(LinkId link) { relay_.add_link(link); }
  void handle_link_closed(LinkId link) { relay_.handle_link_closed(link); }
  void handle_datagram(LinkId link, std::string_view bytes) { relay_.handle_datagram(link, bytes); }

  void run_due_work();
  [[nodiscard]] TimePoint get_next_deadline() const {
    return std::min(next_check_time_, relay_.get_next_deadline());
  }
  // Valid between two slices: whether the process may end now, and pass on export_handover().
  [[nodiscard]] bool is_ready() const;
  [[nodiscard]] bool is_preparing() const { return phase_ != Phase::kIdle; }
  // This process has imported a handover. It reconnects to its replicas while is_taking_over().
  void handle_import();
  [[nodiscard]] bool is_taking_over() const { return get_now() < takeover_end_; }
  // Whether the adjacency of the configured `link` waits for a connection, because either end has restarted.
  [[nodiscard]] bool is_link_suspended(LinkId link) const;
  void fill_status(StatusView& status) const;
  [[nodiscard]] const HandoverModules& get_modules() const { return modules_; }

 private:
  enum class Phase : std::uint8_t {
    kIdle,
    kRefreshing,  // The routers downstream send fresher evidence.
    kFinishing,   // No write starts.
    kAnnounced,   // The neighbors hold their signaling.
  };

  // Returns what must end before the announcement, which holds the messages that would end it.
  [[nodiscard]] std::optional<std::string> find_obstacle() const;
  void begin_announcement();
  void set_announced(bool is_announced);
  void give_up();
  [[nodiscard]] Adjacency& get_adjacency(const LinkLedger& link) const;
  [[nodiscard]] TimePoint get_now() const { return modules_.context.now.monotonic; }

  const HandoverModules modules_;
  EvidenceRelay relay_{modules_};
  Phase phase_ = Phase::kIdle;
  TimePoint next_check_time_ = kNever;
  TimePoint next_refresh_time_;
  TimePoint announcement_deadline_;
  TimePoint deadline_;
  TimePoint takeover_end_ = TimePoint::min();
  std::string last_obstacle_;
  std::string error_;  // Why the last restart was given up.
  std::uint64_t synced_sequence_ = 0;
  std::uint64_t given_up_count_ = 0;
};

}  // namespace pomona
