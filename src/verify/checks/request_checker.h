// P2: what a head-end has saved is explained by the clients' calls, and every call gets a verdict in time.
//
// Each tunnel is a register. A read may return the value of any write that could have been the last: one that
// no acknowledged write followed entirely. A write with an unknown outcome may or may not have happened.
#pragma once

#include <absl/container/inlined_vector.h>

#include "verify/checks/checker_options.h"
#include "verify/checks/exemptions.h"
#include "verify/checks/network_mirror.h"
#include "verify/checks/violations.h"

namespace pomona::verify {

class RequestChecker {
 public:
  // All arguments must outlive the checker.
  RequestChecker(const NetworkMirror& mirror, const Exemptions& exemptions, const CheckerOptions& options,
                 ViolationLog& log);

  void handle_call(UnixTime time, const ClientCall& call);
  void handle_reply(UnixTime time, const ClientReply& reply);

  // Call it at the snapshot's time. A write that starts before `snapshot.answered` may be visible in it, so
  // the verdict waits for run_deadlines.
  void handle_snapshot(UnixTime time, const TunnelsSnapshot& snapshot);
  void run_deadlines(UnixTime time);

  // Reports the calls that are still unanswered.
  void finish_history(UnixTime time);

  // Returns the specs that the tunnel may have now, newest last.
  [[nodiscard]] std::vector<const TunnelSpec*> get_possible_specs(RouterIndex head_end, TunnelId id) const;

  // Returns each (tunnel, tunnel that it names in diverse_from) that has ever been requested.
  [[nodiscard]] const std::set<std::pair<TunnelId, TunnelId>>& get_diverse_pairs() const {
    return diverse_pairs_;
  }

  // Returns whether one path has had room for the tunnel ever since it needed a new one.
  [[nodiscard]] bool has_had_free_path(UnixTime time, RouterIndex head_end, const std::string& name) const;
  // Describes the refused requests for which one path had room throughout their wait.
  [[nodiscard]] const std::vector<Finding>& get_needless_refusals() const { return needless_refusals_; }

 private:
  using SharedSpec = std::shared_ptr<const TunnelSpec>;

  struct Write {
    std::uint64_t call_number = 0;
    // The values that it may have left; none if the tunnel is absent. A patch has one for each predecessor.
    absl::InlinedVector<SharedSpec, 1> specs;
    std::shared_ptr<const TunnelPatch> patch;  // Until the write is acknowledged.
    UnixTime ordered_by = kEndOfTime;  // A call that starts after this time is ordered after this write.
    UnixTime superseded = kEndOfTime;  // A read that starts after this time cannot return this write.

    [[nodiscard]] bool has_spec(const TunnelSpec& spec) const;
    // Returns `specs`, or nullptr alone if the write leaves the tunnel absent.
    [[nodiscard]] std::vector<const TunnelSpec*> list_values() const;
  };

  struct Register {
    std::string name;
    absl::InlinedVector<Write, 1> writes;
    std::size_t pending_call_count = 0;
  };

  struct HeadEnd {
    std::map<TunnelId, Register> registers;
    std::size_t pending_snapshot_count = 0;
  };

  struct PendingCall {
    UnixTime sent;
    ClientCall call;
  };

  struct PendingSnapshot {
    UnixTime queried;
    TunnelsSnapshot snapshot;
  };

  Register& get_register(RouterIndex head_end, const std::string& name);
  static void apply_open_patches(UnixTime time, Register& saved);
  void handle_verdict(UnixTime time, const PendingCall& pending, Register& saved, const ClientReply& reply);
  void record_diversity(RouterIndex head_end, const std::string& name, const std::string& diverse_from);
  void compact_register(RouterIndex head_end, TunnelId id);
  void check_verdict_time(UnixTime time, const PendingCall& pending, const ClientReply& reply);
  void check_refusal(UnixTime time, const PendingCall& pending, const Register& saved,
                     const ClientReply& reply);
  void check_snapshot(const PendingSnapshot& pending);
  [[nodiscard]] bool has_fit_throughout(const PendingCall& pending) const;
  [[nodiscard]] bool has_path(RouterIndex head_end, TunnelId id, const TunnelSpec& spec,
                              DirectionFilter is_usable) const;
  [[nodiscard]] std::string format_call(const ClientCall& call) const;

  const NetworkMirror& mirror_;
  const Exemptions& exemptions_;
  const CheckerOptions& options_;
  ViolationLog& log_;
  std::vector<HeadEnd> head_ends_;
  std::map<std::uint64_t, PendingCall> pending_calls_;
  std::multimap<UnixTime, PendingSnapshot> pending_snapshots_;  // By the time of the answer.
  std::set<std::pair<TunnelId, TunnelId>> diverse_pairs_;
  std::vector<Finding> needless_refusals_;
};

}  // namespace pomona::verify
