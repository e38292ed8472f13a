#include "daemon/pomonad/log.h"

#include <spdlog/async.h>
#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <sys/stat.h>
#include <syslog.h>
#include <unistd.h>

#include "core/model/overloaded.h"
#include "daemon/storage/writer_priority.h"
#include "daemon/transport/clock.h"

namespace pomona {
namespace {

constexpr auto kSpdlogLevels =
    std::to_array({spdlog::level::debug, spdlog::level::info, spdlog::level::warn, spdlog::level::err});

// journald takes the priority of a line from its prefix: see sd-daemon(3).
class PriorityPrefix : public spdlog::custom_flag_formatter {
 public:
  void format(const spdlog::details::log_msg& message, const std::tm& /*time*/,
              spdlog::memory_buf_t& line) override {
    constexpr std::array kSyslogPriorities{LOG_DEBUG, LOG_INFO, LOG_WARNING, LOG_ERR};
    const auto index = std::ranges::find(kSpdlogLevels, message.level) - kSpdlogLevels.begin();
    fmt::format_to(std::back_inserter(line), "<{}>", kSyslogPriorities.at(static_cast<std::size_t>(index)));
  }
  [[nodiscard]] std::unique_ptr<custom_flag_formatter> clone() const override {
    return std::make_unique<PriorityPrefix>();
  }
};

// See systemd.exec(5). A process also inherits the variable if its output is redirected.
bool is_stderr_journal() {
  const char* stream = std::getenv("JOURNAL_STREAM");
  struct stat status{};
  return stream != nullptr && fstat(STDERR_FILENO, &status) == 0 &&
         fmt::format("{}:{}", status.st_dev, status.st_ino) == stream;
}

}  // namespace

Log::Log() : Log(std::make_shared<spdlog::sinks::stderr_sink_st>()) {}

Log::Log(std::shared_ptr<spdlog::sinks::sink> sink)
    : writer_(std::make_shared<spdlog::details::thread_pool>(kMaxQueuedEntryCount, 1, raise_writer_priority)),
      logger_(std::make_shared<spdlog::async_logger>("pomonad", std::move(sink), writer_,
                                                     spdlog::async_overflow_policy::overrun_oldest)) {
  auto formatter = std::make_unique<spdlog::pattern_formatter>(spdlog::pattern_time_type::utc);
  formatter->add_flag<PriorityPrefix>('*').set_pattern(
      fmt::format("{}time=%Y-%m-%dT%H:%M:%S.%fZ level=%l %v", is_stderr_journal() ? "%*" : ""));
  logger_->set_formatter(std::move(formatter));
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
