// The forwarder's side of the dialog with a switch, without I/O. It works in rounds: each corrects the flows
// that differ from the table, and then renews the lease if that is due. See journal/switch-verification.md.
#pragma once

#include "core/model/commands.h"
#include "forwarder/flow_reconciler.h"

namespace pomona {

class SwitchProgrammer {
 public:
  explicit SwitchProgrammer(BridgeOptions options) : table_(std::move(options)) {}

  // The caller changes the table, and then names its version. Nothing is programmed before the first version.
  [[nodiscard]] FlowTable& get_table() { return table_; }
  void set_version(AcknowledgeForwarding version) { version_ = version; }
  // The table has every change that the router had made until `time`. A verification follows.
  void confirm_table(TimePoint time);

  void handle_connected();
  void handle_disconnected();
  // After an error, the caller connects again.
  tl::expected<void, std::string> handle_message(const openflow::Message& message, TimePoint now);
  // Starts the next step, and returns the bytes for the switch. Follows each input, and is called
  // periodically.
  [[nodiscard]] std::string take_output(TimePoint now);

  [[nodiscard]] std::optional<AcknowledgeForwarding> get_programmed_version() const {
    return programmed_version_;
  }
  // Whether the switch was verified, and its lease renewed, since the last call. While a port may drop
  // traffic, the result waits until the port returns, the router has had time to move that traffic, or
  // find_error reports it.
  [[nodiscard]] bool take_verification(TimePoint now);
  // The number of flows in which other programs have made the switch differ since the last call.
  [[nodiscard]] std::size_t take_foreign_change_count() { return std::exchange(foreign_change_count_, 0); }
  // Returns the links whose ports exist, have not stayed down, and have not flapped since the last call.
  [[nodiscard]] std::vector<std::string> take_working_links(TimePoint now);
  // Says why the switch cannot be made equal to the table, or is empty.
  [[nodiscard]] std::string find_error(TimePoint now);

 private:
  enum class State : std::uint8_t { kDisconnected, kListing, kIdle, kCommitting, kPreparingLease };

  struct Round {
    AcknowledgeForwarding version;
    std::deque<Bundle> bundles;
    std::optional<TimePoint> lease_end;  // Set while the renewal is still to start.
    bool renews_lease = false;
  };

  void start_round(TimePoint now);
  // Returns false if the round has no further step.
  bool start_step(TimePoint now);
  void update_port(const openflow::Port& port, bool is_deleted, TimePoint now);
  void track_drops(openflow::PortNumber port, TimePoint now);
  tl::expected<void, std::string> handle_updates(const openflow::FlowUpdates& message);
  tl::expected<void, std::string> finish_lease(const openflow::FlowCounts& message, TimePoint now);
  tl::expected<void, std::string> handle_full_table(std::size_t change_index);

  FlowTable table_;
  FlowReconciler reconciler_;
  State state_ = State::kDisconnected;
  std::optional<Round> round_;
  std::string output_;
  TimePoint step_start_time_;
  std::map<openflow::PortNumber, std::string> port_names_;
  PortNumbers ports_;
  std::map<openflow::PortNumber, TimePoint> port_down_times_;
  // Since when a port has been down although the router sends traffic through it, until that is an error.
  std::map<openflow::PortNumber, TimePoint> drop_start_times_;
  // The latest port that came up again before the router had moved its traffic, and when.
  std::optional<std::pair<std::string, TimePoint>> flapped_port_;
  TimePoint port_failure_time_ = TimePoint::min();  // The latest.
  // They have just come up again. Only the router knows whether tunnels still arrive on them.
  std::set<openflow::PortNumber> returned_ports_;
  bool needs_all_flows_ = true;
  bool has_deferred_flows_ = false;  // At the end of the latest complete round.

  std::optional<AcknowledgeForwarding> version_;
  std::optional<AcknowledgeForwarding> programmed_version_;
  TimePoint confirmation_time_;
  bool needs_lease_ = false;
  bool has_verification_ = false;
  TimePoint lease_send_time_;
  TimePoint lease_commit_deadline_;
  Duration lease_delay_{};  // From sending the latest lease flow until the switch was known to have it.

  bool has_foreign_changes_ = false;  // Since the start of the latest round.
  std::size_t foreign_change_count_ = 0;
  // The rounds that corrected such changes, since the latest confirmation and before it.
  std::size_t correction_count_ = 0;
  std::size_t previous_correction_count_ = 0;
  TimePoint next_round_time_;
};

}  // namespace pomona
