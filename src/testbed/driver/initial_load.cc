#include "testbed/driver/initial_load.h"

#include <fmt/core.h>

#include <numeric>
#include <ranges>

#include "testbed/driver/host_completions.h"

namespace pomona {
namespace {

// Initial tunnels leave in waves, so that large tunnels find room before small ones have fragmented it.
constexpr std::size_t kWaveTunnelsPerRouter = 6;
// One thread sends the requests and times the replies, and must not fall behind by the replies' deadline.
constexpr std::size_t kMaxWaveSize = 4000;
constexpr std::size_t kMaxWaveDivisor = 16;
// A refusal takes seconds, so the next wave does not wait for the last twentieth of the replies.
constexpr std::size_t kTailDivisor = 20;

bool has_unknown_outcome(const RequestSample& sample) {
  return sample.error && is_outcome_unknown(*sample.error);
}

// A closed loop: a wave waits for the replies to the previous one. If the routers are too slow for a wave,
// the next is half as large.
class WaveSender {
 public:
  // All arguments must outlive the sender.
  WaveSender(Observer& observer, RequestClient& client, std::span<const TunnelRequest> tunnels)
      : observer_(observer),
        client_(client),
        tunnels_(tunnels),
        samples_(tunnels.size()),
        max_wave_size_(
            std::min(kWaveTunnelsPerRouter * observer.get_graph().get_router_count(), kMaxWaveSize)),
        wave_size_(max_wave_size_) {}

  // Returns once each tunnel at `indices` has a new sample.
  void send_waves(std::span<const std::size_t> indices) {
    while (!indices.empty()) {
      const auto wave = indices.first(std::min(wave_size_, indices.size()));
      indices = indices.subspan(wave.size());
      send_wave(wave);
      observer_.run_until_done([&] { return client_.get_pending_count() <= wave_size_ / kTailDivisor; });
      adapt_wave_size();
      if (observer_.is_progress_due()) {
        observer_.report_status(fmt::format("{} initial requests remain", indices.size()));
      }
    }
    observer_.run_until_done([&] { return client_.get_pending_count() == 0; });
  }

  // By tunnel.
  [[nodiscard]] const std::vector<RequestSample>& get_samples() const { return samples_; }

 private:
  void send_wave(std::span<const std::size_t> wave) {
    std::vector<const TunnelRequest*> requests;
    std::ranges::transform(wave, std::back_inserter(requests),
                           [&](std::size_t index) { return &tunnels_[index]; });
    client_.send_tunnels(requests, [this, wave](std::size_t offset, const RequestSample& sample) {
      samples_[wave[offset]] = sample;
      failure_count_ += has_unknown_outcome(sample) ? 1 : 0;
    });
  }

  // One slow or dead head-end fails too few requests to shrink the waves.
  void adapt_wave_size() {
    const std::size_t min_wave_size = 1 + (max_wave_size_ / kMaxWaveDivisor);
    const bool is_overloaded = std::exchange(failure_count_, 0) > wave_size_ / kTailDivisor;
    wave_size_ = std::clamp(is_overloaded ? wave_size_ / 2 : wave_size_ + min_wave_size, min_wave_size,
                            max_wave_size_);
  }

  Observer& observer_;
  RequestClient& client_;
  std::span<const TunnelRequest> tunnels_;
  std::vector<RequestSample> samples_;
  std::size_t max_wave_size_;
  std::size_t wave_size_;
  std::size_t failure_count_ = 0;  // Since the last change of `wave_size_`.
};

// Returns for each tunnel the length of its chain of diverse_from. A chain ends at a name that it repeats.
std::vector<std::size_t> compute_chain_lengths(std::span<const TunnelRequest> tunnels) {
  std::map<std::pair<std::string_view, std::string_view>, std::size_t> referrers;
  for (std::size_t index = 0; index < tunnels.size(); ++index) {
    if (!tunnels[index].spec.constraints.diverse_from.empty()) {
      referrers.try_emplace({tunnels[index].head_end, tunnels[index].name}, index);
    }
  }
  std::vector<std::size_t> lengths(tunnels.size());
  for (const auto& entry : referrers) {
    std::vector<std::size_t> chain;
    auto next = referrers.find(entry.first);
    while (next != referrers.end() && lengths[next->second] == 0) {
      lengths[chain.emplace_back(next->second)] = 1;
      next = referrers.find({entry.first.first, tunnels[next->second].spec.constraints.diverse_from});
    }
    std::size_t length = next == referrers.end() ? 0 : lengths[next->second];
    for (const std::size_t index : std::views::reverse(chain)) {
      lengths[index] = ++length;
    }
  }
  return lengths;
}

}  // namespace

InitialLoadReport request_initial_tunnels(const DriverOptions& options, Observer& observer,
                                          RequestClient& client, std::span<const TunnelRequest> tunnels) {
  std::vector<std::size_t> indices(tunnels.size());
  std::iota(indices.begin(), indices.end(), 0);
  // A tunnel that names another in diverse_from follows it.
  const std::vector<std::size_t> chain_lengths = compute_chain_lengths(tunnels);
  std::ranges::stable_sort(indices, {}, [&](std::size_t index) {
    const TunnelSpec& spec = tunnels[index].spec;
    return std::tuple(chain_lengths[index], spec.priority, -spec.bandwidth_mbps);
  });
  InitialLoadReport report;
  const UnixTime start = observer.get_time();
  WaveSender sender(observer, client, tunnels);
  const std::vector<RequestSample>& samples = sender.get_samples();
  for (std::size_t attempt = 1;; ++attempt) {
    sender.send_waves(indices);
    std::erase_if(indices, [&](std::size_t index) { return !has_unknown_outcome(samples[index]); });
    if (indices.empty() || attempt == kMaxAttemptCount) {
      break;
    }
    for (const std::size_t index : indices) {
      ++report.retries[std::string(get_enum_name(samples[index].error.value()))];
    }
    observer.run_until_time(client.get_last_reply_time() + kRetryDelay);
  }
  report.requests = summarize_requests(samples);
  report.hosts = find_request_completions(observer.get_graph(), options, samples, start);
  return report;
}

}  // namespace pomona
