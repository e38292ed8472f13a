// Answers clients' writes as the head-ends would (core/tunnels/request_handler.cc), on a NetworkModel.
// Between the writes, down tunnels return and others leave drains. A caller sends the same writes in the
// nominal run and in each random run: an outcome that differs between the runs depends on timing.
#pragma once

#include <deque>

#include "core/model/commands.h"
#include "prediction/random_schedule.h"

namespace pomona {

struct RouterRequest {
  std::string head_end;
  Command command;
  Reply reply = make_error(ErrorCode::kUnavailable, "not sent");
};

struct RequestModelOptions {
  std::vector<TunnelName> new_tunnels;             // Every tunnel that a write may create.
  std::map<std::string, std::size_t> max_tunnels;  // By head-end.
  bool has_cleared_drain = false;                  // So every head-end is about to reoptimize.
  bool has_unread_tunnels = false;
};

class RequestModel {
 public:
  // `state` must outlive this object. The nominal run starts.
  RequestModel(const ReportedNetwork& state, RequestModelOptions options);

  // Returns to the initial state, and returns whether another run is due.
  bool start_random_run();
  // Accounts for the caller's work in this run, in the unit of kMaxSearchEffort.
  void add_effort(std::uint64_t effort) { head_ends_.add_effort(effort); }

  // Answers concurrent requests, each for another tunnel: PutTunnel, DeleteTunnel, and PreviewTunnel with a
  // partner. Only the revision of a hold is checked. Only the nominal run explains a refusal.
  void answer_requests(std::span<RouterRequest* const> requests);
  // Runs until every tunnel that can return has returned.
  void wait_for_restorations();
  // The same for only `tunnels`. Any other tunnel may return later.
  void wait_for_restorations(std::span<const TunnelName> tunnels);
  HeadEndModel& get_head_ends() { return head_ends_; }
  std::vector<TunnelView> read_tunnels();
  std::map<std::string, std::vector<LinkView>> read_links();  // By router.

  // Call these after the last run. If the runs were too few to show every race, an outcome that all of them
  // share is certain only with a margin.
  [[nodiscard]] bool needs_margin() const {
    return options_.has_unread_tunnels || head_ends_.is_sample_small();
  }
  [[nodiscard]] bool has_had_shortage() const { return head_ends_.has_had_shortage(); }
  // Whether the tunnel never waited, and its bandwidth would have fitted twice. `has_uncertain_refusal` says
  // that the network may be short of bandwidth although no run was.
  [[nodiscard]] bool has_admission_margin(const TunnelName& name, bool has_uncertain_refusal) const;
  // Whether `request` has no path even without its partners, and without every tunnel that a run has changed.
  bool has_refusal_margin(const TunnelView& request);

 private:
  // A request that finds no path waits for releases, then preempts, and then is refused.
  enum class Phase : std::uint8_t { kUnreserved, kPreemption, kDeadline };
  // What the head-ends have yet to do by themselves when the present requests are answered.
  enum class Lag : std::uint8_t { kNone, kMoves, kMovesAndRestorations };

  struct PendingRequest {
    RouterRequest* request = nullptr;
    TunnelView* view = nullptr;  // Null until a PutTunnel has started to search.
  };

  [[nodiscard]] const ModelTunnel& get_tunnel(TunnelIndex index) const { return model_.get_tunnels()[index]; }
  [[nodiscard]] bool is_nominal() const { return head_ends_.get_random_run_count() == 0; }
  [[nodiscard]] bool is_lagging(TunnelIndex index) const;
  void begin_run();
  void set_lag(Lag lag);
  Lag draw_lag(bool has_restore);
  // Returns the requests that must wait, because the others may reach max_tunnels.
  std::vector<RouterRequest*> queue_requests(std::span<RouterRequest* const> requests);
  void run_pending_requests();
  [[nodiscard]] Phase get_phase(const ModelTunnel& request, bool is_restore) const;
  void run_phase(Phase phase);
  void run_events(const std::function<bool()>& is_done = {});
  bool handle_tunnel(TunnelIndex index);
  bool handle_saved_tunnel(TunnelIndex index);

  // Each of these returns nullopt while the request waits for a path.
  std::optional<Reply> start_request(TunnelIndex index, PendingRequest& pending);
  std::optional<Reply> start_change(TunnelIndex index, const PutTunnel& put, PendingRequest& pending);
  std::optional<Reply> search_path(TunnelIndex index, const PendingRequest& pending);

  Reply repeat_request(TunnelIndex index, const RestoreOptions& restore);
  void restore_standby(TunnelIndex index, const RestoreOptions& restore);
  Reply preview_pair(TunnelIndex index, const PreviewTunnel& preview);
  Reply make_result(TunnelIndex index, bool was_saved);
  TunnelView make_view(TunnelIndex index);
  Reason explain_failure(const ModelSetup& setup, bool requires_free_path = false);
  void record_victim_margins();
  void record_margin(TunnelIndex index, AdmissionLevel level);

  const ReportedNetwork& state_;
  RequestModelOptions options_;
  std::vector<TunnelView> unsaved_views_;
  NetworkModel initial_{state_, unsaved_views_};
  HeadEndModel head_ends_{initial_};
  NetworkModel& model_ = head_ends_.get_model();
  std::map<std::string, std::size_t> initial_counts_;  // Of saved tunnels, by head-end.
  std::vector<TunnelIndex> unprotected_tunnels_;       // They lack their standby initially.
  std::set<TunnelIndex> marginless_tunnels_;           // In some run.
  bool has_restored_ = false;
  Priority checked_preempting_priority_ = kLowestPriority;

  struct Run {
    explicit Run(HeadEndModel& head_ends) : schedule(head_ends) {}

    RandomSchedule schedule;
    double lag_probability = 0;
    Lag lag = Lag::kNone;
    Phase phase = Phase::kUnreserved;
    // If set, `phase` applies only to the requests whose waits are short. True includes pairs and bounds.
    std::optional<bool> shortens_bounded_waits;
    // No record shows a release before those waits end. These requests have found no path so far.
    std::optional<std::set<TunnelIndex>> stale_requests;
    std::deque<TunnelView> views;  // The model points to them.
    std::map<std::string, std::ptrdiff_t> count_changes;
    std::map<TunnelIndex, PendingRequest> pending_requests;
    std::vector<TunnelIndex> admitted_tunnels;  // By the present requests.
    std::set<TunnelIndex> lagging_tunnels;
    std::set<TunnelIndex> awaited_tunnels;  // They do not lag.
    std::set<TunnelIndex> held_tunnels;
    std::set<TunnelIndex> held_standbys;
    std::set<TunnelIndex> unoptimized_tunnels;
    std::map<TunnelIndex, std::vector<EdgeIndex>> suggested_paths;  // Of down tunnels.
    std::map<TunnelIndex, std::vector<EdgeIndex>> suggested_standby_paths;
    std::map<TunnelIndex, Reason> down_reasons;
  };
  std::unique_ptr<Run> run_;
};

}  // namespace pomona
