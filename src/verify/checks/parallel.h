#pragma once

#include <algorithm>
#include <atomic>
#include <thread>
#include <vector>

namespace pomona::verify {

// Calls `function` for each index below `count`. Networks so small that a thread would cost more than the
// work stay on the calling thread, which matters when the simulator runs thousands of them.
template <typename Function>
void run_in_parallel(std::size_t count, std::size_t router_count, const Function& function) {
  constexpr std::size_t kRoutersPerThread = 100;
  std::atomic<std::size_t> next_index = 0;
  const auto run_worker = [&] {
    for (std::size_t index = next_index++; index < count; index = next_index++) {
      function(index);
    }
  };
  const auto thread_count =
      std::min<std::size_t>({count, router_count / kRoutersPerThread, std::thread::hardware_concurrency()});
  std::vector<std::jthread> threads;
  for (std::size_t index = 1; index < thread_count; ++index) {
    threads.emplace_back(run_worker);
  }
  run_worker();
}

}  // namespace pomona::verify
