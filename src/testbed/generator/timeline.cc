#include "testbed/generator/timeline.h"

#include <fmt/core.h>

#include "testbed/generator/workload_generator.h"

namespace pomona {

Timeline::Timeline(std::span<const TunnelRequest> initial_tunnels, Random& random)
    : initial_tunnels_(initial_tunnels),
      random_(random),
      churn_tunnels_(initial_tunnels.begin(), initial_tunnels.end()) {
  for (const TunnelRequest& tunnel : initial_tunnels) {
    initial_names_.insert(tunnel.name);
  }
}

void Timeline::add_event(Duration at, WorkloadAction action) {
  if (!exceeds_limit()) {
    events_.push_back({std::chrono::floor<std::chrono::milliseconds>(at), std::move(action)});
  }
}

void Timeline::add_cut(Duration at, Duration length, const CutTarget& target, CutMode mode) {
  add_event(at, CutAction{target, mode});
  add_event(at + length, RepairAction{target});
}

void Timeline::add_restart(Duration at, Duration downtime, const std::string& router, DiskChoice disk) {
  add_event(at, KillRouterAction{router});
  add_event(at + downtime, StartRouterAction{router, disk});
}

TunnelRequest Timeline::draw_request() {
  TunnelRequest request = random_.draw_element(initial_tunnels_);
  request.spec.constraints = {};
  request.spec.description.clear();
  do {
    request.name = fmt::format("n{:06}", next_name_index_++);
  } while (initial_names_.contains(request.name));
  return request;
}

TunnelRequest Timeline::draw_request_from(const std::string& head_end) {
  TunnelRequest request = draw_request();
  if (request.spec.tail_end == head_end) {
    request.spec.tail_end = request.head_end;
  }
  request.head_end = head_end;
  return request;
}

void Timeline::add_resize_wave(Duration start, Duration length, std::size_t count) {
  while (wave_tunnels_.size() < count && !churn_tunnels_.empty()) {
    std::swap(churn_tunnels_[random_.draw_index(churn_tunnels_.size())], churn_tunnels_.back());
    wave_tunnels_.push_back(std::move(churn_tunnels_.back()));
    churn_tunnels_.pop_back();
  }
  for (std::ptrdiff_t index = 0; index < std::ssize(wave_tunnels_); ++index) {
    add_event(start + (length * index / std::ssize(wave_tunnels_)), draw_resize(wave_tunnels_[index]));
  }
}

// Every resize starts from the first bandwidth, so the total does not drift in a long run.
ResizeTunnelAction Timeline::draw_resize(const TunnelRequest& tunnel) {
  const Mbps first_mbps = tunnel.spec.bandwidth_mbps;
  const Mbps bandwidth_mbps = random_.draw_integer(first_mbps / 2, first_mbps * 3 / 2);
  return {tunnel.name, tunnel.head_end, std::clamp<Mbps>(bandwidth_mbps, 1, kMaxMbps)};
}

void Timeline::add_churn(Duration end, double requests_per_s) {
  if (requests_per_s == 0) {
    return;
  }
  std::vector<TunnelRequest> live_tunnels = churn_tunnels_;
  std::mt19937_64 engine(random_.draw_bits());
  std::exponential_distribution<double> gap_s(requests_per_s);
  using Seconds = std::chrono::duration<double>;
  for (Seconds at(gap_s(engine)); at < end && !exceeds_limit(); at += Seconds(gap_s(engine))) {
    add_event(std::chrono::floor<Duration>(at), draw_churn_action(live_tunnels));
  }
}

WorkloadAction Timeline::draw_churn_action(std::vector<TunnelRequest>& live_tunnels) {
  constexpr int kAddPercent = 40;
  constexpr int kResizePercent = 20;
  const int percent = random_.draw_integer(0, 99);
  if (percent < kAddPercent || live_tunnels.empty()) {
    return AddTunnelAction{live_tunnels.emplace_back(draw_request())};
  }
  TunnelRequest& tunnel = live_tunnels[random_.draw_index(live_tunnels.size())];
  if (percent < kAddPercent + kResizePercent) {
    return draw_resize(tunnel);
  }
  DeleteTunnelAction action{tunnel.name, tunnel.head_end};
  std::swap(tunnel, live_tunnels.back());
  live_tunnels.pop_back();
  return action;
}

bool Timeline::exceeds_limit() const {
  return events_.size() > kMaxGeneratedEventCount;
}

std::vector<WorkloadEvent> Timeline::take_events() {
  std::ranges::stable_sort(events_, {}, &WorkloadEvent::at);
  return std::move(events_);
}

}  // namespace pomona
