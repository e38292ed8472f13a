// Applies cuts, loads and process faults to a lab. A command for a link leaves at once, on a connection that
// carries nothing else. The files that keep it in force are written later, away from the measurement.
//
// An announced cut or kill is armed: its link ends change by themselves at its time. The immediate command
// still follows, so the final state never depends on the arming. See journal/failure-matrix.md.
#pragma once

#include <utility>

#include <boost/asio/steady_timer.hpp>
#include <deque>
#include <set>

#include "testbed/lab/link_changes.h"
#include "testbed/lab/process_control.h"

namespace pomona {

class ActionRunner {
 public:
  // `lab` must outlive the runner.
  ActionRunner(boost::asio::io_context& io, const Lab& lab, Duration max_clock_skew);

  // If `action` is a cut or a kill, adds its routers to those that open_connections connects to.
  void prepare_action(const WorkloadAction& action);
  // Repeats itself from then on, since a restart or a long silence closes a connection.
  void open_connections();

  // Notes the kill or the start of a router on another host. That host's files know nothing of this runner's
  // cuts and loads, so a router that has started gets them again.
  void record_remote_action(const WorkloadAction& action);

  // As in Testbed. The topology has what `action` names.
  bool announce_action(const WorkloadAction& action, UnixTime time);
  void apply_action(const WorkloadAction& action, ActionHandler handler);
  [[nodiscard]] bool was_action_armed() const { return was_action_armed_; }
  [[nodiscard]] const std::map<std::string, UnixTime>& get_applied_times() const { return applied_times_; }

  // For an interrupted run: sets the ends of unfinished armed actions back after they strike.
  void revert_armed_ends();

  // Writes the changes that are still waiting to the lab's files.
  void save_changes();

  // Returns whether no connection is being opened, and no action or write is unfinished.
  [[nodiscard]] bool is_idle() const { return queues_.empty() && pending_count_ == 0; }
  // Returns the first error of a step that no handler was waiting for.
  [[nodiscard]] const std::optional<std::string>& get_background_error() const { return background_error_; }
  [[nodiscard]] const ProcessControl& get_processes() const { return processes_; }

 private:
  using Step = std::function<void(ActionHandler)>;
  using RouterChanges = std::map<std::string, LinkChanges>;

  struct Announcement {
    UnixTime time;
    std::optional<std::string> router;  // Of a process action.
    RouterChanges sent_changes;
    std::set<std::string> armed_routers;  // Those that have accepted theirs.
    std::size_t router_count = 0;         // That need to be armed. 0 if the action is not.
  };

  void arm_link_ends(const std::shared_ptr<Announcement>& announcement, RouterChanges changes);
  void hold_remote_routers(const Announcement& announcement);
  bool can_arm_kill(const std::string& router);
  // Returns both ends of the links of a cut or a repair, or the far ends of the links of a kill.
  [[nodiscard]] RouterChanges collect_end_states(const WorkloadAction& action,
                                                 const FaultState& faults) const;
  [[nodiscard]] LinkChanges get_current_states(const std::string& router, LinkChanges ends) const;
  ActionHandler finish_announcement(const std::shared_ptr<Announcement>& announcement, ActionHandler handler);

  void apply_cut_or_repair(const WorkloadAction& action, ActionHandler handler);
  void apply_process_action(const std::string& router, const WorkloadAction& action, ActionHandler handler);
  void queue_link_changes(const std::string& router, LinkChanges changes, ActionHandler handler);

  // The steps of one router run one after another. The first starts before queue_step returns.
  void queue_step(const std::string& router, Step step, ActionHandler handler);
  void run_first_step(const std::string& router);

  void send_link_changes(const std::string& router, const LinkChanges& changes, TimePoint deadline,
                         bool is_retry, const ActionHandler& handler);
  void save_router_changes(const std::string& router, bool requests_reload, ActionHandler handler);
  void schedule_save(Duration delay);
  ActionHandler track_background_step();
  bool is_running(const std::string& router);

  boost::asio::io_context* io_;
  const Lab* lab_;
  Duration max_clock_skew_;
  std::unique_ptr<ApiClient> client_;
  FaultState faults_;
  FaultState announced_faults_;
  std::deque<std::shared_ptr<Announcement>> announcements_;  // Of the actions that are not yet applied.
  std::set<std::shared_ptr<Announcement>> unfinished_announcements_;
  bool was_action_armed_ = false;  // Valid only while the handler of an action runs.
  std::map<std::string, std::deque<std::pair<Step, ActionHandler>>> queues_;
  std::map<std::string, LinkChanges> unsaved_changes_;
  std::optional<UnixTime> reported_time_;          // Set only while the handler of one router's step runs.
  std::map<std::string, UnixTime> applied_times_;  // Set only while the handler of a cut or a repair runs.
  bool has_unsaved_cuts_ = false;
  bool is_save_scheduled_ = false;
  std::optional<std::string> background_error_;
  std::set<std::string> connected_routers_;
  std::set<std::string> dead_remote_routers_;
  std::map<std::string, LinkChanges> remote_changes_;
  std::size_t pending_count_ = 0;
  boost::asio::steady_timer save_timer_;
  boost::asio::steady_timer connection_timer_;
  ProcessControl processes_;
  LabWorker worker_;  // Last, so that its jobs end before what they use.
};

}  // namespace pomona
