// Moves a head-end's outages from the router to their file, and answers the queries of records.
//
// A pass hands over what the router has recorded, and ends with a heartbeat. One follows each failure of a
// tunnel, but none starts during its repair, even for a query. Otherwise passes are as rare as the bound on
// the start of a crash's outage permits.
#pragma once

#include <future>

#include "daemon/outages/outage_reader.h"
#include "daemon/outages/outage_store.h"
#include "daemon/pomonad/event_loop.h"
#include "daemon/pomonad/log.h"
#include "daemon/pomonad/outage_replication.h"
#include "daemon/pomonad/record_query_queue.h"
#include "daemon/pomonad/router_host.h"
#include "formats/config/router_config.h"

namespace pomona {

class RecordService final : public RecordBackend {
 public:
  // `config` may change between calls.
  RecordService(EventLoop& loop, RouterHost& host, const RouterConfig& config, Log& log);
  // Makes a last pass, and waits for it.
  ~RecordService() override;
  RecordService(const RecordService&) = delete;
  RecordService& operator=(const RecordService&) = delete;

  // Call it after each slice.
  void run_due_work();
  [[nodiscard]] TimePoint get_next_deadline() const;
  void fill_status(StatusView& status) const;
  // Returns whether the file has all that happened before `time`, and no write is running. Otherwise it
  // starts a pass as soon as it may.
  bool flush_records(TimePoint time);
  // The previous process has compared the file with its copies, if it was ready.
  void handle_takeover();
  void erase_outage_copy(const std::string& owner) { replication_.erase_copy(owner); }

  void query_outages(RecordQuery query, RecordClient client, Handler<OutagePage> handle_result) override;
  void query_availability(RecordQuery query, RecordClient client,
                          Handler<AvailabilityReport> handle_result) override;
  void query_changes(RecordQuery query, RecordClient client, Handler<ChangeSelection> handle_result) override;
  std::vector<DrainView> describe_drains(const std::vector<Drain>& drains) override;

 private:
  using PassResult = tl::expected<OutageSource, CommandError>;

  // A query of the outage file, which waits for a pass.
  struct Query {
    RecordClient client;
    // Runs off the event loop, and returns the step that follows on it.
    std::function<std::function<void()>(const PassResult&)> read_result;
  };

  // What the writer's thread tells the event loop.
  struct WriterState {
    std::atomic<int> batch_count = 0;  // Submitted and not yet written.
    std::atomic<bool> has_failed = false;
    std::atomic<bool> is_corruption_suspected = false;  // By a query.
    std::atomic<std::uint64_t> failure_count = 0;
    std::atomic<std::uint64_t> outage_count = 0;
    std::atomic<std::int64_t> outage_us = 0;
    std::mutex mutex;
    std::string last_error;
  };

  [[nodiscard]] TimePoint get_requested_pass_time() const;
  template <typename Result>
  void submit_query(tl::expected<Result, CommandError> (*read_result)(const OutageSource&,
                                                                      const RecordQuery&),
                    RecordQuery query, RecordClient client, Handler<Result> handle_result);
  void answer_queries(const std::shared_future<PassResult>& result);
  // Returns why no session can start yet, if the next pass needs one and the router is ready.
  std::optional<CommandError> find_comparison_error();
  // Returns why the router has no batch, if so.
  std::optional<CommandError> submit_next_batch(bool is_last = false);
  void submit_presence();
  void submit_write(std::function<void()> write);
  OutageSource write_batch(const OutageBatch& batch, const OutageLimits& limits, OutageSource source);

  RouterHost& host_;
  const RouterConfig& config_;
  Log& log_;
  TimePoint recorded_until_;  // By the last pass.
  TimePoint due_time_;        // Of the next batch.
  TimePoint earliest_time_;   // Of the next batch, for a query.
  TimePoint pass_start_;      // Of the last pass, or of the running one.
  TimePoint flush_time_;      // A pass must start after it.
  // A router that cannot make a pass by then stores that it is running.
  TimePoint presence_time_;
  bool is_pass_running_ = false;
  std::vector<Query> waiting_queries_;
  std::vector<Query> pass_queries_;  // They arrived before the running pass started.
  TimePoint query_deadline_ = kNever;
  bool restarts_session_ = false;  // At the next batch.
  OutageReplication replication_;
  Mailbox<OutageCommit> commits_;
  WriterState writer_state_;
  OutageStore store_;  // Only the writer's thread uses it.
  std::unique_ptr<boost::asio::thread_pool> writer_;
  RecordQueryQueue reader_;
};

}  // namespace pomona
