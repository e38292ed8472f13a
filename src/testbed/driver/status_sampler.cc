#include "testbed/driver/status_sampler.h"

#include "verify/access/fan_out.h"

namespace pomona {

StatusSampler::StatusSampler(Testbed& testbed, const verify::NetworkGraph& graph, const FaultState& faults,
                             ReplayWorker& replay)
    : testbed_(testbed),
      graph_(graph),
      faults_(faults),
      replay_(replay),
      router_counters_(graph.get_router_count()) {}

std::optional<UnixTime> StatusSampler::get_next_sweep_time() const {
  return scheduled_.empty() ? std::nullopt : std::optional(*scheduled_.begin());
}

void StatusSampler::start_sweep() {
  last_start_ = testbed_.get_time();
  scheduled_.erase(scheduled_.begin(), scheduled_.upper_bound(last_start_));
  ++unfinished_count_;
  auto progress = std::make_shared<Progress>();
  progress->sweep.started = progress->digests.started = last_start_;
  progress->digests.digests.resize(graph_.get_router_count());
  continue_sweep(progress);
}

bool StatusSampler::is_sweeping() const {
  return !is_idle() && testbed_.get_time() - last_start_ < std::chrono::seconds(1);
}

CounterDelta StatusSampler::compute_delta(UnixTime start, UnixTime end) const {
  const StatusSweep* before = find_last_sweep(UnixTime::min(), start);
  const auto after =
      std::ranges::find_if(sweeps_, [&](const StatusSweep& sweep) { return sweep.started >= end; });
  if (before == nullptr || after == sweeps_.end()) {
    return {};
  }
  CounterDelta delta{.window = after->started - before->started, .counters = after->totals};
  for (const auto& [name, value] : before->totals) {
    delta.counters[name] -= value;
  }
  return delta;
}

const StatusSweep* StatusSampler::find_last_sweep(UnixTime start, UnixTime end) const {
  const auto match = std::find_if(sweeps_.rbegin(), sweeps_.rend(), [&](const StatusSweep& sweep) {
    return sweep.started >= start && sweep.finished <= end;
  });
  return match == sweeps_.rend() ? nullptr : &*match;
}

void StatusSampler::continue_sweep(const std::shared_ptr<Progress>& progress) {
  while (progress->next_router < graph_.get_router_count() &&
         progress->pending_count < kMaxConcurrentQueries) {
    const verify::RouterIndex router = progress->next_router++;
    if (faults_.get_process_state(router) != ProcessState::kRunning) {
      continue;
    }
    ++progress->pending_count;
    testbed_.fetch_status(graph_.get_router_name(router),
                          [this, progress, router](const QueryResult<StatusView>& status) {
                            --progress->pending_count;
                            if (status) {
                              record_status(*progress, router, *status);
                            }
                            continue_sweep(progress);
                          });
  }
  if (progress->pending_count == 0) {
    --unfinished_count_;
    progress->sweep.finished = testbed_.get_time();
    progress->sweep.totals = totals_;
    replay_.add_item(progress->sweep.finished, std::move(progress->digests));
    sweeps_.push_back(std::move(progress->sweep));
  }
}

void StatusSampler::record_status(Progress& progress, verify::RouterIndex router, const StatusView& status) {
  progress.sweep.routes_changed = std::max(progress.sweep.routes_changed, status.routes_changed);
  progress.digests.digests[router] = {status.database_digest, status.topology_digest};
  RouterCounters& known = router_counters_[router];
  if (known.boot_id != status.boot_id) {
    known = {.boot_id = status.boot_id};
  }
  for (const auto& [name, value] : status.counters) {
    // The answers of overlapping sweeps may arrive out of order.
    std::uint64_t& previous = known.values[name];
    totals_[name] += std::max(value, previous) - previous;
    previous = std::max(value, previous);
  }
}

}  // namespace pomona
