#include "testbed/driver/event_player.h"

#include <fmt/core.h>

#include "testbed/driver/host_completions.h"

namespace pomona {
namespace {

constexpr Duration kResourceSampleInterval = std::chrono::seconds(60);
// Longer than a call to a busy router takes, and than the status sweep that precedes a failure.
constexpr Duration kAnnouncementLead = std::chrono::milliseconds(700);

// Returns the head-end and the name, or nullopt if `action` is no tunnel request.
std::optional<std::pair<std::string_view, std::string_view>> find_requested_tunnel(
    const WorkloadAction& action) {
  if (const auto* add = std::get_if<AddTunnelAction>(&action)) {
    return {{add->request.head_end, add->request.name}};
  }
  if (const auto* resize = std::get_if<ResizeTunnelAction>(&action)) {
    return {{resize->head_end, resize->name}};
  }
  if (const auto* deletion = std::get_if<DeleteTunnelAction>(&action)) {
    return {{deletion->head_end, deletion->name}};
  }
  return std::nullopt;
}

bool is_tunnel_request(const WorkloadAction& action) {
  return find_requested_tunnel(action).has_value();
}

// A link changes with its first end. `router_times` says when each router applied one action.
verify::LateActions::LinkTimes find_link_times(const Topology& topology,
                                               const std::map<std::string, UnixTime>& router_times) {
  verify::LateActions::LinkTimes times;
  for (std::size_t index = 0; index < topology.links.size(); ++index) {
    const auto a = router_times.find(topology.links[index].a);
    const auto b = router_times.find(topology.links[index].b);
    if (a != router_times.end() && b != router_times.end()) {
      times.emplace(index, std::min(a->second, b->second));
    }
  }
  return times;
}

}  // namespace

EventPlayer::EventPlayer(Testbed& testbed, const Workload& workload, const DriverOptions& options,
                         Observer& observer, RequestClient& client)
    : testbed_(testbed),
      workload_(workload),
      options_(options),
      observer_(observer),
      client_(client),
      bursts_(observer.get_schedule().get_burst_count()),
      next_sample_at_(kResourceSampleInterval) {
  for (std::size_t index = 0; index < workload.events.size(); ++index) {
    if (const auto burst = observer.get_schedule().find_burst(index)) {
      ++bursts_[*burst].unanswered_count;
    }
  }
}

void EventPlayer::play_events() {
  observer_.start_schedule();
  const UnixTime origin = observer_.get_origin();
  for (std::size_t index = 0; index < workload_.events.size();) {
    const WorkloadEvent& event = workload_.events[index];
    if (index == 0 || workload_.events[index - 1].at != event.at) {
      wait_for_event(event.at);
    }
    if (std::holds_alternative<AddTunnelAction>(event.action)) {
      index += issue_tunnel_adds(index);
    } else if (is_tunnel_request(event.action)) {
      send_request(index);
      ++index;
    } else {
      index += issue_actions(index);
    }
    issued_count_ = index;
    if (observer_.is_progress_due()) {
      observer_.report_status(fmt::format("{:.0f} s: {} of {} events issued", to_seconds(event.at), index,
                                          workload_.events.size()));
    }
  }
  run_until(verify::kEndOfTime, [&] {
    return client_.get_pending_count() == 0 && pending_action_count_ == 0 && retries_.empty();
  });
  observer_.run_until_time(origin + observer_.get_schedule().get_end());
  while (const auto sweep_time = observer_.get_sampler().get_next_sweep_time()) {
    observer_.run_until_time(std::max(*sweep_time, testbed_.get_time()) + std::chrono::milliseconds(1));
  }
}

void EventPlayer::wait_for_event(Duration at) {
  const UnixTime origin = observer_.get_origin();
  while (next_sample_at_ < at) {
    run_until(origin + next_sample_at_, [] { return false; });
    sample_resources();
  }
  run_until(origin + at, [] { return false; });
  max_issue_lag_ = std::max(max_issue_lag_, testbed_.get_time() - origin - at);
}

UnixTime EventPlayer::announce_actions() {
  const UnixTime origin = observer_.get_origin();
  for (; next_announced_index_ < workload_.events.size(); ++next_announced_index_) {
    const auto& [at, action] = workload_.events[next_announced_index_];
    if (is_tunnel_request(action) || std::holds_alternative<DrainAction>(action)) {
      continue;
    }
    if (origin + at - kAnnouncementLead > testbed_.get_time()) {
      return origin + at - kAnnouncementLead;
    }
    if (testbed_.announce_action(action, origin + at)) {
      armed_indices_.insert(next_announced_index_);
      observer_.set_replay_limit(get_next_armed_time());
    }
  }
  return verify::kEndOfTime;
}

UnixTime EventPlayer::get_next_armed_time() const {
  return armed_indices_.empty() ? verify::kEndOfTime
                                : observer_.get_origin() + workload_.events[*armed_indices_.begin()].at;
}

void EventPlayer::run_until(UnixTime deadline, const std::function<bool()>& is_done) {
  const auto get_retry_time = [&] { return retries_.empty() ? verify::kEndOfTime : retries_.begin()->first; };
  do {
    const UnixTime retry_time = get_retry_time();
    observer_.run_until(std::min({deadline, retry_time, announce_actions()}),
                        [&] { return is_done() || get_retry_time() < retry_time; });
    while (get_retry_time() <= testbed_.get_time()) {
      const Retry retry = retries_.extract(retries_.begin()).mapped();
      if (is_superseded(retry.event_index)) {
        record_sample(retry.event_index, retry.sample);
      } else {
        send_request(retry.event_index, retry.sample);
      }
    }
  } while (!is_done() && testbed_.get_time() < deadline);
}

void EventPlayer::send_request(std::size_t event_index, const std::optional<RequestSample>& earlier) {
  RouterCommand request = std::move(make_commands(workload_.events[event_index].action).front());
  client_.send_command(request.router, std::move(request.command),
                       [=, this](std::size_t /*single*/, RequestSample sample) {
                         if (earlier) {
                           sample.latency += sample.sent - earlier->sent;
                           sample.sent = earlier->sent;
                           sample.retry_count = earlier->retry_count + 1;
                         }
                         handle_sample(event_index, sample);
                       });
}

// A 503 counts until its retry has a verdict. A router that does not answer at all gets no retry.
void EventPlayer::handle_sample(std::size_t event_index, const RequestSample& sample) {
  if (sample.error && is_outcome_unknown(*sample.error) && sample.error != ErrorCode::kUnavailable &&
      sample.retry_count + 1 < kMaxAttemptCount) {
    retries_.emplace(testbed_.get_time() + kRetryDelay, Retry{event_index, sample});
  } else {
    record_sample(event_index, sample);
  }
}

// A retry must not undo a later request for the same tunnel.
bool EventPlayer::is_superseded(std::size_t event_index) const {
  const auto tunnel = find_requested_tunnel(workload_.events[event_index].action);
  return std::ranges::any_of(
      std::span(workload_.events).first(issued_count_).subspan(event_index + 1),
      [&](const WorkloadEvent& event) { return find_requested_tunnel(event.action) == tunnel; });
}

std::size_t EventPlayer::issue_tunnel_adds(std::size_t first_index) {
  const auto& events = workload_.events;
  std::vector<const TunnelRequest*> requests;
  for (std::size_t index = first_index; index < events.size() && events[index].at == events[first_index].at;
       ++index) {
    const auto* add = std::get_if<AddTunnelAction>(&events[index].action);
    if (add == nullptr) {
      break;
    }
    requests.push_back(&add->request);
  }
  if (observer_.get_schedule().find_burst(first_index)) {
    pending_burst_request_count_ += requests.size();
    observer_.set_burst_active(true);
  }
  client_.send_tunnels(requests, [this, first_index](std::size_t offset, const RequestSample& sample) {
    handle_sample(first_index + offset, sample);
  });
  return requests.size();
}

std::size_t EventPlayer::issue_actions(std::size_t first_index) {
  const auto events = std::span(workload_.events).subspan(first_index);
  const auto group = std::span(events.begin(), std::ranges::find_if(events, [&](const WorkloadEvent& event) {
                                 return event.at != events.front().at || is_tunnel_request(event.action);
                               }));
  verify::InjectedActions entry{.at = group.front().at};
  std::ranges::transform(group, std::back_inserter(entry.actions), &WorkloadEvent::action);
  announce_actions();  // The event loop may have been blocked for the whole lead time.
  // The clock of a restoration starts here: when an armed action struck, or before the first command is sent.
  // An action that is issued late still precedes the next armed one in the history.
  const UnixTime issued = std::min(testbed_.get_time(), get_next_armed_time());
  observer_.record_actions(issued, std::move(entry));
  armed_indices_.erase(armed_indices_.begin(), armed_indices_.lower_bound(first_index + group.size()));
  observer_.set_replay_limit(get_next_armed_time());
  for (const WorkloadEvent& event : group) {
    issue_action(event.action, issued);
  }
  if (options_.report_progress && verify::changes_topology(group.front().action)) {
    options_.report_progress(format_workload_event(group.front()) +
                             (group.size() > 1 ? fmt::format(" and {} more", group.size() - 1) : ""));
  }
  return group.size();
}

void EventPlayer::issue_action(const WorkloadAction& action, UnixTime issued) {
  if (std::holds_alternative<DrainAction>(action)) {
    issue_drain(action);
    return;
  }
  ++pending_action_count_;
  const bool changes_cuts =
      std::holds_alternative<CutAction>(action) || std::holds_alternative<RepairAction>(action);
  const bool is_process_action = get_action_router(action).has_value();
  std::optional<verify::LateActions::Handle> timed_action;
  if ((changes_cuts || is_process_action) && !testbed_.get_properties().is_simulated) {
    const auto at =
        std::chrono::floor<std::chrono::milliseconds>(testbed_.get_time() - observer_.get_origin());
    const bool is_failure = std::holds_alternative<CutAction>(action) || stops_process(action);
    timed_action =
        observer_.get_log().begin_action(issued, format_workload_event({.at = at, .action = action}),
                                         find_fault_links(action, topology_index_), is_failure);
  }
  const bool needs_arming =
      std::holds_alternative<CutAction>(action) || std::holds_alternative<KillRouterAction>(action);
  testbed_.apply_action(action, [this, timed_action, changes_cuts, is_process_action, needs_arming,
                                 sent = testbed_.get_time()](const tl::expected<void, std::string>& result) {
    if (timed_action) {
      observer_.get_log().finish_action(*timed_action, testbed_.get_time(),
                                        find_link_times(workload_.topology, testbed_.get_applied_times()));
    }
    const Duration duration = testbed_.get_time() - sent;
    max_cut_time_ = std::max(max_cut_time_, changes_cuts ? duration : Duration());
    max_process_action_time_ = std::max(max_process_action_time_, is_process_action ? duration : Duration());
    unarmed_failure_count_ += needs_arming && !testbed_.was_action_armed() ? 1 : 0;
    --pending_action_count_;
    if (!result) {
      observer_.get_log().add_violation(verify::kAppliedEvents, result.error(), testbed_.get_time());
    }
  });
}

std::vector<RouterCommand> EventPlayer::make_commands(const WorkloadAction& action) const {
  return make_action_commands(action, workload_.topology, observer_.get_faults().get_index());
}

void EventPlayer::issue_drain(const WorkloadAction& action) {
  for (const RouterCommand& drain : make_commands(action)) {
    ++pending_action_count_;
    const verify::DrainCall call{drain_call_count_++, observer_.get_graph().find_router(drain.router).value(),
                                 std::get<SetDrain>(drain.command)};
    observer_.get_replay_worker().add_item(testbed_.get_time(), call);
    testbed_.submit_command(
        drain.router, drain.command, [this, call, router = drain.router](const Reply& reply) {
          --pending_action_count_;
          observer_.get_replay_worker().add_item(testbed_.get_time(), verify::make_drain_reply(call, reply));
          if (!reply && options_.report_progress) {
            options_.report_progress(
                fmt::format("{} did not confirm the drain state: {}", router, reply.error().message));
          }
        });
  }
}

void EventPlayer::record_sample(std::size_t event_index, const RequestSample& sample) {
  const auto burst_index = observer_.get_schedule().find_burst(event_index);
  if (!burst_index) {
    churn_.push_back(sample);
    return;
  }
  Burst& burst = bursts_[*burst_index];
  burst.samples.push_back(sample);
  burst.first_sent = std::min(burst.first_sent, sample.sent);
  burst.last_sent = std::max(burst.last_sent, sample.sent);
  burst.last_acknowledged =
      std::max(burst.last_acknowledged, sample.sent + (sample.error ? Duration() : sample.latency));
  observer_.set_burst_active(--pending_burst_request_count_ > 0);
  if (--burst.unanswered_count == 0) {
    observer_.get_sampler().schedule_sweep(burst.last_acknowledged + kBurstAftermath);
  }
}

// Measuring blocks the event loop. So it waits for outstanding replies first, and keeps clear of
// measurements.
void EventPlayer::sample_resources() {
  const UnixTime now = testbed_.get_time();
  const Duration elapsed = now - observer_.get_origin();
  if (pending_burst_request_count_ > 0 ||
      observer_.get_schedule().is_measuring(elapsed, elapsed + std::chrono::seconds(2))) {
    next_sample_at_ = elapsed + std::chrono::milliseconds(100);
    return;
  }
  next_sample_at_ = elapsed + kResourceSampleInterval;
  if (!testbed_.get_properties().is_simulated) {
    observer_.run_until(now + std::chrono::milliseconds(100),
                        [&] { return client_.get_pending_count() == 0; });
  }
  ResourceSample& sample = time_series_.emplace_back(make_resource_sample(testbed_.measure_resources()));
  sample.at = elapsed;
  sample.requests =
      summarize_requests(std::span(churn_).subspan(std::exchange(sampled_churn_count_, churn_.size())));
}

void EventPlayer::fill_report(Report& report) {
  report.churn = summarize_churn();
  for (std::size_t index = 0; index < bursts_.size(); ++index) {
    const Burst& burst = bursts_[index];
    report.bursts.push_back(
        {.at = observer_.get_schedule().get_burst_time(index),
         .requests = summarize_requests(burst.samples),
         .duration = burst.last_acknowledged - burst.last_sent,
         .send_time = burst.last_sent - burst.first_sent,
         .hosts = find_request_completions(observer_.get_graph(), options_, burst.samples, burst.first_sent),
         .cost = observer_.get_sampler().compute_delta(burst.first_sent,
                                                       burst.last_acknowledged + kBurstAftermath)});
  }
  report.time_series = time_series_;
  report.observation.max_issue_lag = max_issue_lag_;
  report.observation.max_cut_time = max_cut_time_;
  report.observation.max_process_action_time = max_process_action_time_;
  report.observation.unarmed_failure_count = unarmed_failure_count_;
}

RequestReport EventPlayer::summarize_overlapping_requests(UnixTime start, UnixTime end) const {
  const auto overlaps_interval = [&](const RequestSample& sample) {
    return sample.sent <= end && sample.sent + sample.latency >= start;
  };
  std::vector<RequestSample> samples;
  std::ranges::copy_if(churn_, std::back_inserter(samples), overlaps_interval);
  for (const Burst& burst : bursts_) {
    std::ranges::copy_if(burst.samples, std::back_inserter(samples), overlaps_interval);
  }
  return summarize_requests(samples);
}

ChurnReport EventPlayer::summarize_churn() const {
  const int delay_factor = testbed_.get_properties().has_link_delay ? 2 : 0;
  std::vector<RequestSample> during_cuts;
  std::vector<RequestSample> outside_faults;
  std::vector<Duration> over_round_trip;
  for (const RequestSample& sample : churn_) {
    const bool is_during_burst = std::ranges::any_of(bursts_, [&](const Burst& burst) {
      return sample.sent + sample.latency >= burst.first_sent && sample.sent <= burst.last_acknowledged;
    });
    if (observer_.get_schedule().is_restoring(sample.sent - observer_.get_origin())) {
      during_cuts.push_back(sample);
    } else if (sample.path_delay && !is_during_burst) {
      over_round_trip.push_back(sample.latency - (delay_factor * *sample.path_delay));
    }
    const Duration sent = sample.sent - observer_.get_origin();
    if (!is_during_burst &&
        !observer_.get_schedule().is_measuring(sent - verify::kRerouteDeadline, sent + sample.latency)) {
      outside_faults.push_back(sample);
    }
  }
  return {summarize_requests(churn_), compute_percentiles(std::move(over_round_trip)),
          summarize_requests(during_cuts), summarize_requests(outside_faults)};
}

ResourceSample make_resource_sample(const ResourceUsage& usage) {
  const double divisor = 1e6 * static_cast<double>(std::max<std::size_t>(1, usage.process_count));
  return {.cpu_time = usage.cpu_time,
          .pss_mb_per_router = static_cast<double>(usage.pss_bytes) / divisor,
          .disk_mb_per_router = static_cast<double>(usage.disk_bytes) / divisor};
}

}  // namespace pomona
