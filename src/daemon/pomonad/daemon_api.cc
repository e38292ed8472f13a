// The part of Daemon that serves the HTTP API.
#include <fmt/core.h>

#include "daemon/pomonad/daemon.h"
#include "daemon/transport/clock.h"

namespace pomona {
namespace {

constexpr std::chrono::seconds kMaxEmulationLead{60};
constexpr std::size_t kMaxScheduledStateCount = 65'536;

}  // namespace

void Daemon::submit_command(Command command, ReplyHandler handle_reply, std::function<bool()> is_abandoned) {
  ReplyHandler send_reply = [this, handle_reply = std::move(handle_reply)](Reply reply) {
    handle_reply(std::move(reply));
    loop_.schedule_api_handlers();
  };
  if (std::holds_alternative<RestartRouter>(command)) {
    begin_restart(std::move(send_reply));
  } else if (const auto* erasure = std::get_if<EraseLogCopy>(&command)) {
    host_.submit_command(command, [this, owner = erasure->owner, send_reply](Reply reply) {
      if (reply) {
        records_->erase_outage_copy(owner);
      }
      send_reply(std::move(reply));
    });
  } else {
    host_.submit_command(std::move(command), std::move(send_reply), std::move(is_abandoned));
  }
}

void Daemon::log_warning(std::string_view event, std::string_view message) {
  log_.write_entry(LogLevel::kWarning, event, message);
}

Reply Daemon::set_emulation(const std::vector<LinkEmulation>& changes, std::optional<UnixTime> due_time) {
  if (!config_.is_emulation_enabled) {
    return make_error(ErrorCode::kRefused, "the configuration does not set emulation = true");
  }
  for (const LinkEmulation& change : changes) {
    if (!config_.links.contains(change.link)) {
      return make_error(ErrorCode::kNotFound,
                        fmt::format("router {} has no link {}", config_.settings.name, change.link));
    }
  }
  if (due_time) {
    return schedule_emulation(changes, *due_time);
  }
  for (const LinkEmulation& change : changes) {
    transport_.set_emulation_state(make_link_id(change.link), change.state);
  }
  // The router reacts to a loss of signal before the response is written.
  loop_.get_poller().run_ready_handlers();
  host_.run_ready_work();
  return Done{};
}

// A call that arrives after its time is refused, since it could undo a later one.
Reply Daemon::schedule_emulation(const std::vector<LinkEmulation>& changes, UnixTime due_time) {
  // The wall clock is read first, so that a delay between the two readings cannot make the change early.
  const UnixTime now = read_wall_clock();
  const TimePoint monotonic_now = read_monotonic_clock();
  if (due_time <= now || due_time > now + kMaxEmulationLead) {
    return make_error(ErrorCode::kRefused,
                      fmt::format("at_unix_us must be within the {} s that follow this router's time, {}",
                                  kMaxEmulationLead.count(), now.time_since_epoch().count()));
  }
  if (transport_.get_scheduled_state_count() + changes.size() > kMaxScheduledStateCount) {
    return make_error(ErrorCode::kRefused,
                      fmt::format("at most {} link states may be scheduled", kMaxScheduledStateCount));
  }
  for (const LinkEmulation& change : changes) {
    transport_.schedule_emulation_state(make_link_id(change.link), change.state,
                                        monotonic_now + (due_time - now));
  }
  return Done{};
}

tl::expected<std::vector<TunnelView>, CommandError> Daemon::get_tunnel_page(std::string_view after_name,
                                                                            std::size_t max_count) {
  return host_.run_query([&](Router& router) { return router.get_tunnel_page(after_name, max_count); });
}

tl::expected<TunnelView, CommandError> Daemon::get_tunnel(std::string_view name) {
  return host_.run_query([name](Router& router) { return router.get_tunnel(name); });
}

std::vector<LinkView> Daemon::get_links() {
  return host_.run_query(std::mem_fn(&Router::get_links));
}

std::vector<LinkSummary> Daemon::get_link_summaries() {
  return host_.run_query(std::mem_fn(&Router::get_link_summaries));
}

DatabaseView Daemon::get_database() {
  return host_.run_query(std::mem_fn(&Router::get_database));
}

std::vector<RouteView> Daemon::get_routes() {
  return host_.run_query(std::mem_fn(&Router::get_routes));
}

void Daemon::start_label_quarantine() {
  host_.run_query([](Router& router) {
    router.start_label_quarantine();
    return Done{};
  });
}

ForwardingView Daemon::get_forwarding_table() {
  return host_.run_query(std::mem_fn(&Router::get_forwarding_table));
}

StatusView Daemon::get_status() {
  StatusView status = host_.run_query(std::mem_fn(&Router::get_status));
  status.configuration_error = configuration_error_;
  status.is_restarting |= is_rehearsing_;
  status.restart_error += restart_error_;
  if (served_certificate_) {
    status.api_certificate_expiry = served_certificate_->end;
    status.api_certificate_digest = served_certificate_->digest;
  }
  status.secret_counts = Counters{{"network_key", configuration_.secrets.network_keys.size()},
                                  {"admin_token", configuration_.secrets.admin_tokens.size()},
                                  {"read_only_token", configuration_.secrets.read_only_tokens.size()}};
  status.secrets_digest = configuration_.secrets.digest;
  status.log_level = get_enum_name(configuration_.router.log_level);
  status.settings_digest = configuration_.settings_digest;
  status.peer_address_digest = configuration_.peer_address_digest;
  records_->fill_status(status);
  const TransportCounters transport = host_.get_transport_counters();
  status.counters.insert({{"wakeups", loop_.get_wakeup_count()},
                          {"slices", host_.get_slice_count()},
                          {"cpu_time_us", read_clock(CLOCK_PROCESS_CPUTIME_ID).count()},
                          {"datagrams_sent", transport.datagrams_sent},
                          {"datagrams_rejected", transport.datagrams_rejected},
                          {"read_calls", transport.read_calls},
                          {"write_calls", transport.write_calls},
                          {"frames_received", transport.frames_received},
                          {"frames_sent", transport.frames_sent},
                          {"bytes_received", transport.bytes_received},
                          {"bytes_sent", transport.bytes_sent},
                          {"handshakes", transport.handshakes},
                          {"refused_connections", transport.refused_connections}});
  return status;
}

}  // namespace pomona
