// Decides when a router on an overloaded machine postpones the work that can wait.
//
// A keepalive waits in the kernel's run queue behind every other runnable process. If all routers of a
// machine have work, that wait exceeds the hold time, and each lost adjacency causes more work. So a router
// that finds the queue long follows such work with a pause, in proportion to the CPU time that it took. The
// queue then holds few processes besides those that renew leases. See journal/overload.md.
#pragma once

#include <array>
#include <functional>
#include <optional>
#include <random>

#include "core/model/units.h"

namespace pomona {

// Each kind pauses for its own CPU time only, so a long search does not delay an answer.
enum class WorkKind : std::uint8_t { kRouting, kApi };

class OverloadControl {
 public:
  // Both return a total since the start of the event loop's thread.
  struct Clocks {
    std::function<Duration()> read_cpu_time;
    std::function<Duration()> read_run_queue_time;
  };

  OverloadControl(Clocks clocks, std::uint64_t seed) : clocks_(std::move(clocks)), random_(seed) {}

  void set_network_size(std::size_t router_count) { router_count_ = router_count; }

  // Returns when work of `kind` may run. Unless that is after `now`, the CPU time until the next call counts
  // for `kind`.
  TimePoint begin_work(WorkKind kind, TimePoint now);

  [[nodiscard]] std::uint64_t get_pause_count() const { return pause_count_; }

 private:
  using Seconds = std::chrono::duration<double>;

  struct Account {
    Duration debt{};  // CPU time for which no pause has been taken.
    TimePoint resume_time = TimePoint::min();
  };

  Account& get_account(WorkKind kind) { return accounts_[static_cast<std::size_t>(kind)]; }
  [[nodiscard]] Duration get_tolerated_delay() const;
  void update_queue_delay(TimePoint now);
  void charge_work(WorkKind kind, Duration cpu_time, TimePoint now);

  Clocks clocks_;
  std::minstd_rand random_;
  std::size_t router_count_ = 0;
  TimePoint last_sample_time_{};
  Duration last_run_queue_time_{};
  Seconds queue_delay_{};  // Follows the longer waits, and decays with time.
  std::array<Account, 2> accounts_;
  // The work that is being timed. The start of the process counts too, which delays its handshakes.
  std::optional<WorkKind> running_kind_ = WorkKind::kRouting;
  Duration start_cpu_time_{};
  std::uint64_t pause_count_ = 0;
};

}  // namespace pomona
