// What all parts of one simulation share: its options, its time, its random source and its observer.
#pragma once

#include "core/model/context.h"
#include "testbed/sim/random.h"
#include "testbed/sim/scheduler.h"

namespace pomona {

// CPU times, calibrated to real daemons with TLS (journal/cpu-model.md).
struct CpuModel {
  using Cost = std::chrono::duration<double, std::micro>;

  std::size_t machine_count = 1;  // Each runs an equal range of the topology's routers.
  std::size_t core_count = 1;     // Of each machine.
  Cost wakeup_cost{45};           // Of a slice that follows a sleep.
  Cost slice_cost{3};
  Cost frame_cost{10};    // Of sending a frame, and of each input, such as a received frame.
  Cost byte_cost{0.025};  // Of decoding and applying each byte of a received frame.
  Cost work_unit_cost{0.25};
  Cost storage_write_cost{100};
  // A router learns how long a frame has waited for it, as on a link within one machine. Without it, as on
  // a link between machines, no repair is held and none renews the window. Turn it on to measure repairs. It
  // is off because one start on a saturated core is late with it: see journal/repair-batches.md.
  bool reports_arrival_times = false;
};

// The defaults approximate daemons on one machine with a free core for each. A latency is drawn for each use,
// between half its value and its value.
struct SimulatorOptions {
  std::uint64_t seed = 1;
  bool has_link_delay = true;
  Duration wakeup_latency{60};        // From an input to the slice that handles it.
  Duration slice_time{20};            // A router is busy for this time after each slice,
  Duration input_time{10};            // and for this time per input of the slice.
  std::optional<CpuModel> cpu_model;  // Replaces `slice_time` and `input_time`.
  Duration sync_latency{600};         // Of one storage transaction.
  Duration management_delay{100};     // One way. Drawn once for each replica session.
  Duration max_wall_clock_offset{};   // Each router's wall clock starts up to this far ahead or behind.
  Duration call_timeout = std::chrono::seconds(10);
  std::size_t send_buffer_bytes = std::size_t{256} << 10U;  // A link with more unread bytes is not writable.
  double power_loss_probability = 0;  // That a kill closes no connection, so that peers learn nothing.
  // If it is set, it gets each restart's handover, and what the next process exports directly after its
  // import.
  std::function<void(const std::string& exported, const std::string& reexported)> inspect_handover;
};

// Each callback may be empty. It runs inside a slice, so of the simulator it may call only post_input.
struct SimulatorObserver {
  // While this is set, events are not buffered for fetch_events.
  std::function<void(const std::string& router, const RecordedEvent&)> on_event;
  // Runs before the host performs the output, so it may corrupt frames in transit.
  std::function<void(const std::string& router, Output&)> on_output;
  // The same for a datagram of the liveness thread.
  std::function<void(const std::string& router, std::string& bytes)> on_liveness_datagram;
  // A restart has ended the router's process. The next one runs its first slice after `start_delay`.
  std::function<void(const std::string& router, Duration start_delay)> on_handover;
};

struct Environment {
  // The observer's clock at virtual time 0: 2030-01-01T00:00:00Z.
  static constexpr UnixTime kStartTime{std::chrono::seconds(1'893'456'000)};

  explicit Environment(const SimulatorOptions& simulator_options)
      : options(simulator_options), random(simulator_options.seed) {}

  [[nodiscard]] UnixTime get_unix_time() const {
    return kStartTime + scheduler.get_time().time_since_epoch();
  }
  Duration draw_latency(Duration maximum) { return random.draw_duration(maximum / 2, maximum); }

  SimulatorOptions options;
  Random random;
  Scheduler scheduler;
  SimulatorObserver observer;
};

}  // namespace pomona
