#include "testbed/driver/replay_worker.h"

namespace pomona {

bool ReplayWorker::is_busy() const {
  return job_.valid() && job_.wait_for(std::chrono::seconds(0)) != std::future_status::ready;
}

void ReplayWorker::start_job(UnixTime watermark) {
  auto run_job = [&replay = wait_for_replay(), entries = std::exchange(entries_, {}), watermark]() mutable {
    for (auto& [time, item] : std::exchange(entries, {})) {
      replay.add_item(time, std::move(item));
    }
    replay.replay_items(watermark);
  };
  if (uses_thread_) {
    job_ = std::async(std::launch::async, std::move(run_job));
  } else {
    run_job();
  }
}

HistoryReplay& ReplayWorker::wait_for_replay() {
  if (job_.valid()) {
    job_.get();
  }
  return replay_;
}

}  // namespace pomona
