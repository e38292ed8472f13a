#include "cli/testbed/seed_processes.h"

#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstring>
#include <map>
#include <system_error>

#include "formats/files/files.h"

namespace pomona {
namespace {

// A seed needs well under a second. The limit is on CPU time, so a busy machine does not fail a seed.
constexpr rlim_t kMaxSeedCpuSeconds = 60;

struct Job {
  std::uint64_t seed = 0;
  int output_descriptor = -1;
};

int require_success(int result, const char* call) {
  if (result < 0) {
    throw std::system_error(errno, std::generic_category(), call);
  }
  return result;
}

[[noreturn]] void run_child(const Job& job, const std::function<bool(std::uint64_t)>& run_seed) noexcept {
  const rlimit cpu_limit{kMaxSeedCpuSeconds, kMaxSeedCpuSeconds + 1};
  const rlimit core_limit{0, 0};
  setrlimit(RLIMIT_CPU, &cpu_limit);
  setrlimit(RLIMIT_CORE, &core_limit);
  dup2(job.output_descriptor, STDOUT_FILENO);
  dup2(job.output_descriptor, STDERR_FILENO);
  const bool has_passed = run_seed(job.seed);
  std::fflush(nullptr);
  _exit(has_passed ? EXIT_SUCCESS : EXIT_FAILURE);
}

SeedResult collect_result(const Job& job, int status) {
  SeedResult result{.seed = job.seed, .has_passed = status == 0};
  if (!result.has_passed) {
    const auto output = read_file(fmt::format("/proc/self/fd/{}", job.output_descriptor));
    result.output = output ? *output : output.error();
  }
  if (WIFSIGNALED(status)) {
    result.output += fmt::format("ended by a signal: {}\n", strsignal(WTERMSIG(status)));
  }
  close(job.output_descriptor);
  return result;
}

}  // namespace

void run_seed_processes(const SeedRange& range, std::size_t job_count,
                        const std::function<bool(std::uint64_t)>& run_seed,
                        const std::function<bool(const SeedResult&)>& handle_result) {
  std::map<pid_t, Job> jobs;
  std::uint64_t started_count = 0;
  bool is_stopping = false;
  while (true) {
    while (!is_stopping && started_count < range.seed_count && jobs.size() < job_count) {
      const Job job{range.first_seed + started_count++,
                    require_success(memfd_create("seed", 0), "memfd_create")};
      std::fflush(nullptr);  // Otherwise the child would print this process's buffered output again.
      const pid_t pid = require_success(fork(), "fork");
      if (pid == 0) {
        run_child(job, run_seed);
      }
      jobs.emplace(pid, job);
    }
    if (jobs.empty()) {
      return;
    }
    int status = 0;
    if (auto job = jobs.extract(require_success(wait(&status), "wait"))) {
      is_stopping = !handle_result(collect_result(job.mapped(), status)) || is_stopping;
    }
  }
}

}  // namespace pomona
