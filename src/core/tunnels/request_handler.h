// Clients' writes to tunnels, one at a time for each tunnel (promise P2).
//
// An add or a change signals first, then saves, and only then tears down the old LSP and replies. So a
// refused request writes nothing. A deletion saves first, then tears down. A write that times out
// while it is being saved releases its LSP, and signals another one if the log commits it later.
#pragma once

#include <deque>
#include <list>

#include "core/request_log/request_log.h"
#include "core/tunnels/group_catalog.h"
#include "core/tunnels/tunnel_lifecycle.h"
#include "core/tunnels/victim_collector.h"

namespace pomona {

using TunnelWrite = std::variant<PutTunnel, PatchTunnel, DeleteTunnel>;

class RequestHandler : HeadEndPart {
 public:
  RequestHandler(const HeadEndPart& part, RequestLog& log, GroupCatalog& groups, SetupQueue& setups,
                 TunnelLifecycle& lifecycle, PathHintStore& path_hints)
      : HeadEndPart(part),
        log_(log),
        groups_(groups),
        setups_(setups),
        lifecycle_(lifecycle),
        path_hints_(path_hints) {}

  void submit_write(RequestId request, TunnelWrite write);

  // Require an LSP of the tunnel's current write.
  void record_victims(const ResvMessage& resv, bool is_standby);
  void record_victims(const VictimListMessage& list, bool is_standby);

  // May erase the tunnel, so the caller keeps no reference to it.
  void finish_setup(SetupResult result);

  // Finishes the writes that have been committed, and those that have timed out, within the work budget.
  void finish_writes();
  [[nodiscard]] TimePoint get_next_deadline() const;
  [[nodiscard]] bool has_pending_work() const { return !queues_.empty(); }

 private:
  enum class Phase : std::uint8_t {
    kQueued,
    kAwaitingGroup,  // The record that has a new group may still be on its way.
    kAwaitingTunnelQuota,
    kSignaling,
    kAwaitingPartner,
    kAwaitingVictims,
    kSaving
  };

  struct Operation {
    std::uint64_t number = 0;
    std::optional<RequestId> request;  // Empty once the client has its reply.
    TunnelWrite write;
    Phase phase = Phase::kQueued;
    std::shared_ptr<const Demand> demand;  // Null for a deletion.
    std::optional<RestoreOptions> restore;
    bool is_from_backup = false;
    TimePoint waiting_since = kNever;     // Its first setup counts the wait for a path from its arrival.
    TimePoint group_check_time = kNever;  // Its key in group_waiters_.
    bool needs_lsp = false;
    std::vector<std::uint64_t> dependent_numbers;  // Of the operations that wait for the tunnel that it adds.
    std::string root_failure;  // The failed write at the start of the chain of partners that it waited for.
    std::optional<std::uint64_t> revision;  // Once the log has committed it.
    std::optional<Reason> failure;          // Why the last setup found no path.
    SetupTrace trace;
    VictimCollector victims;
  };

  struct PendingTimeout {
    TimePoint deadline;
    TunnelId tunnel;
  };

  struct PendingCommit {
    std::uint64_t index;
    TunnelId tunnel;
  };

  struct PartnerResult {
    std::uint64_t dependent_number;
    std::optional<CommandError> error;  // Of the partner. Without one, the partner is saved.
    std::string root_failure;           // That of the partner.
  };

  void start_queued_operations(TunnelId id);
  void restart_operation(std::uint64_t number);
  [[nodiscard]] bool must_await_group(const Operation& operation, const Tunnel* saved);
  [[nodiscard]] TimePoint get_group_deadline() const {
    return group_waiters_.empty() ? kNever : group_waiters_.begin()->first;
  }
  // These return the reply if the operation ends at once.
  std::optional<Reply> start_operation(Operation& operation);
  std::optional<Reply> start_change(Operation& operation, const std::string& name, TunnelSpec spec);
  [[nodiscard]] std::optional<CommandError> find_admission_error(const std::string& name,
                                                                 const TunnelSpec& spec, bool is_restore);
  // Returns the operation that adds the tunnel in the diverse_from of `spec`, or nullptr.
  [[nodiscard]] Operation* find_partner_creation(const TunnelSpec& spec, const Tunnel* existing);
  void handle_partner_result(const PartnerResult& result);
  // Saves the request of an operation whose setup has ended, if the log accepts writes.
  void save_signaled_request(TunnelId id, Duration max_write_delay);
  // Whether max_tunnels is reached with tunnels that may yet be refused.
  [[nodiscard]] bool is_quota_held_by_pending_creations() const;
  [[nodiscard]] bool has_due_quota_waiter() const {
    return !quota_waiters_.empty() && !is_quota_held_by_pending_creations();
  }
  // The wait for the names of victims leaves a part of the request's timeout for the commit.
  [[nodiscard]] TimePoint get_victim_deadline(std::uint64_t number) const;
  void start_timeout(Operation& operation, TunnelId id);
  void start_return_to_standby_path(Tunnel& tunnel, const RestoreOptions& restore);
  void start_return_to_path(Tunnel& tunnel, Route route);
  void restore_unchanged_tunnel(Tunnel& tunnel, const RestoreOptions& restore);
  void start_setup(Operation& operation, Tunnel& tunnel);
  [[nodiscard]] std::optional<CommandError> find_confirmation_error(const Tunnel& tunnel) const;
  void save_request(Operation& operation, const Tunnel& tunnel, Duration max_write_delay = {});
  [[nodiscard]] bool has_finished_commit() const;
  void finish_commit(const PendingCommit& commit);
  void apply_change(TunnelId id);
  void fail_committed_change(TunnelId id, Reason reason);
  void expire_operation(std::uint64_t number, TunnelId id);
  void abandon_change(TunnelId id, Reply reply);
  void send_reply(Operation& operation, Reply reply);
  void finish_operation(TunnelId id, Reply reply);

  RequestLog& log_;
  GroupCatalog& groups_;
  SetupQueue& setups_;
  TunnelLifecycle& lifecycle_;
  PathHintStore& path_hints_;
  std::map<TunnelId, std::list<Operation>> queues_;   // Only the front operation has started.
  std::map<std::uint64_t, PendingTimeout> timeouts_;  // By operation number, which is the order of arrival.
  std::deque<PendingCommit> commits_;
  std::deque<PartnerResult> partner_results_;
  std::size_t creation_count_ = 0;          // Of the tunnels in the table that are not saved yet.
  std::set<std::uint64_t> quota_waiters_;   // The numbers of the operations in phase kAwaitingTunnelQuota.
  std::set<std::uint64_t> victim_waiters_;  // The same for kAwaitingVictims.
  std::set<std::pair<TimePoint, std::uint64_t>> group_waiters_;  // The same for kAwaitingGroup, by time.
  std::uint64_t last_operation_number_ = 0;
};

}  // namespace pomona
