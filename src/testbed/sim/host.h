// One router process in virtual time. Like the daemon, it collects inputs while the router is asleep, busy or
// paused, and hands all of them to the router in one slice.
#pragma once

#include <map>
#include <memory>

#include "core/router/router.h"
#include "testbed/interface/testbed.h"
#include "testbed/sim/disk.h"
#include "testbed/sim/machine.h"
#include "verify/access/fault_state.h"

namespace pomona {

class LivenessActor;

// Why a router's event loop does not run, while its liveness thread does.
enum class LoopStall : std::uint8_t { kWaitsForCore, kHung };

class SimulatedHost {
 public:
  using Input = std::function<void(Router&)>;
  using Preview =
      std::function<void(Router&, Instant)>;  // Runs before the slice that takes its input begins.

  static constexpr std::uint64_t kApiSource = 0;
  static constexpr std::uint64_t kDiskSource = 1;
  static constexpr std::uint64_t kLivenessSource = 2;

  struct Callbacks {
    std::function<void(Output&)> send_frames;  // Also performs the closes.
    std::function<void(LinkId, LivenessSessionId, const std::string& bytes)> send_liveness_datagram;
    std::function<void()> on_reconfigured;  // The router's links or replicas may have changed.
    std::function<void()> on_handover;      // Another process has taken over, without the connections.
  };

  // `machine` is nullptr without a CPU model. Otherwise it must outlive the host.
  SimulatedHost(Environment& environment, Machine* machine, RouterSettings settings, Callbacks callbacks);

  void start_process();
  void kill_process();
  void pause_process();
  void resume_process();
  void stall_loop(LoopStall stall, Duration duration);
  void stall_liveness_thread(Duration duration);
  void jump_wall_clock(Duration amount) { wall_clock_offset_ += amount; }

  // Inputs with the same `source` keep their order. A dead host ignores the input.
  void post_input(std::uint64_t source, Input input, Preview preview = {});

  // `arrival_time` is a virtual time. Requires a process.
  void post_liveness_datagram(LivenessSessionId session, TimePoint arrival_time, std::string bytes);

  // Inside a slice: charge the CPU model for one frame. A sent frame leaves at the returned time.
  void charge_received_frame(std::size_t byte_count);
  TimePoint charge_sent_frame();

  void submit_command(Command command, ReplyHandler handler);

  // Passes the result of `read`, evaluated in the router's next slice, to `handler`.
  template <typename View, typename Read>
  void submit_query(const Read& read, QueryHandler<View> handler) {
    auto result = std::make_shared<QueryResult<View>>();
    const RequestId request = open_call([result, handler = std::move(handler)](const Reply& reply) {
      handler(reply ? std::move(*result) : tl::unexpected(reply.error()));
    });
    post_input(kApiSource, [this, request, result, read](Router& router) {
      *result = std::invoke(read, router);
      finish_call(request, Done{});
    });
  }

  // Returns the events of the latest boot after `after_number`, and discards those that were fetched before.
  [[nodiscard]] EventPage take_events(std::uint64_t after_number);

  [[nodiscard]] ProcessState get_state() const { return state_; }
  [[nodiscard]] std::uint64_t get_boot_id() const { return boot_id_; }
  void edit_settings(RouterSettings settings) { settings_ = std::move(settings); }
  [[nodiscard]] Instant read_clocks() const;
  [[nodiscard]] const RouterSettings& get_settings() const { return settings_; }
  [[nodiscard]] bool is_reconfiguring() const { return !open_reconfigurations_.empty(); }
  [[nodiscard]] std::vector<std::string> get_replica_names() const { return router_->get_replica_names(); }
  // Of all boots; 0 without a CPU model.
  [[nodiscard]] Duration get_cpu_time() const { return cpu_time_; }
  // The counters that the daemon adds to a status, as far as the CPU model has them.
  [[nodiscard]] const Counters& get_counters() const { return counters_; }
  [[nodiscard]] SimulatedDisk& get_disk() { return disk_; }

 private:
  struct PostedInput {
    std::uint64_t source = 0;
    Input input;
    Preview preview;
  };

  void schedule_slice(TimePoint time);
  void start_router(Duration start_delay);
  void start_liveness_thread();
  void hand_over();
  void request_core();
  // Leaves the calls beyond kMaxCommandsPerSlice for the next slice.
  std::vector<PostedInput> take_inputs();
  // Returns the CPU time of the slice in the CPU model.
  Duration run_slice();
  void perform_output(Output& output);
  void record_event(Event event);
  RequestId open_call(ReplyHandler handler);
  void finish_call(RequestId request, Reply reply);
  void fail_call(RequestId request, std::string_view cause);

  Environment& environment_;
  Machine* machine_;
  RouterSettings settings_;  // The configuration file: what the next start uses.
  Callbacks callbacks_;
  SimulatedDisk disk_;
  Duration wall_clock_offset_;
  Duration monotonic_clock_offset_{};  // Differs between boots, as between machines.

  ProcessState state_ = ProcessState::kDead;
  std::unique_ptr<Router> router_;
  std::shared_ptr<LivenessActor> liveness_;  // It uses `router_`.
  std::map<LinkId, LivenessSessionId> liveness_sessions_;
  std::uint64_t boot_id_ = 0;

  std::vector<PostedInput> inputs_;
  TimePoint next_slice_time_ = kNever;
  TimePoint busy_until_{};
  TimePoint batching_end_;
  bool is_waiting_for_core_ = false;
  TimePoint stall_start_ = kNever;  // Until the next slice. A wait for a core counts too.
  LoopStall stall_ = LoopStall::kWaitsForCore;
  CpuModel::Cost slice_cost_{};  // So far, of the running slice.
  Duration cpu_time_{};
  Counters counters_;
  std::size_t idle_slice_count_ = 0;  // Consecutive slices without input that asked for another at once.

  std::map<RequestId, ReplyHandler> open_calls_;
  std::uint64_t last_request_ = 0;
  std::vector<RequestId> open_reconfigurations_;

  std::deque<RecordedEvent> events_;
  std::uint64_t last_event_number_ = 0;
  std::uint64_t last_fetched_event_number_ = 0;
};

}  // namespace pomona
