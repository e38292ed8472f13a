#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <source_location>
#include <string>
#include <vector>

#include "verify/checks/late_actions.h"

namespace pomona::verify {

// The values of Violation::promise (docs/report.md).
inline constexpr std::string_view kNoOverbooking = "P1";
inline constexpr std::string_view kSavedRequests = "P2";
inline constexpr std::string_view kUpMeansUp = "P3";
inline constexpr std::string_view kOneMap = "P4";
inline constexpr std::string_view kConstraints = "constraint";
inline constexpr std::string_view kNoLeaks = "leak";
inline constexpr std::string_view kForwarding = "forwarding";
inline constexpr std::string_view kLiveness = "liveness";
inline constexpr std::string_view kAllUp = "down";
inline constexpr std::string_view kCompleteEvents = "events";
inline constexpr std::string_view kAppliedEvents = "testbed";

struct Violation {
  std::string promise;
  std::string message;
  std::optional<UnixTime> time;  // nullopt for a finding of the audit.

  bool operator==(const Violation&) const = default;
};

// An example for a report.
struct Finding {
  UnixTime time;
  std::string message;
};

// One fault can fail a check for thousands of tunnels, so the log keeps the first few violations of each kind
// and counts the rest. The kind is the check that failed, which its source location identifies: one promise
// has many checks, and a flood from one must not displace the only example from another. Any thread may use
// the log.
class ViolationLog {
 public:
  static constexpr std::size_t kDefaultLimitPerKind = 10;

  explicit ViolationLog(std::size_t limit_per_kind = kDefaultLimitPerKind)
      : limit_per_kind_(limit_per_kind) {}

  void add_violation(std::string_view promise, std::string message, std::optional<UnixTime> time = {},
                     std::source_location check = std::source_location::current()) {
    const std::scoped_lock lock(mutex_);
    ++total_count_;
    if (++counts_[{check.file_name(), check.line()}] <= limit_per_kind_) {
      violations_.push_back({std::string(promise), std::move(message), time});
    }
  }

  // For a check that dates the faults of `link_index`, or of all links, from their issue. If the lab has
  // applied one of those late, the violation is the testbed's.
  void add_timing_violation(std::string_view promise, std::string message, UnixTime time,
                            std::optional<std::size_t> link_index,
                            std::source_location check = std::source_location::current()) {
    std::unique_lock lock(mutex_);
    const std::optional<std::string> late_action = late_actions_.find_action(time, link_index);
    lock.unlock();
    if (late_action) {
      add_undecided_check(promise, message, time, *late_action);
    } else {
      add_violation(promise, std::move(message), time, check);
    }
  }

  void add_undecided_check(std::string_view promise, const std::string& message, UnixTime time,
                           const std::string& late_action) {
    add_violation(kAppliedEvents,
                  "the run is invalid: the lab was late in applying " + late_action + ", so this check of " +
                      std::string(promise) + " has no verdict: " + message,
                  time);
  }

  LateActions::Handle begin_action(UnixTime time, std::string description,
                                   std::vector<std::size_t> link_indices, bool is_failure = false) {
    const std::scoped_lock lock(mutex_);
    return late_actions_.begin_action(time, std::move(description), std::move(link_indices), is_failure);
  }
  void finish_action(LateActions::Handle action, UnixTime time, LateActions::LinkTimes exact_times = {}) {
    const std::scoped_lock lock(mutex_);
    late_actions_.finish_action(action, time, std::move(exact_times));
  }
  [[nodiscard]] std::optional<LateActions::FailureTime> find_failure_time(
      UnixTime broken_since, const LateActions::LinkTimes& path) const {
    const std::scoped_lock lock(mutex_);
    return late_actions_.find_failure_time(broken_since, path);
  }

  [[nodiscard]] std::vector<Violation> get_violations() const {
    const std::scoped_lock lock(mutex_);
    return violations_;
  }

  [[nodiscard]] std::size_t get_total_count() const {
    const std::scoped_lock lock(mutex_);
    return total_count_;
  }

 private:
  mutable std::mutex mutex_;
  std::size_t limit_per_kind_;
  std::vector<Violation> violations_;
  std::map<std::pair<std::string_view, std::size_t>, std::size_t> counts_;  // By file and line.
  std::size_t total_count_ = 0;
  LateActions late_actions_;
};

}  // namespace pomona::verify
