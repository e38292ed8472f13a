#include "testbed/driver/event_collector.h"

#include <fmt/core.h>

#include "verify/access/fan_out.h"

namespace pomona {
namespace {

// A silent router holds the watermark, and so every later entry in memory, for at most this long.
constexpr Duration kMaxSilence = std::chrono::seconds(30);

// Few queries at a time keep each turn of the event loop short, so that replies are timed accurately.
// Overloaded routers answer slowly, so a round that is this late uses more.
constexpr Duration kMaxRoundDelay = std::chrono::seconds(1);

}  // namespace

EventCollector::EventCollector(Testbed& testbed, const verify::NetworkGraph& graph, ReplayWorker& replay,
                               verify::ViolationLog& log)
    : testbed_(testbed),
      graph_(graph),
      replay_(replay),
      log_(log),
      properties_(testbed.get_properties()),
      last_turns_(graph.get_router_count()) {
  const UnixTime now = testbed.get_time();
  for (verify::RouterIndex router = 0; router < graph.get_router_count(); ++router) {
    sources_.push_back(
        std::make_shared<Source>(Source{.router = router, .complete_through = now, .is_baseline = true}));
    add_gap(*sources_.back());
  }
}

void EventCollector::poll_routers(Duration max_age) {
  due_before_ = testbed_.get_time() - max_age;
  start_due_fetches();
}

void EventCollector::poll_router(verify::RouterIndex router) {
  if (const SharedSource& source = sources_[router];
      source->query_count == 0 && (source->state == ProcessState::kRunning || properties_.is_simulated)) {
    fetch_events(source);
  }
}

void EventCollector::drain_routers() {
  const auto is_idle = [&] { return query_count_ == 0; };
  // A query that is under way may have been answered already, so it must end before the last round starts.
  due_before_ = UnixTime::min();
  run_until_done(testbed_, is_idle);
  due_before_ = testbed_.get_time() - Duration(1);
  std::ranges::fill(last_turns_, UnixTime());
  start_due_fetches();
  run_until_done(testbed_, is_idle);
}

void EventCollector::set_process_state(UnixTime time, verify::RouterIndex router, ProcessState state,
                                       bool is_external) {
  SharedSource& source = sources_[router];
  if (source->state == state) {
    return;
  }
  if (source->state == ProcessState::kDead) {
    // Its tunnels are listed once it is ready, to check them against the acknowledged requests.
    source = std::make_shared<Source>(Source{
        .router = router,
        .previous_boot_id = source->boot_id ? source->boot_id : source->previous_boot_id,
        .resumed_number = is_external ? std::optional(source->boot_id ? source->last_number
                                                                      : source->resumed_number.value_or(0))
                                      : std::nullopt,
        .complete_through = time,
        .last_entry_time = time,
        .needs_tunnels = true});
  }
  source->state = state;
  source->state_changed = time;
  busy_routers_.erase(router);
  if (state == ProcessState::kDead) {
    killed_sources_.push_back(source);
  }
}

void EventCollector::check_completeness(UnixTime time) const {
  for (const SharedSource& source : sources_) {
    if (source->state == ProcessState::kRunning && (source->needs_links || source->complete_through < time)) {
      log_.add_violation(verify::kCompleteEvents,
                         fmt::format("the run is incomplete: the events of {} were not read to the end",
                                     graph_.get_router_name(source->router)));
    }
  }
}

UnixTime EventCollector::compute_watermark() {
  const UnixTime now = testbed_.get_time();
  UnixTime watermark = now;
  std::erase_if(killed_sources_, [&](const SharedSource& source) {
    watermark = std::min(watermark, source->complete_through);
    if (source->query_count == 0 && source->complete_through < source->state_changed) {
      add_gap(*source);
    }
    return source->query_count == 0;
  });
  for (const SharedSource& source : sources_) {
    if (source->state == ProcessState::kDead || source->is_abandoned) {
      continue;
    }
    watermark = std::min(watermark, source->complete_through);
    if (source->silent_since < now - kMaxSilence) {
      source->is_abandoned = true;
      add_gap(*source);
    }
  }
  return watermark - properties_.max_clock_skew;
}

std::size_t EventCollector::compute_max_busy_routers() const {
  if (properties_.is_simulated) {
    return sources_.size();
  }
  const bool is_late = last_turns_[next_router_] + kMaxRoundDelay < due_before_;
  return std::max(is_late ? kMaxConcurrentQueries : 4, sources_.size() / (is_late ? 20 : 100));
}

void EventCollector::start_due_fetches() {
  while (busy_routers_.size() < compute_max_busy_routers() && last_turns_[next_router_] <= due_before_) {
    const verify::RouterIndex router = std::exchange(next_router_, (next_router_ + 1) % sources_.size());
    last_turns_[router] = testbed_.get_time();
    sources_[router]->silent_since = std::min(sources_[router]->silent_since, last_turns_[router]);
    if (sources_[router]->state != ProcessState::kDead) {
      poll_router(router);
    }
  }
}

void EventCollector::fetch_events(const SharedSource& source) {
  const UnixTime requested = testbed_.get_time();

  start_query(*source);
  busy_routers_.insert(source->router);
  testbed_.fetch_events(graph_.get_router_name(source->router), source->last_number,
                        [this, source, requested](QueryResult<EventPage> page) {
                          if (page && page->boot_id != source->previous_boot_id) {
                            handle_page(source, requested, std::move(*page));
                          } else if (page && source->resumed_number) {
                            // The mirror has dropped its state. Its backlog is checked as far as a gap
                            // allows.
                            source->boot_id = std::exchange(source->previous_boot_id, std::nullopt);
                            source->last_number = *source->resumed_number;
                            add_gap(*source);
                            fetch_events(source);
                          }
                          finish_query(*source);
                        });
}

void EventCollector::handle_page(const SharedSource& source, UnixTime requested, EventPage page) {
  if (source->boot_id && source->boot_id != page.boot_id) {
    if (source->state != ProcessState::kDead) {
      check_restart(source, requested);
      source->boot_id = page.boot_id;
      source->last_number = 0;
      add_gap(*source);
    }
    return;
  }
  const bool precedes_history = source->is_baseline && !source->boot_id;
  source->boot_id = page.boot_id;
  if (source->is_abandoned) {
    // The replay has passed these events' times.
    page.missed_count += std::exchange(page.events, {}).size();
  }
  if (page.missed_count > 0 && !precedes_history) {
    ++gap_count_;
    missed_event_count_ += page.missed_count;
    add_gap(*source);
  }
  source->last_number += page.missed_count;
  for (RecordedEvent& recorded : page.events) {
    source->last_number = recorded.number;
    if (!precedes_history) {
      add_item(*source, recorded.time, verify::RouterEvent{source->router, std::move(recorded.event)});
    }
  }
  source->complete_through = requested;
  source->silent_since = verify::kEndOfTime;
  source->is_abandoned = false;
  if (source->state == ProcessState::kRunning) {
    fetch_snapshots(source, requested);
  }
}

// An operator's `router restart` is no crash.
void EventCollector::check_restart(const SharedSource& source, UnixTime time) {
  const std::string& name = graph_.get_router_name(source->router);
  start_query(*source);
  testbed_.fetch_status(name, [=, this](QueryResult<StatusView> status) {
    if (!status || status->counters["handovers_imported"] == 0) {
      log_.add_violation(verify::kLiveness, fmt::format("{} restarted without an injected fault", name),
                         time);
    }
    finish_query(*source);
  });
}

// No further events are fetched meanwhile, so the watermark stays at or before the snapshots' entries.
void EventCollector::fetch_snapshots(const SharedSource& source, UnixTime requested) {
  const std::string& name = graph_.get_router_name(source->router);
  const UnixTime entry_time = requested - properties_.max_clock_skew;
  const auto get_answer_time = [this] { return testbed_.get_time() + properties_.max_clock_skew; };
  if (source->needs_links) {
    start_query(*source);
    testbed_.fetch_links(name, [=, this](QueryResult<std::vector<LinkView>> links) {
      if (links && source->state != ProcessState::kDead) {
        source->needs_links = false;
        add_item(*source, entry_time,
                 verify::LinksSnapshot{source->router, get_answer_time(), std::move(*links)});
      }
      finish_query(*source);
    });
  }
  if (source->needs_tunnels) {
    start_query(*source);
    testbed_.fetch_tunnels(name, [=, this](QueryResult<std::vector<TunnelView>> tunnels) {
      if (tunnels && source->state != ProcessState::kDead) {
        source->needs_tunnels = false;
        add_item(*source, entry_time,
                 verify::TunnelsSnapshot{source->router, get_answer_time(), std::move(*tunnels),
                                         std::exchange(source->is_baseline, false)});
      }
      finish_query(*source);
    });
  }
}

void EventCollector::start_query(Source& source) {
  ++query_count_;
  ++source.query_count;
}

void EventCollector::finish_query(Source& source) {
  --query_count_;
  if (--source.query_count == 0 && sources_[source.router].get() == &source) {
    busy_routers_.erase(source.router);
    if (!properties_.is_simulated) {
      start_due_fetches();
    }
  }
}

void EventCollector::add_item(Source& source, UnixTime time, verify::HistoryItem item) {
  source.last_entry_time = std::max(source.last_entry_time, time);
  replay_.add_item(source.last_entry_time, std::move(item));
}

void EventCollector::add_gap(Source& source) {
  source.needs_links = source.needs_tunnels = true;
  add_item(source, source.complete_through - properties_.max_clock_skew, verify::EventGap{source.router});
}

}  // namespace pomona
