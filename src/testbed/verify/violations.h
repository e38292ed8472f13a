#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "core/model/units.h"

namespace pomona::verify {

// The values of Violation::promise (docs/report.md).
inline constexpr std::string_view kNoOverbooking = "P1";
inline constexpr std::string_view kSavedRequests = "P2";
inline constexpr std::string_view kUpMeansUp = "P3";
inline constexpr std::string_view kOneMap = "P4";
inline constexpr std::string_view kConstraints = "constraint";
inline constexpr std::string_view kNoLeaks = "leak";
inline constexpr std::string_view kLiveness = "liveness";
inline constexpr std::string_view kCompleteEvents = "events";
inline constexpr std::string_view kAppliedEvents = "testbed";

struct Violation {
  std::string promise;
  std::string message;
  std::optional<UnixTime> time;  // nullopt for a finding of the audit.

  bool operator==(const Violation&) const = default;
};

// Something that misses a target but breaks no promise.
struct Finding {
  UnixTime time;
  std::string message;
};

// One fault can break a promise for thousands of tunnels, so the log keeps the first few of each promise and
// counts the rest.
class ViolationLog {
 public:
  static constexpr std::size_t kDefaultLimitPerPromise = 50;

  explicit ViolationLog(std::size_t limit_per_promise = kDefaultLimitPerPromise)
      : limit_per_promise_(limit_per_promise) {}

  void add_violation(std::string_view promise, std::string message, std::optional<UnixTime> time = {}) {
    ++total_count_;
    if (++counts_[std::string(promise)] <= limit_per_promise_) {
      violations_.push_back({std::string(promise), std::move(message), time});
    }
  }

  [[nodiscard]] const std::vector<Violation>& get_violations() const { return violations_; }
  [[nodiscard]] std::size_t get_total_count() const { return total_count_; }

 private:
  std::size_t limit_per_promise_;
  std::vector<Violation> violations_;
  std::map<std::string, std::size_t> counts_;
  std::size_t total_count_ = 0;
};

}  // namespace pomona::verify
