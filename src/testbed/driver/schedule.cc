#include "testbed/driver/schedule.h"

#include "verify/checks/history.h"

namespace pomona {
namespace {

using Interval = std::pair<Duration, Duration>;
using std::chrono::milliseconds;

constexpr std::size_t kMinBurstSize = 100;
constexpr Duration kMaxBurstGap = milliseconds(5);
constexpr Duration kRestorationAllowance = milliseconds(500);

// Sorts the intervals and joins those that overlap.
void merge_intervals(std::vector<Interval>& intervals) {
  std::ranges::sort(intervals);
  std::vector<Interval> merged;
  for (const Interval& interval : intervals) {
    if (!merged.empty() && interval.first <= merged.back().second) {
      merged.back().second = std::max(merged.back().second, interval.second);
    } else {
      merged.push_back(interval);
    }
  }
  intervals = std::move(merged);
}

// An interval includes its start but not its end.
bool overlaps(const std::vector<Interval>& intervals, Duration start, Duration end) {
  const auto next = std::ranges::upper_bound(intervals, start, {}, &Interval::second);
  return next != intervals.end() && next->first <= end;
}

}  // namespace

std::optional<Duration> get_restoration_window(const WorkloadAction& action, const Timers& timers) {
  const auto* cut = std::get_if<CutAction>(&action);
  if (std::holds_alternative<KillRouterAction>(action) || (cut != nullptr && cut->mode == CutMode::kSignal)) {
    return kRestorationAllowance;
  }
  if (cut != nullptr || std::holds_alternative<PauseRouterAction>(action)) {
    return timers.hold_time + kRestorationAllowance;
  }
  return std::nullopt;
}

Schedule::Schedule(std::span<const WorkloadEvent> events, const Timers& timers, Duration sweep_lead)
    : events_(events), end_(events.empty() ? Duration() : events.back().at) {
  find_bursts();
  for (const auto& [first, last] : bursts_) {
    sweep_times_.push_back(events_[first].at - sweep_lead);
    measurements_.emplace_back(events_[first].at - (sweep_lead / 2), events_[last].at + kMaxBurstGap);
  }
  plan_fault_sweeps(timers, sweep_lead);
  plan_convergence_sweeps(sweep_lead);
  std::ranges::sort(sweep_times_);
  merge_intervals(measurements_);
  merge_intervals(restorations_);
}

std::optional<std::size_t> Schedule::find_burst(std::size_t event_index) const {
  const auto burst =
      std::ranges::lower_bound(bursts_, event_index, {}, [](const auto& range) { return range.second; });
  if (burst == bursts_.end() || burst->first > event_index ||
      !std::holds_alternative<AddTunnelAction>(events_[event_index].action)) {
    return std::nullopt;
  }
  return burst - bursts_.begin();
}

bool Schedule::is_measuring(Duration start, Duration end) const {
  return overlaps(measurements_, start, end);
}

bool Schedule::is_restoring(Duration at) const {
  return overlaps(restorations_, at, at);
}

void Schedule::find_bursts() {
  std::pair<std::size_t, std::size_t> run;
  std::size_t add_count = 0;
  for (std::size_t index = 0; index < events_.size(); ++index) {
    if (!std::holds_alternative<AddTunnelAction>(events_[index].action)) {
      continue;
    }
    if (add_count == 0 || events_[index].at - events_[run.second].at > kMaxBurstGap) {
      run.first = index;
      add_count = 0;
    }
    run.second = index;
    if (++add_count == kMinBurstSize) {
      bursts_.push_back(run);
    } else if (add_count > kMinBurstSize) {
      bursts_.back() = run;
    }
  }
}

// Counters are read just before a failure and after its restoration, and routes once more after 2 s.
void Schedule::plan_fault_sweeps(const Timers& timers, Duration sweep_lead) {
  for (const WorkloadEvent& event : events_) {
    const auto window = get_restoration_window(event.action, timers);
    if (window) {
      sweep_times_.insert(sweep_times_.end(),
                          {event.at - sweep_lead, event.at + *window, event.at + verify::kRerouteDeadline});
      measurements_.emplace_back(event.at - (sweep_lead / 2), event.at + *window);
      restorations_.emplace_back(event.at, event.at + *window);
    }
    if (window || std::holds_alternative<SetLoadAction>(event.action)) {
      end_ = std::max(end_, event.at + verify::kRerouteDeadline);
    }
  }
}

// Digests are read wherever P4's deadline passes before the next change.
void Schedule::plan_convergence_sweeps(Duration sweep_lead) {
  const Duration delay = verify::kConvergenceDeadline + sweep_lead;
  Duration last_change{};
  Duration last_topology_change{};
  const auto advance = [&](Duration& previous, Duration at) {
    if (at - previous > delay + sweep_lead) {
      sweep_times_.push_back(previous + delay);
    }
    previous = at;
  };
  for (const WorkloadEvent& event : events_) {
    advance(last_change, event.at);
    if (verify::changes_topology(event.action)) {
      advance(last_topology_change, event.at);
    }
  }
  advance(last_topology_change, last_change);
}

}  // namespace pomona
