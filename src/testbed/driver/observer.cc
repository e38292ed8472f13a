#include "testbed/driver/observer.h"

#include <fmt/core.h>

#include "verify/access/fan_out.h"

namespace pomona {
namespace {

using std::chrono::milliseconds;

constexpr Duration kTick = milliseconds(20);
constexpr Duration kPollInterval = milliseconds(1000);
// Measurements may follow each other without a break, but the routers' event buffers are bounded.
constexpr Duration kMaxPostponement = milliseconds(3000);
// A killed router's events are lost from the last fetch on, so one more precedes the kill by about this time.
constexpr Duration kPrefetchLead = 2 * kTick;
// A host's return is noticed late, and must enter the history before the events that it causes.
constexpr Duration kMaxReturnBackdating = milliseconds(3000);
constexpr Duration kReplayInterval = milliseconds(200);
constexpr Duration kProgressInterval = std::chrono::seconds(10);

Duration estimate_sweep_lead(const TestbedProperties& properties, std::size_t router_count) {
  return properties.is_simulated ? milliseconds(2) : milliseconds(100 + (router_count / 4));
}

verify::CheckerOptions make_checker_options(const TestbedProperties& properties, const DriverOptions& driver,
                                            std::map<std::string, RouterSettings>& settings) {
  verify::CheckerOptions options{.timers = driver.router_defaults.timers,
                                 .get_settings = [&](const std::string& router) -> const RouterSettings& {
                                   return settings.try_emplace(router, driver.router_defaults).first->second;
                                 },
                                 .timestamp_tolerance = 2 * properties.max_clock_skew,
                                 .other_client_prefix = driver.other_client_prefix};
  if (!properties.is_simulated) {
    options.resume_delay = milliseconds(500);
    options.recovery_time = milliseconds(5000);
    options.has_exact_event_order = false;
    options.keeps_call_order = false;
  }
  return options;
}

}  // namespace

bool stops_process(const WorkloadAction& action) {
  return std::holds_alternative<KillRouterAction>(action) ||
         std::holds_alternative<PauseRouterAction>(action);
}

Observer::Observer(Testbed& testbed, const Workload& workload, const DriverOptions& options)
    : testbed_(testbed),
      workload_(workload),
      options_(options),
      properties_(testbed.get_properties()),
      graph_(workload.topology),
      faults_(graph_.get_topology()),
      schedule_(workload.events, options.router_defaults.timers,
                estimate_sweep_lead(properties_, graph_.get_router_count())),
      replay_(graph_, workload.events, make_checker_options(properties_, options, settings_), log_),
      replay_worker_(replay_, /*uses_thread=*/!properties_.is_simulated),
      collector_(testbed, graph_, replay_worker_, log_),
      sampler_(testbed, graph_, faults_, replay_worker_),
      last_status_time_(testbed.get_time()) {}

bool Observer::run_until(UnixTime deadline, const std::function<bool()>& is_done) {
  do {
    if (testbed_.get_time() >= next_work_time_) {
      next_work_time_ = run_background_work();
    }
    if (testbed_.run_until(std::min(deadline, next_work_time_), is_done)) {
      return true;
    }
  } while (testbed_.get_time() < deadline);
  return false;
}

void Observer::run_until_time(UnixTime deadline) {
  run_until(deadline, [] { return false; });
}

void Observer::run_until_done(const std::function<bool()>& is_done) {
  run_until(verify::kEndOfTime, is_done);
}

void Observer::catch_up() {
  sampler_.start_sweep();
  run_until_done([&] { return sampler_.is_idle(); });
  // The watermark excludes its own time, and lags by the clock skew.
  run_for(testbed_, (2 * properties_.max_clock_skew) + Duration(1));
  collector_.drain_routers();
  replay_worker_.start_job(collector_.compute_watermark());
  replay_worker_.wait_for_replay();
}

void Observer::record_replicas() {
  std::vector<std::string> routers;
  std::ranges::transform(graph_.get_topology().routers, std::back_inserter(routers), &TopologyRouter::name);
  verify::HistoryChecker& checker = replay_worker_.wait_for_replay().get_checker();
  for (const auto& status : query_routers<StatusView>(testbed_, &RouterAccess::fetch_status, routers)) {
    if (status) {
      std::ranges::transform(status->replicas, std::back_inserter(settings_.at(status->name).replicas),
                             &ReplicaView::name);
      checker.get_exemptions().record_replicas(*status);
    }
  }
}

void Observer::start_schedule() {
  origin_ = last_status_time_ = last_action_time_ = next_work_time_ = testbed_.get_time();
  for (const Duration at : schedule_.get_sweep_times()) {
    if (at > Duration::zero()) {
      sampler_.schedule_sweep(*origin_ + at);
    }
  }
}

void Observer::record_actions(UnixTime time, verify::InjectedActions entry) {
  last_action_time_ = std::max(last_action_time_, time);
  for (const WorkloadAction& action : entry.actions) {
    faults_.apply_action(action);
    if (const auto name = get_action_router(action);
        name && !std::holds_alternative<SnapshotDiskAction>(action)) {
      const verify::RouterIndex router = graph_.find_router(*name).value();
      if (properties_.is_simulated && stops_process(action)) {
        collector_.poll_router(router);
      }
      collector_.set_process_state(time, router, faults_.get_process_state(router), entry.is_external);
      if (entry.is_external && stops_process(action)) {
        lost_routers_.insert(router);
      } else {
        lost_routers_.erase(router);
      }
    }
  }
  replay_worker_.add_item(time, std::move(entry));
}

bool Observer::is_progress_due() const {
  return options_.report_progress && testbed_.get_time() >= last_status_time_ + kProgressInterval;
}

void Observer::report_status(std::string_view text) {
  last_status_time_ = testbed_.get_time();
  options_.report_progress(fmt::format("{}, {} violations, {} history entries to check", text,
                                       log_.get_total_count(), replay_worker_.get_backlog_size()));
  // A long run should not have to end to show what is wrong.
  const auto violations = log_.get_violations();
  if (std::exchange(shown_violation_count_, violations.size()) < violations.size()) {
    options_.report_progress(fmt::format("  {}: {}", violations.back().promise, violations.back().message));
  }
}

UnixTime Observer::run_background_work() {
  record_external_faults();
  const UnixTime now = testbed_.get_time();
  const bool is_silent = !properties_.is_simulated && origin_ &&
                         (is_burst_active_ || schedule_.is_measuring(now - *origin_, now - *origin_));
  fetch_before_process_faults(now);

  if (const auto sweep_time = sampler_.get_next_sweep_time();
      sweep_time && *sweep_time + (is_silent ? kMaxPostponement : Duration()) <= now) {
    sampler_.start_sweep();
  }
  // Fetching events between the two sweeps around a measurement would add to its counters.
  const bool is_sweep_near = !properties_.is_simulated && (sampler_.is_sweeping() || is_silent);
  // The initial load has no fault that could lose events, and needs the CPU time.
  collector_.poll_routers(is_sweep_near || !origin_ ? kMaxPostponement : kPollInterval);

  // The replay takes CPU time from the routers of the same machine, so it avoids measurements too.
  if (now - last_replay_time_ >= (is_silent ? kMaxPostponement : kReplayInterval) &&
      !replay_worker_.is_busy()) {
    last_replay_time_ = now;
    replay_worker_.start_job(std::min({collector_.compute_watermark(), replay_limit_,
                                       lost_routers_.empty() ? now : now - kMaxReturnBackdating}));
  }
  const UnixTime next_time = now + kTick;
  const UnixTime sweep_time = sampler_.get_next_sweep_time().value_or(next_time);
  return sweep_time > now ? std::min(next_time, sweep_time) : next_time;
}

void Observer::record_external_faults() {
  if (!options_.take_external_faults) {
    return;
  }
  // The routers of one machine fail together, and are measured as one cut.
  std::map<UnixTime, std::vector<WorkloadAction>> groups;
  for (ExternalFault& fault : options_.take_external_faults()) {
    groups[fault.time].push_back(std::move(fault.action));
  }
  for (auto& [time, actions] : groups) {
    record_actions(time, {time - origin_.value_or(time), std::move(actions), /*is_external=*/true});
  }
}

void Observer::fetch_before_process_faults(UnixTime now) {
  const auto& events = workload_.events;
  for (; origin_ && next_prefetch_index_ < events.size() &&
         *origin_ + events[next_prefetch_index_].at <= now + kPrefetchLead;
       ++next_prefetch_index_) {
    if (const WorkloadAction& action = events[next_prefetch_index_].action; stops_process(action)) {
      collector_.poll_router(graph_.find_router(get_action_router(action).value()).value());
    }
  }
}

}  // namespace pomona
