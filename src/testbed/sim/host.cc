#include "testbed/sim/host.h"

#include <algorithm>

#include "core/model/invariant.h"
#include "testbed/sim/liveness_actor.h"

namespace pomona {
namespace {

// No finite job needs this many slices, so a router that exceeds it would spin in the daemon.
constexpr std::size_t kMaxIdleSliceCount = 50'000;
// From the end of a process to the first slice of the one that takes over.
constexpr Duration kMinStartDelay = std::chrono::milliseconds(2);
constexpr Duration kMaxStartDelay = std::chrono::milliseconds(200);

}  // namespace

SimulatedHost::SimulatedHost(Environment& environment, Machine* machine, RouterSettings settings,
                             Callbacks callbacks)
    : environment_(environment),
      machine_(machine),
      settings_(std::move(settings)),
      callbacks_(std::move(callbacks)),
      disk_(environment, {.on_synced =
                              [this](std::uint64_t sequence) {
                                post_input(kDiskSource, [sequence](Router& router) {
                                  router.handle_storage_synced(sequence);
                                });
                              },
                          .on_failed =
                              [this] {
                                post_input(kDiskSource, [](Router& router) {
                                  router.handle_storage_failed("simulated I/O error");
                                });
                              }}),
      wall_clock_offset_(environment.random.draw_duration(-environment.options.max_wall_clock_offset,
                                                          environment.options.max_wall_clock_offset)) {}

void SimulatedHost::start_process() {
  monotonic_clock_offset_ =
      environment_.random.draw_duration(std::chrono::seconds(1), std::chrono::days(100));
  start_router({});
}

// Like the daemon's listeners, the host takes connections and calls while the new program starts.
void SimulatedHost::hand_over() {
  const std::string handover = router_->export_handover();
  while (!open_calls_.empty()) {
    finish_call(open_calls_.begin()->first,
                make_error(ErrorCode::kNotReady, settings_.name + " is restarting"));
  }
  kill_process();
  const Duration start_delay = environment_.random.draw_log_duration(kMinStartDelay, kMaxStartDelay);
  start_router(start_delay);
  const auto result = router_->import_handover(handover);
  POMONA_CHECK(result.has_value(), "router {}: {}", settings_.name, result.error());
  if (const auto& inspect_handover = environment_.options.inspect_handover) {
    inspect_handover(handover, router_->export_handover());
  }
  callbacks_.on_handover();
  if (environment_.observer.on_handover) {
    environment_.observer.on_handover(settings_.name, start_delay);
  }
}

void SimulatedHost::start_router(Duration start_delay) {
  const Instant now = read_clocks();
  router_ = std::make_unique<Router>(settings_, disk_.get_durable_state(), environment_.random.draw_bits(),
                                     Instant{now.monotonic + start_delay, now.wall + start_delay});
  busy_until_ = std::max(busy_until_, environment_.scheduler.get_time() + start_delay);
  boot_id_ = router_->get_boot_id();
  start_liveness_thread();
  state_ = ProcessState::kRunning;
  counters_.clear();
  events_.clear();
  last_event_number_ = 0;
  last_fetched_event_number_ = 0;
  schedule_slice(environment_.scheduler.get_time());
}

void SimulatedHost::start_liveness_thread() {
  const auto get_loop_state = [this] {
    const TimePoint time = stall_start_ == kNever ? kNever : stall_start_ + monotonic_clock_offset_;
    return LoopState{.due_time = time, .hung_since = stall_ == LoopStall::kHung ? time : kNever};
  };
  const auto perform_thread_output = [this](LivenessOutput& output) {
    for (auto& [session, bytes] : output.datagrams) {
      if (environment_.observer.on_liveness_datagram) {
        environment_.observer.on_liveness_datagram(settings_.name, bytes);
      }
      if (const auto entry = std::ranges::find_if(
              liveness_sessions_, [id = session](const auto& other) { return other.second == id; });
          entry != liveness_sessions_.end()) {
        callbacks_.send_liveness_datagram(entry->first, session, bytes);
      }
    }
    // The CPU model has no priorities, so this ends only a wait that stall_loop has begun.
    if (output.is_loop_urgent && machine_ == nullptr && stall_start_ != kNever &&
        stall_ == LoopStall::kWaitsForCore) {
      busy_until_ = environment_.scheduler.get_time();
      schedule_slice(busy_until_);
    }
    if (output.wakes_loop) {
      post_input(kLivenessSource, [](Router& /*router*/) {});
    }
  };
  liveness_ = std::make_shared<LivenessActor>(
      environment_, router_->enable_liveness_thread(), monotonic_clock_offset_,
      LivenessActor::Callbacks{get_loop_state, perform_thread_output});
}

void SimulatedHost::post_liveness_datagram(LivenessSessionId session, TimePoint arrival_time,
                                           std::string bytes) {
  liveness_->post_datagram(session, arrival_time, std::move(bytes));
}

void SimulatedHost::stall_loop(LoopStall stall, Duration duration) {
  stall_ = stall;
  stall_start_ = std::min(stall_start_, environment_.scheduler.get_time());
  busy_until_ = std::max(busy_until_, environment_.scheduler.get_time() + duration);
  schedule_slice(busy_until_);
}

void SimulatedHost::stall_liveness_thread(Duration duration) {
  liveness_->stall_until(environment_.scheduler.get_time() + duration);
}

void SimulatedHost::pause_process() {
  state_ = ProcessState::kPaused;
  if (liveness_) {
    liveness_->set_paused(true);
  }
}

void SimulatedHost::kill_process() {
  state_ = ProcessState::kDead;
  liveness_.reset();
  liveness_sessions_.clear();
  stall_start_ = kNever;
  router_.reset();
  inputs_.clear();
  next_slice_time_ = kNever;
  open_reconfigurations_.clear();
  disk_.discard_unsynced_writes();
  while (!open_calls_.empty()) {
    fail_call(open_calls_.begin()->first, "was killed");
  }
}

void SimulatedHost::resume_process() {
  state_ = ProcessState::kRunning;
  liveness_->set_paused(false);
  // A process that wakes up reads its sockets in no particular order.
  const std::uint64_t multiplier = environment_.random.draw_bits() | 1U;
  std::ranges::stable_sort(
      inputs_, {}, [multiplier](const PostedInput& posted) { return (posted.source + 1) * multiplier; });
  schedule_slice(environment_.scheduler.get_time());
}

void SimulatedHost::post_input(std::uint64_t source, Input input, Preview preview) {
  if (state_ == ProcessState::kDead) {
    return;
  }
  inputs_.push_back({source, std::move(input), std::move(preview)});
  if (inputs_.size() == 1) {
    schedule_slice(std::max(
        batching_end_,
        environment_.scheduler.get_time() + environment_.draw_latency(environment_.options.wakeup_latency)));
  }
}

void SimulatedHost::charge_received_frame(std::size_t byte_count) {
  if (const auto& model = environment_.options.cpu_model) {
    slice_cost_ += model->byte_cost * byte_count;
    counters_["bytes_received"] += byte_count;
  }
}

TimePoint SimulatedHost::charge_sent_frame() {
  if (const auto& model = environment_.options.cpu_model) {
    slice_cost_ += model->frame_cost;
    ++counters_["frames_sent"];
  }
  return environment_.scheduler.get_time() + std::chrono::round<Duration>(slice_cost_);
}

void SimulatedHost::submit_command(Command command, ReplyHandler handler) {
  const RequestId request = open_call(std::move(handler));
  post_input(kApiSource, [this, request, command = std::move(command)](Router& router) mutable {
    if (std::holds_alternative<Reconfigure>(command)) {
      open_reconfigurations_.push_back(request);
    }
    router.submit_command(request, std::move(command));
  });
}

EventPage SimulatedHost::take_events(std::uint64_t after_number) {
  // A larger `after_number` counts the events of an earlier boot.
  if (after_number <= last_fetched_event_number_) {
    while (!events_.empty() && events_.front().number <= after_number) {
      events_.pop_front();
    }
    last_fetched_event_number_ = last_event_number_;
  }
  EventPage page{.boot_id = boot_id_};
  page.last_number = last_event_number_;
  page.events.assign(std::ranges::upper_bound(events_, after_number, {}, &RecordedEvent::number),
                     events_.end());
  return page;
}

Instant SimulatedHost::read_clocks() const {
  return {.monotonic = environment_.scheduler.get_time() + monotonic_clock_offset_,
          .wall = environment_.get_unix_time() + wall_clock_offset_};
}

void SimulatedHost::schedule_slice(TimePoint time) {
  time = std::max({time, busy_until_, environment_.scheduler.get_time()});
  if (time >= next_slice_time_ || is_waiting_for_core_) {
    return;
  }
  next_slice_time_ = time;
  environment_.scheduler.schedule_at(time, [this, time] {
    // An earlier slice, or a kill, makes this task obsolete.
    if (time == next_slice_time_) {
      next_slice_time_ = kNever;
      request_core();
    }
  });
}

void SimulatedHost::request_core() {
  const TimePoint now = environment_.scheduler.get_time();
  if (now <
      busy_until_) {  // The slice was scheduled before a stall, or the cost of the last slice, was known.
    schedule_slice(busy_until_);
  } else if (machine_ == nullptr) {
    run_slice();
  } else {
    stall_start_ = std::min(stall_start_, now);
    is_waiting_for_core_ = true;
    machine_->submit_job([this, has_slept = now > busy_until_] {
      is_waiting_for_core_ = false;
      const CpuModel& model = *environment_.options.cpu_model;
      slice_cost_ = model.slice_cost + (has_slept ? model.wakeup_cost : CpuModel::Cost());
      const Duration cost = run_slice();
      busy_until_ = std::max(busy_until_, environment_.scheduler.get_time() + cost);
      cpu_time_ += cost;
      counters_["cpu_time_us"] += cost.count();
      counters_["wakeups"] += has_slept ? 1 : 0;
      return cost;
    });
  }
}

std::vector<SimulatedHost::PostedInput> SimulatedHost::take_inputs() {
  std::vector<PostedInput> inputs;
  std::size_t call_count = 0;
  for (PostedInput& posted : std::exchange(inputs_, {})) {
    const bool must_wait = posted.source == kApiSource && ++call_count > kMaxCommandsPerSlice;
    (must_wait ? inputs_ : inputs).push_back(std::move(posted));
  }
  return inputs;
}

Duration SimulatedHost::run_slice() {
  if (state_ != ProcessState::kRunning) {
    return {};
  }
  stall_start_ = kNever;
  stall_ = LoopStall::kWaitsForCore;
  const Instant now = read_clocks();
  const std::vector<PostedInput> inputs = take_inputs();
  const SimulatorOptions& options = environment_.options;
  if (options.cpu_model) {
    slice_cost_ += options.cpu_model->frame_cost * inputs.size();
  } else {
    busy_until_ = environment_.scheduler.get_time() + options.slice_time +
                  options.input_time * static_cast<Duration::rep>(inputs.size());
  }

  for (const PostedInput& posted : inputs) {
    if (posted.preview) {
      posted.preview(*router_, now);
    }
  }
  router_->begin_slice(now);
  for (const PostedInput& posted : inputs) {
    posted.input(*router_);
  }
  Output output = router_->finish_slice();

  batching_end_ = std::max(output.batching_end, now.monotonic) - monotonic_clock_offset_;
  const TimePoint deadline = inputs_.empty() ? output.next_deadline : now.monotonic;
  idle_slice_count_ = inputs.empty() && deadline <= now.monotonic ? idle_slice_count_ + 1 : 0;
  POMONA_CHECK(idle_slice_count_ < kMaxIdleSliceCount,
               "router {} returned a past deadline in {} slices in a row", settings_.name, idle_slice_count_);
  if (deadline != kNever) {
    schedule_slice(std::max(deadline, now.monotonic) - monotonic_clock_offset_);
  }
  if (const auto& model = options.cpu_model) {
    slice_cost_ += (model->work_unit_cost * output.work_units) +
                   (model->storage_write_cost * output.storage_writes.size());
    counters_["work_units"] += output.work_units;
  }
  perform_output(output);
  if (router_->is_ready_for_handover()) {
    hand_over();
  }
  return std::chrono::round<Duration>(slice_cost_);
}

void SimulatedHost::perform_output(Output& output) {
  if (environment_.observer.on_output) {
    environment_.observer.on_output(settings_.name, output);
  }
  callbacks_.send_frames(output);
  for (const auto& [link, session] : output.liveness_sessions) {
    liveness_sessions_[link] = session;
  }
  if (output.wakes_liveness_thread) {
    liveness_->wake_thread();
  }
  for (StorageWrite& write : output.storage_writes) {
    disk_.submit_write(std::move(write));
  }
  for (Event& event : output.events) {
    record_event(std::move(event));
  }
  if (!open_reconfigurations_.empty() || output.has_new_replica_names) {
    settings_ = router_->get_settings();
    callbacks_.on_reconfigured();
  }
  for (auto& [request, reply] : output.replies) {
    std::erase(open_reconfigurations_, request);
    finish_call(request, std::move(reply));
  }
}

void SimulatedHost::record_event(Event event) {
  RecordedEvent recorded{++last_event_number_, environment_.get_unix_time(), std::move(event)};
  if (environment_.observer.on_event) {
    environment_.observer.on_event(settings_.name, recorded);
  } else {
    events_.push_back(std::move(recorded));
  }
}

RequestId SimulatedHost::open_call(ReplyHandler handler) {
  const RequestId request{++last_request_};
  open_calls_.emplace(request, std::move(handler));
  if (state_ == ProcessState::kDead) {
    fail_call(request, "is not running");
  } else {
    environment_.scheduler.schedule_after(environment_.options.call_timeout, [this, request] {
      if (open_calls_.contains(request)) {
        fail_call(request, "did not answer");
      }
    });
  }
  return request;
}

void SimulatedHost::finish_call(RequestId request, Reply reply) {
  if (auto call = open_calls_.extract(request)) {
    environment_.scheduler.schedule_handler(
        [handler = std::move(call.mapped()), reply = std::move(reply)]() mutable {
          handler(std::move(reply));
        });
  }
}

void SimulatedHost::fail_call(RequestId request, std::string_view cause) {
  finish_call(request,
              make_error(ErrorCode::kUnavailable, fmt::format("router {} {}", settings_.name, cause)));
}

}  // namespace pomona
