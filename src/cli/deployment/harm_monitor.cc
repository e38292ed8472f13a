#include "cli/deployment/harm_monitor.h"

#include <fmt/core.h>

namespace pomona {
namespace {

constexpr std::chrono::milliseconds kHarmBatchingInterval(50);
constexpr Duration kHarmReconnectDelay = std::chrono::milliseconds(50);

}  // namespace

// A preemption or a request is the doing of a client.
std::optional<std::string> describe_harm(const std::string& router, const Event& event) {
  if (const auto* adjacency = std::get_if<AdjacencyEvent>(&event);
      adjacency != nullptr && !adjacency->is_up) {
    return fmt::format("{} lost the link {}: {}", router, adjacency->link, adjacency->message);
  }
  const auto* tunnel = std::get_if<TunnelEvent>(&event);
  if (tunnel == nullptr) {
    return std::nullopt;
  }
  const ChangeCause cause = tunnel->cause;
  if (tunnel->state == TunnelState::kDown && cause != ChangeCause::kPreemption &&
      cause != ChangeCause::kRequest && cause != ChangeCause::kStart && cause != ChangeCause::kRestoration) {
    return fmt::format("{}/{} went down by {}", router, tunnel->name, get_enum_name(cause));
  }
  // A switch to the standby path and a repair have no `down` event.
  if (tunnel->state == TunnelState::kUp && cause == ChangeCause::kRestoration &&
      tunnel->setup.attempt_count == 0) {
    return fmt::format("{}/{} lost its path", router, tunnel->name);
  }
  return std::nullopt;
}

EventQuery HarmMonitor::make_first_query() {
  return {.after = UINT64_MAX, .kinds = {EventKind::kTunnel, EventKind::kAdjacency}};
}

HarmMonitor::HarmMonitor(ApiClient& client, const std::map<std::string, EventPage>& pages) : client_(client) {
  for (const auto& [router, page] : pages) {
    queries_[router] = make_first_query();
    handle_page(router, page);
    open_stream(router, {});
  }
}

void HarmMonitor::open_stream(const std::string& router, Duration delay) {
  client_.follow_events(
      router, queries_.at(router), kHarmBatchingInterval,
      [this, router](const ApiResult<EventPage>& page) {
        page ? handle_page(router, *page) : open_stream(router, kHarmReconnectDelay);
      },
      delay);
}

void HarmMonitor::read_remaining_events() {
  std::size_t open_call_count = queries_.size();
  for (const auto& [name, query] : queries_) {
    client_.send_call(name, make_events_call(query), [&, router = name](const ApiResult<EventPage>& page) {
      --open_call_count;
      if (page) {
        handle_page(router, *page);
      }
    });
  }
  client_.run_until([&] { return open_call_count == 0; });
}

void HarmMonitor::handle_page(const std::string& router, const EventPage& page) {
  EventQuery& query = queries_.at(router);
  query.after = page.last_number;
  query.boot_id = page.boot_id;
  for (const RecordedEvent& recorded : page.events) {
    harm_ = harm_ ? harm_ : describe_harm(router, recorded.event);
  }
}

}  // namespace pomona
