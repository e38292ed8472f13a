#include "forwarder/forwarder.h"

#include <fmt/core.h>

namespace pomona {
namespace {

constexpr Duration kTickInterval = std::chrono::milliseconds(500);
constexpr Duration kRouterReconnectDelay = std::chrono::milliseconds(5);
constexpr Duration kConfirmationInterval = kSwitchLeaseTime / 6;

TimePoint read_steady_clock() {
  return TimePoint(std::chrono::floor<Duration>(std::chrono::steady_clock::now().time_since_epoch()));
}

}  // namespace

Forwarder::Forwarder(boost::asio::io_context& io, ForwarderOptions options)
    : options_(std::move(options)),
      flows_(options_.bridge),
      retry_timer_(io),
      tick_timer_(io),
      switch_(io, options_.socket_path,
              {.on_flows_stale =
                   [this] {
                     needs_all_flows_ = true;
                     program_switch();
                   },
               .on_committed = [this] { handle_commit(); },
               .on_failed =
                   [this](const std::string& message) {
                     programmed_.reset();
                     log_change(last_switch_message_, fmt::format("{}: {}", options_.socket_path, message));
                   }}) {
  read_table();
  run_tick();
}

// A new client also ends the calls and the stream of the previous one.
void Forwarder::read_table() {
  client_.reset();
  is_acknowledging_ = false;
  auto client = options_.create_client();
  if (!client) {
    lose_router(client.error());
    return;
  }
  client_ = std::move(*client);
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
  confirmation_time_ = request_time;
  next_confirmation_time_ = request_time + kConfirmationInterval;
  needs_lease_ = true;
  flows_.replace_entries(std::move(table.entries), read_steady_clock());
  client_->follow_events(options_.router, make_event_query(), {}, [this](ApiResult<EventPage> page) {
    if (apply_page(std::move(page))) {
      program_switch();
    }
  });
  program_switch();
}

void Forwarder::lose_router(const std::string& message, Duration retry_delay) {
  log_change(last_router_message_, fmt::format("cannot follow {}: {}", options_.router, message));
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
  for (RecordedEvent& recorded : page->events) {
    if (auto* event = std::get_if<ForwardingEvent>(&recorded.event);
        event != nullptr && event->version > mirrored_->version) {
      mirrored_->version = event->version;
      event->is_removed ? flows_.remove_entry(event->entry, read_steady_clock())
                        : flows_.set_entry(std::move(event->entry));
    }
  }
  last_event_number_ = std::max(last_event_number_, page->last_number);
  return true;
}

// A stream can be late by any time, whereas the answer to a query has every event until it was sent.
void Forwarder::confirm_mirror() {
  const TimePoint request_time = read_steady_clock();
  next_confirmation_time_ = request_time + kConfirmationInterval;
  client_->send_call(options_.router, make_events_call(make_event_query()),
                     [this, request_time](ApiResult<EventPage> page) {
                       if (apply_page(std::move(page))) {
                         confirmation_time_ = std::max(confirmation_time_, request_time);
                         needs_lease_ = true;
                         program_switch();
                       }
                     });
}

void Forwarder::run_tick() {
  const TimePoint now = read_steady_clock();
  if (is_following_ && next_confirmation_time_ <= now) {
    confirm_mirror();
  }
  flows_.expire_entries(now);
  program_switch();
  tick_timer_.expires_after(kTickInterval);
  tick_timer_.async_wait([this](const boost::system::error_code& error) {
    if (!error) {
      run_tick();
    }
  });
}

// The changes that arrive during one commit share the next.
void Forwarder::program_switch() {
  if (!mirrored_ || !switch_.is_idle()) {
    return;
  }
  const bool replaces_all = std::exchange(needs_all_flows_, false);
  std::vector<openflow::FlowChange> changes = flows_.take_changes(switch_.get_ports(), replaces_all);
  const auto lease_time =
      std::chrono::floor<std::chrono::seconds>(confirmation_time_ + kSwitchLeaseTime - read_steady_clock());
  if ((std::exchange(needs_lease_, false) || replaces_all) && lease_time.count() > 0) {
    changes.push_back(make_lease_flow(lease_time));
  }
  if (replaces_all) {
    logged_missing_ports_.clear();
  }
  for (const std::string& port : flows_.take_missing_ports()) {
    if (logged_missing_ports_.insert(port).second) {
      options_.write_log(fmt::format("the bridge has no port {}, so its traffic is dropped", port));
    }
  }
  if (changes.empty()) {
    programmed_ = mirrored_;
    send_acknowledgment();
  } else {
    committing_ = mirrored_;
    switch_.commit_bundle(changes, replaces_all);
  }
}

void Forwarder::handle_commit() {
  log_change(last_switch_message_, fmt::format("{} is programmed", options_.socket_path));
  programmed_ = committing_;
  send_acknowledgment();
  program_switch();
}

// After a failure, the next tick tries again.
void Forwarder::send_acknowledgment() {
  if (!is_following_ || is_acknowledging_ || !programmed_ || programmed_ == acknowledged_ ||
      programmed_->boot_id != mirrored_->boot_id) {
    return;
  }
  is_acknowledging_ = true;
  client_->submit_command(options_.router, *programmed_, [this, sent = *programmed_](const Reply& reply) {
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
