#include "daemon/pomonad/log.h"

#include <spdlog/async.h>
#include <spdlog/sinks/stdout_sinks.h>

#include "core/model/overloaded.h"
#include "daemon/transport/clock.h"

namespace pomona {
namespace {

constexpr auto kSpdlogLevels =
    std::to_array({spdlog::level::debug, spdlog::level::info, spdlog::level::warn, spdlog::level::err});

}  // namespace

Log::Log() : Log(std::make_shared<spdlog::sinks::stderr_sink_st>()) {}

Log::Log(std::shared_ptr<spdlog::sinks::sink> sink)
    : writer_(std::make_shared<spdlog::details::thread_pool>(kMaxQueuedEntryCount, 1)),
      logger_(std::make_shared<spdlog::async_logger>("pomonad", std::move(sink), writer_,
                                                     spdlog::async_overflow_policy::overrun_oldest)) {
  logger_->set_pattern("time=%Y-%m-%dT%H:%M:%S.%fZ level=%l %v", spdlog::pattern_time_type::utc);
  logger_->set_level(spdlog::level::debug);
}

// Joins the thread before the logger that it uses is released.
Log::~Log() {
  writer_.reset();
}

void Log::write_entry(LogLevel level, std::string_view event, std::string_view message, TimePoint now) {
  if (level < level_) {
    return;
  }
  RateLimit& limit = rate_limits_[std::string(event)];
  if (now >= limit.window_end) {
    limit.window_end = now + kWindow;
    limit.entry_count = 0;
  }
  if (++limit.entry_count > kMaxEntriesPerWindow) {
    ++limit.suppressed_count;
    return;
  }
  const std::size_t suppressed_count = std::exchange(limit.suppressed_count, 0);
  // The {:?} form quotes and escapes, so a message cannot forge a field or a line.
  logger_->log(kSpdlogLevels.at(static_cast<std::size_t>(level)), "event={} message={:?}{}", event, message,
               suppressed_count == 0 ? "" : fmt::format(" suppressed={}", suppressed_count));
}

void Log::write_entry(LogLevel level, std::string_view event, std::string_view message) {
  write_entry(level, event, message, read_monotonic_clock());
}

void Log::write_event(const Event& event) {
  std::visit(
      Overloaded{
          [](const LedgerEvent& /*ledger*/) {},
          [](const ForwardingEvent& /*forwarding*/) {},
          [this](const TunnelEvent& tunnel) {
            if (level_ == LogLevel::kDebug) {
              write_entry(LogLevel::kDebug, "tunnel_changed",
                          fmt::format("tunnel {} is {}: {}", tunnel.name, get_enum_name(tunnel.state),
                                      get_enum_name(tunnel.cause)));
            }
          },
          [this](const AdjacencyEvent& adjacency) {
            if (adjacency.is_up) {
              write_entry(LogLevel::kInfo, "adjacency_up", fmt::format("link {}", adjacency.link));
            } else {
              write_entry(LogLevel::kWarning, "adjacency_down",
                          fmt::format("link {}: {}", adjacency.link, adjacency.message));
            }
          },
          [this](const CongestionEvent& congestion) {
            write_entry(LogLevel::kInfo, congestion.excess_mbps == 0 ? "congestion_cleared" : "congestion",
                        fmt::format("link {}: excess of {} Mbit/s", congestion.link, congestion.excess_mbps));
          },
          [this](const AlarmEvent& alarm) { write_entry(LogLevel::kWarning, alarm.code, alarm.message); },
      },
      event);
}

}  // namespace pomona
