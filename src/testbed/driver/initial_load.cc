#include "testbed/driver/initial_load.h"

#include <numeric>

namespace pomona {
namespace {

// Initial tunnels leave in waves, so that large tunnels find room before small ones have fragmented it.
constexpr std::size_t kWaveTunnelsPerRouter = 6;
// One thread sends the requests and times the replies, and must not fall behind by the replies' deadline.
constexpr std::size_t kMaxWaveSize = 4000;
constexpr int kMaxAttemptCount = 3;

// Stores the outcome of each tunnel at `indices` in `samples`.
void send_in_waves(Observer& observer, RequestClient& client, std::span<const TunnelRequest> tunnels,
                   std::span<const std::size_t> indices, std::vector<RequestSample>& samples) {
  const std::size_t wave_size =
      std::min(kWaveTunnelsPerRouter * observer.get_graph().get_router_count(), kMaxWaveSize);
  while (!indices.empty()) {
    const auto wave = indices.first(std::min(wave_size, indices.size()));
    indices = indices.subspan(wave.size());
    std::vector<const TunnelRequest*> requests;
    std::ranges::transform(wave, std::back_inserter(requests),
                           [&](std::size_t index) { return &tunnels[index]; });
    client.send_tunnels(requests, [&samples, wave](std::size_t offset, const RequestSample& sample) {
      samples[wave[offset]] = sample;
    });
    // A refusal takes seconds, so the next wave does not wait for the last replies.
    observer.run_until_done([&] { return client.get_pending_count() <= wave_size / 20; });
  }
  observer.run_until_done([&] { return client.get_pending_count() == 0; });
}

}  // namespace

RequestReport request_initial_tunnels(Observer& observer, RequestClient& client,
                                      std::span<const TunnelRequest> tunnels) {
  std::vector<std::size_t> indices(tunnels.size());
  std::iota(indices.begin(), indices.end(), 0);
  // A tunnel that names another in diverse_from follows it.
  std::ranges::stable_sort(indices, {}, [&](std::size_t index) {
    const TunnelSpec& spec = tunnels[index].spec;
    return std::tuple(!spec.constraints.diverse_from.empty(), spec.priority, -spec.bandwidth_mbps);
  });
  std::vector<RequestSample> samples(tunnels.size());
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    send_in_waves(observer, client, tunnels, indices, samples);
    std::erase_if(indices, [&](std::size_t index) {
      return !samples[index].error || !is_outcome_unknown(*samples[index].error);
    });
  }
  return summarize_requests(samples);
}

}  // namespace pomona
