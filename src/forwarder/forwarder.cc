#include "forwarder/forwarder.h"

#include <fmt/core.h>

namespace pomona {
namespace {

constexpr Duration kTickInterval = std::chrono::milliseconds(500);
constexpr std::size_t kMaxReportedLinkCount = 4000;  // The API limits the number of values in a body.
constexpr Duration kRouterReconnectDelay = std::chrono::milliseconds(5);

TimePoint read_steady_clock() {
  return TimePoint(std::chrono::floor<Duration>(std::chrono::steady_clock::now().time_since_epoch()));
}

}  // namespace

Forwarder::Forwarder(boost::asio::io_context& io, ForwarderOptions options)
    : options_(std::move(options)),
      programmer_(options_.bridge),
      retry_timer_(io),
      tick_timer_(io),
      switch_(io, options_.socket_path,
              {.on_connected =
                   [this] {
                     programmer_.handle_connected();
                     program_switch();
                   },
               .on_message =
                   [this](const openflow::Message& message) {
                     return programmer_.handle_message(message, read_steady_clock());
                   },
               .on_input_handled = [this] { program_switch(); },
               .on_failed = [this](const std::string& message) { handle_switch_failure(message); }}) {
  read_table();
  run_tick();
}

// A new client also ends the calls and the stream of the previous one.
void Forwarder::read_table() {
  client_.reset();
  is_acknowledging_ = is_reporting_ = false;
  unsent_report_.reset();
  next_error_report_time_ = {};
  auto client = options_.create_client();
  if (!client) {
    lose_router(client.error());
    return;
  }
  client_ = std::move(*client);
  if (options_.router.empty()) {
    options_.router = client_->get_router_names().front();
  }
  client_->send_call(options_.router, make_forwarding_call(),
                     [this, request_time = read_steady_clock()](ApiResult<ForwardingView> table) {
                       table ? follow_table(std::move(*table), request_time)
                             : lose_router(table.error().message);
                     });
}

void Forwarder::follow_table(ForwardingView table, TimePoint request_time) {
  log_change(last_router_message_,
             fmt::format("following {} from {} entries", options_.router, table.entries.size()));
  is_following_ = true;
  mirrored_ = {table.boot_id, table.version};
  last_event_number_ = table.last_number;
  next_confirmation_time_ = request_time + kSwitchVerificationInterval;
  programmer_.get_table().replace_entries(std::move(table.entries), read_steady_clock());
  programmer_.set_version(*mirrored_);
  programmer_.confirm_table(request_time);
  client_->follow_events(options_.router, make_event_query(), {}, [this](ApiResult<EventPage> page) {
    if (apply_page(std::move(page))) {
      program_switch();
    }
  });
  program_switch();
}

void Forwarder::lose_router(const std::string& message, Duration retry_delay) {
  log_change(
      last_router_message_,
      fmt::format("cannot follow {}: {}", options_.router.empty() ? "the router" : options_.router, message));
  is_following_ = false;
  retry_timer_.expires_after(retry_delay);
  retry_timer_.async_wait([this](const boost::system::error_code& error) {
    if (!error) {
      read_table();
    }
  });
}

// The pages of the stream and of confirm_mirror overlap.
bool Forwarder::apply_page(ApiResult<EventPage> page) {
  if (is_following_ && !page) {
    // After a restart, the router's Resvs wait for this forwarder.
    lose_router(page.error().message, kRouterReconnectDelay);
  } else if (is_following_ && page->missed_count > 0) {
    // A large restoration overflows the router's events, and its traffic waits for the table.
    lose_router("it has restarted, or dropped events", Duration{});
  }
  if (!is_following_) {
    return false;
  }
  FlowTable& flows = programmer_.get_table();
  for (RecordedEvent& recorded : page->events) {
    if (auto* event = std::get_if<ForwardingEvent>(&recorded.event);
        event != nullptr && event->version > mirrored_->version) {
      mirrored_->version = event->version;
      event->is_removed ? flows.remove_entry(event->entry, read_steady_clock())
                        : flows.set_entry(std::move(event->entry));
    }
  }
  programmer_.set_version(*mirrored_);
  last_event_number_ = std::max(last_event_number_, page->last_number);
  return true;
}

// A stream can be late by any time, whereas the answer to a query has every event until it was sent.
void Forwarder::confirm_mirror() {
  const TimePoint request_time = read_steady_clock();
  next_confirmation_time_ = request_time + kSwitchVerificationInterval;
  client_->send_call(options_.router, make_events_call(make_event_query()),
                     [this, request_time](ApiResult<EventPage> page) {
                       if (apply_page(std::move(page))) {
                         programmer_.confirm_table(request_time);
                         program_switch();
                       }
                     });
}

void Forwarder::run_tick() {
  const TimePoint now = read_steady_clock();
  if (is_following_ && next_confirmation_time_ <= now) {
    confirm_mirror();
  }
  program_switch();
  if (std::string error = programmer_.find_error(now); !error.empty()) {
    set_switch_error(std::move(error));
  }
  if (const std::size_t count = programmer_.take_foreign_change_count(); count > 0) {
    options_.write_log(fmt::format("correcting {} flows that another program has changed", count));
  }
  tick_timer_.expires_after(kTickInterval);
  tick_timer_.async_wait([this](const boost::system::error_code& error) {
    if (!error) {
      run_tick();
    }
  });
}

// The changes that arrive during one round share the next.
void Forwarder::program_switch() {
  switch_.write_bytes(programmer_.take_output(read_steady_clock()));
  send_acknowledgment();
  if (programmer_.take_verification(read_steady_clock())) {
    set_switch_error(programmer_.find_error(read_steady_clock()));
  }
}

void Forwarder::handle_switch_failure(const std::string& message) {
  programmer_.handle_disconnected();
  set_switch_error(message);
}

// `error` is empty after a verification that found none. Any other is repeated until then.
void Forwarder::set_switch_error(std::string error) {
  log_change(last_switch_message_, error.empty() ? fmt::format("{} is programmed", options_.socket_path)
                                                 : fmt::format("{}: {}", options_.socket_path, error));
  const std::optional<AcknowledgeForwarding> version =
      error.empty() ? programmer_.get_programmed_version() : mirrored_;
  const TimePoint now = read_steady_clock();
  if (is_following_ && version &&
      (error.empty() || error != switch_error_ || next_error_report_time_ <= now)) {
    next_error_report_time_ = now + kSwitchVerificationInterval;
    unsent_report_ = {version->boot_id, error};
    if (std::vector<std::string> links = programmer_.take_working_links(now);
        links.size() <= kMaxReportedLinkCount) {
      unsent_report_->links = std::move(links);
    }
    send_report();
  }
  switch_error_ = std::move(error);
}

// One report is sent at a time, so that they keep their order. The next one replaces one that has failed.
void Forwarder::send_report() {
  if (is_reporting_ || !unsent_report_) {
    return;
  }
  is_reporting_ = true;
  client_->submit_command(
      options_.router, *std::exchange(unsent_report_, std::nullopt), [this](const Reply& reply) {
        is_reporting_ = false;
        if (!reply) {
          log_change(last_router_message_, fmt::format("{} took no report of its switch: {}", options_.router,
                                                       reply.error().message));
        }
        send_report();
      });
}

// After a failure, the next tick tries again.
void Forwarder::send_acknowledgment() {
  const std::optional<AcknowledgeForwarding> programmed = programmer_.get_programmed_version();
  if (!is_following_ || is_acknowledging_ || !programmed || programmed == acknowledged_ ||
      programmed->boot_id != mirrored_->boot_id) {
    return;
  }
  is_acknowledging_ = true;
  client_->submit_command(options_.router, *programmed, [this, sent = *programmed](const Reply& reply) {
    is_acknowledging_ = false;
    if (reply) {
      acknowledged_ = sent;
      send_acknowledgment();
    } else {
      log_change(last_router_message_,
                 fmt::format("{} took no acknowledgment: {}", options_.router, reply.error().message));
    }
  });
}

void Forwarder::log_change(std::string& last_message, std::string message) const {
  if (message != last_message) {
    last_message = std::move(message);
    options_.write_log(last_message);
  }
}

EventQuery Forwarder::make_event_query() const {
  return {.after = last_event_number_, .kinds = {EventKind::kForwarding}, .boot_id = mirrored_->boot_id};
}

}  // namespace pomona
