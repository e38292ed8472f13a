// Fetches every router's events, a few routers at a time, and knows up to which time the history is complete.
// Where events are lost, it says so in the history and replaces them with snapshots.
#pragma once

#include "testbed/driver/replay_worker.h"
#include "testbed/interface/testbed.h"

namespace pomona {

class EventCollector {
 public:
  // All arguments must outlive the collector and its handlers. The history starts with a snapshot of each
  // router.
  EventCollector(Testbed& testbed, const verify::NetworkGraph& graph, ReplayWorker& replay,
                 verify::ViolationLog& log);

  // Until the next call, fetches from each router that was last asked `max_age` ago or earlier. It must be
  // positive.
  void poll_routers(Duration max_age);

  // Fetches from the router now, because it is about to be killed or paused.
  void poll_router(verify::RouterIndex router);

  // Runs the event loop until every running router has been asked once more, and no query is under way.
  void drain_routers();

  // Call it when a router's process changes state at `time`. After an external start, the old process
  // may answer again, if its host was only cut off.
  void set_process_state(UnixTime time, verify::RouterIndex router, ProcessState state, bool is_external);

  // Reports each running router whose history is not complete up to `time`.
  void check_completeness(UnixTime time) const;

  // No entry before this time is still to come.
  [[nodiscard]] UnixTime compute_watermark();

  [[nodiscard]] std::size_t get_gap_count() const { return gap_count_; }
  [[nodiscard]] std::uint64_t get_missed_event_count() const { return missed_event_count_; }

 private:
  // One boot of one router.
  struct Source {
    verify::RouterIndex router = 0;
    ProcessState state = ProcessState::kRunning;
    UnixTime state_changed;
    std::optional<std::uint64_t> boot_id;
    std::optional<std::uint64_t> previous_boot_id;
    std::optional<std::uint64_t> resumed_number;  // The previous boot's `last_number`, if it may be alive.
    std::uint64_t last_number = 0;
    UnixTime complete_through;
    UnixTime silent_since = verify::kEndOfTime;  // Its first turn since its last answer.
    UnixTime last_entry_time;  // Keeps the source's entries in their order if its clock steps back.
    std::size_t query_count = 0;
    bool is_baseline = false;  // It was running before the history began, and has not listed its tunnels yet.
    bool is_abandoned = false;  // It has been silent for so long that the watermark ignores it.
    bool needs_links = false;
    bool needs_tunnels = false;
  };
  using SharedSource = std::shared_ptr<Source>;

  [[nodiscard]] std::size_t compute_max_busy_routers() const;
  void start_due_fetches();
  void fetch_events(const SharedSource& source);
  void handle_page(const SharedSource& source, UnixTime requested, EventPage page);
  void check_restart(const SharedSource& source, UnixTime time);
  void fetch_snapshots(const SharedSource& source, UnixTime requested);
  void start_query(Source& source);
  void finish_query(Source& source);
  void add_item(Source& source, UnixTime time, verify::HistoryItem item);
  void add_gap(Source& source);

  Testbed& testbed_;
  const verify::NetworkGraph& graph_;
  ReplayWorker& replay_;
  verify::ViolationLog& log_;
  TestbedProperties properties_;
  std::vector<SharedSource> sources_;           // By router: its latest boot.
  std::vector<SharedSource> killed_sources_;    // Until their last query has ended.
  std::set<verify::RouterIndex> busy_routers_;  // Running, with a query under way.
  std::size_t query_count_ = 0;
  std::vector<UnixTime> last_turns_;  // By router. Turns go round-robin, so the next router's is the oldest.
  verify::RouterIndex next_router_ = 0;
  UnixTime due_before_;
  std::size_t gap_count_ = 0;
  std::uint64_t missed_event_count_ = 0;
};

}  // namespace pomona
