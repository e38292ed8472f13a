#include "core/model/settings.h"

#include <fmt/core.h>

#include <algorithm>
#include <set>

#include "core/model/evidence_limits.h"
#include "core/model/field_checks.h"

namespace pomona {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMinKeepaliveInterval = 5ms;
constexpr Duration kMaxKeepaliveInterval = 400ms;
constexpr std::size_t kMaxReplicaCount = 15;
constexpr std::int64_t kMaxTunnelCount = 10'000'000;

ErrorMessage find_first_error(std::initializer_list<ErrorMessage> errors) {
  const auto* error = std::ranges::find_if(errors, &ErrorMessage::has_value);
  return error == errors.end() ? std::nullopt : *error;
}

ErrorMessage find_timer_error(std::string_view field, Duration value, Duration minimum, Duration maximum) {
  if (value >= minimum && value <= maximum) {
    return std::nullopt;
  }
  return fmt::format("{} is {} ms; expected {} to {} ms", field, value / 1ms, minimum / 1ms, maximum / 1ms);
}

ErrorMessage find_timers_error(const Timers& timers) {
  if (ErrorMessage error = find_first_error({
          find_timer_error("keepalive_interval", timers.keepalive_interval, kMinKeepaliveInterval,
                           kMaxKeepaliveInterval),
          find_timer_error("hold_time", timers.hold_time, 2 * kMinKeepaliveInterval, kMaxHoldTime),
          find_timer_error("bandwidth_pacing_interval", timers.bandwidth_pacing_interval, 5ms, 2s),
          find_timer_error("record_max_age", timers.record_max_age, kMinRecordMaxAge, 24h * 7),
          find_timer_error("request_timeout", timers.request_timeout, 100ms, 10min),
      })) {
    return error;
  }
  if (timers.hold_time < 2 * timers.keepalive_interval) {
    return fmt::format("hold_time is {} ms; expected at least twice keepalive_interval ({} ms)",
                       timers.hold_time / 1ms, timers.keepalive_interval / 1ms);
  }
  return std::nullopt;
}

// A lease is renewed one round trip plus one keepalive interval after its start, and one more interval is
// left as slack.
Duration compute_max_delay(const Timers& timers) {
  return timers.hold_time / 2 - timers.keepalive_interval;
}

// Returns an upper bound of the size of `link` in a topology record.
std::size_t estimate_record_bytes(const LinkSettings& link) {
  constexpr std::size_t kFixedBytes = 64;
  constexpr std::size_t kBytesPerName = 2;
  std::size_t byte_count = kFixedBytes + link.name.size() + link.neighbor.size();
  for (const auto* groups : {&link.srlgs, &link.admin_groups}) {
    for (const std::string& group : *groups) {
      byte_count += kBytesPerName + group.size();
    }
  }
  return byte_count;
}

ErrorMessage find_links_error(const RouterSettings& settings) {
  std::set<std::string_view> names;
  std::size_t record_bytes = 2 * settings.name.size();
  for (const LinkSettings& link : settings.links) {
    if (ErrorMessage error = find_link_error(settings.name, link)) {
      return error;
    }
    if (!names.insert(link.name).second) {
      return fmt::format("link \"{}\" is listed twice", link.name);
    }
    const Timers timers = apply_link_timers(settings.timers, link.timers);
    if (ErrorMessage error = find_timers_error(timers)) {
      return fmt::format("link \"{}\": {}", link.name, *error);
    }
    if (link.delay > compute_max_delay(timers)) {
      return fmt::format("link \"{}\": delay_us is {}; keepalive_interval and hold_time allow at most {}",
                         link.name, link.delay.count(), compute_max_delay(timers).count());
    }
    record_bytes += estimate_record_bytes(link);
  }
  if (record_bytes > kMaxTopologyRecordBytes) {
    return fmt::format("the names of links and groups take {} bytes; the limit is {}", record_bytes,
                       kMaxTopologyRecordBytes);
  }
  return std::nullopt;
}

ErrorMessage find_replicas_error(const RouterSettings& settings) {
  std::set<std::string_view> names{settings.name};
  for (const std::string& replica : settings.replicas) {
    if (!names.insert(replica).second) {
      return fmt::format("replica \"{:.80}\" is listed twice, or is the router itself", replica);
    }
  }
  return find_list_error("replicas", settings.replicas, kMaxReplicaCount);
}

}  // namespace

Timers apply_link_timers(Timers timers, const LinkTimers& link) {
  timers.keepalive_interval =
      link.keepalive_interval_ms ? *link.keepalive_interval_ms * 1ms : timers.keepalive_interval;
  timers.hold_time = link.hold_time_ms ? *link.hold_time_ms * 1ms : timers.hold_time;
  return timers;
}

std::optional<std::string> find_link_error(std::string_view router, const LinkSettings& link) {
  if (link.neighbor == router) {
    return fmt::format("link \"{:.80}\": neighbor \"{:.80}\" is the router itself", link.name, router);
  }
  const ErrorMessage error = find_first_error({
      find_name_error("name", link.name),
      find_name_error("neighbor", link.neighbor),
      find_range_error("capacity_mbps", link.capacity_mbps, 1, kMaxMbps),
      find_range_error("reservable_mbps", link.reservable_mbps, 0, kMaxMbps),
      find_range_error("metric", link.metric, 1, kMaxMetric),
      find_range_error("delay_us", link.delay.count(), 0, kFailureReportDeadline.count()),
      find_range_error("keepalive_interval_ms",
                       link.timers.keepalive_interval_ms.value_or(kMinKeepaliveInterval / 1ms),
                       kMinKeepaliveInterval / 1ms, kMaxKeepaliveInterval / 1ms),
      find_range_error("hold_time_ms", link.timers.hold_time_ms.value_or(kMaxHoldTime / 1ms),
                       2 * kMinKeepaliveInterval / 1ms, kMaxHoldTime / 1ms),
      find_list_error("srlgs", link.srlgs, kMaxLinkGroupCount),
      find_list_error("admin_groups", link.admin_groups, kMaxLinkGroupCount),
  });
  return error ? std::optional(fmt::format("link \"{:.80}\": {}", link.name, *error)) : std::nullopt;
}

std::optional<std::string> find_settings_error(const RouterSettings& settings) {
  if (ErrorMessage error = find_first_error({
          find_name_error("name", settings.name),
          settings.network_id.empty() ? std::nullopt : find_name_error("network_id", settings.network_id),
          find_range_error("the number of links", std::ssize(settings.links), 0, kMaxLinkCount),
          find_range_error("max_tunnels", static_cast<std::int64_t>(settings.max_tunnels), 0,
                           kMaxTunnelCount),
          find_replicas_error(settings),
          find_timers_error(settings.timers),
      })) {
    return error;
  }
  return find_links_error(settings);
}

}  // namespace pomona
