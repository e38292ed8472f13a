#include "daemon/pomonad/record_service.h"

#include <fmt/core.h>

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>

#include "core/model/evidence_limits.h"
#include "core/tunnels/change_query.h"
#include "daemon/storage/writer_priority.h"
#include "formats/files/files.h"

namespace pomona {
namespace {

using std::chrono::milliseconds;

// At most 5 s before a crash are unknown. The rest of that is for the write.
constexpr Duration kMaxHeartbeatAge = milliseconds(4800);
// A failure postpones a pass by this much, which leaves the cores to the repairs.
constexpr Duration kFailureQuietTime = milliseconds(400);
// A pass that is due within this time shares the wake-up of a slice.
constexpr Duration kPassSlack = milliseconds(200);
// Between passes for queries, and between attempts while the router is not ready or the disk is busy.
constexpr Duration kPassRetryInterval = milliseconds(50);
constexpr Duration kUnreadyRetryInterval = milliseconds(500);
constexpr Duration kWriterTimeout = std::chrono::seconds(4);

std::uint64_t identify_monotonic_clock() {
  const std::string boot_id = read_file("/proc/sys/kernel/random/boot_id").value_or("");
  // Without an identity, no two processes share their clock.
  return to_integer(make_group_id(
             boot_id.empty() ? std::to_string(read_wall_clock().time_since_epoch().count()) : boot_id)) +
         static_cast<std::uint32_t>(read_clock_id());
}

CommandError make_writer_timeout() {
  return {ErrorCode::kStorageFailure,
          fmt::format("the disk has completed no write of the outage file for {} s",
                      kWriterTimeout / std::chrono::seconds(1))};
}

template <typename Result>
std::shared_future<Result> make_ready_future(Result result) {
  std::promise<Result> promise;
  promise.set_value(std::move(result));
  return promise.get_future();
}

// The step may be copied, and a result is large.
template <typename Handler, typename Result>
std::function<void()> bind_result(const Handler& handler, Result result) {
  return [handler, shared = std::make_shared<Result>(std::move(result))] { handler(std::move(*shared)); };
}

}  // namespace

RecordService::RecordService(EventLoop& loop, RouterHost& host, const RouterConfig& config, Log& log)
    : host_(host),
      config_(config),
      log_(log),
      presence_time_(read_monotonic_clock() + kMaxHeartbeatAge - kUnreadyRetryInterval),
      replication_(loop.get_io_context(), host, config, log),
      commits_(loop.get_poller()),
      store_(config.data_directory, identify_monotonic_clock()),
      reader_(loop.get_io_context()) {
  host.get_router().set_clock_id(store_.get_clock_id());
}

// NOLINTNEXTLINE(bugprone-exception-escape): Asio throws only for a service of another execution context.
RecordService::~RecordService() {
  waiting_queries_.clear();
  pass_queries_.clear();
  // The running pass lacks what has happened since its start.
  for (int pass_count = is_pass_running_ ? 2 : 1; pass_count > 0 && !submit_next_batch(/*is_last=*/true);) {
    pass_count -= is_pass_running_ ? 0 : 1;
  }
  if (writer_) {
    writer_->join();
  }
}

TimePoint RecordService::get_requested_pass_time() const {
  const bool is_requested = !waiting_queries_.empty() ||
                            std::max(flush_time_, host_.get_router().get_last_outage_time()) > pass_start_;
  return is_requested ? earliest_time_
                      : std::max(earliest_time_, host_.get_router().get_outage_end_deadline());
}

TimePoint RecordService::get_next_deadline() const {
  return std::min({due_time_, get_requested_pass_time(),
                   commits_.has_values() ? TimePoint() : replication_.get_next_deadline()});
}

bool RecordService::flush_records(TimePoint time) {
  const bool is_comparing =
      replication_.get_replicator().is_comparing() && !host_.get_router().find_read_error();
  flush_time_ = is_comparing ? read_monotonic_clock() : time;
  return flush_time_ <= pass_start_ && !is_pass_running_ && writer_state_.batch_count == 0 &&
         !replication_.is_syncing();
}

void RecordService::handle_takeover() {
  replication_.get_replicator().begin_comparison(/*trusts_file=*/!host_.get_router().find_read_error());
}

void RecordService::run_due_work() {
  const TimePoint now = read_monotonic_clock();
  for (OutageCommit& commit : commits_.take_values()) {
    replication_.get_replicator().handle_commit(std::move(commit));
  }
  replication_.run_due_work(now);
  if (now < earliest_time_ || (now + kPassSlack < due_time_ && now < get_requested_pass_time())) {
    return;
  }
  const auto postpone = [this](TimePoint time) {
    earliest_time_ = time;
    due_time_ = std::max(due_time_, time);
  };
  const auto fail_queries = [this](CommandError error) {
    std::ranges::move(std::exchange(waiting_queries_, {}), std::back_inserter(pass_queries_));
    answer_queries(make_ready_future<PassResult>(tl::unexpected(std::move(error))));
  };
  const TimePoint quiet_end = host_.get_router().get_last_failure_time() + kFailureQuietTime;
  if (earliest_time_ < due_time_ && now > due_time_ + kFailureQuietTime) {
    // The loop was stopped. Only its own record of the lost links, which follows, tells since when.
    postpone(now + kFailureQuietTime);
  } else if (const TimePoint time = std::min(quiet_end, recorded_until_ + kMaxHeartbeatAge); now < time) {
    postpone(time);
  } else if (!is_pass_running_ && writer_state_.batch_count > 0) {
    postpone(now + kPassRetryInterval);
    if (!waiting_queries_.empty() && now >= query_deadline_) {
      fail_queries(make_writer_timeout());
    }
  } else if (std::optional<CommandError> wait_error = find_comparison_error()) {
    postpone(now + kPassRetryInterval);
    submit_presence();
    if (!waiting_queries_.empty() && now >= query_deadline_) {
      fail_queries(std::move(*wait_error));
    }
  } else if (std::optional<CommandError> error = submit_next_batch()) {
    postpone(now + kPassRetryInterval);
    due_time_ = now + kUnreadyRetryInterval;
    recorded_until_ = now - kMaxEvidenceAge;  // So that a failure postpones the first pass too.
    fail_queries(std::move(*error));
  }
}

std::optional<CommandError> RecordService::find_comparison_error() {
  OutageReplicator& replicator = replication_.get_replicator();
  if (!is_pass_running_ && writer_state_.has_failed.exchange(false)) {
    const std::scoped_lock lock(writer_state_.mutex);
    log_.write_entry(LogLevel::kError, "outages_not_recorded", writer_state_.last_error);
    restarts_session_ = true;
    replicator.begin_comparison(/*trusts_file=*/true);
  }
  const std::optional<std::string> cause = !replicator.is_comparing() || host_.get_router().find_read_error()
                                               ? std::nullopt
                                               : replicator.advance_comparison(read_monotonic_clock());
  if (!cause) {
    return std::nullopt;
  }
  return CommandError{ErrorCode::kNotReady, fmt::format("{} is catching up on its outage records: {}",
                                                        config_.settings.name, *cause)};
}

std::optional<CommandError> RecordService::submit_next_batch(bool is_last) {
  const auto take_batch = [&](Router& router) -> tl::expected<OutageBatch, CommandError> {
    // The router may have become ready in this very slice.
    if (std::optional<CommandError> error = find_comparison_error()) {
      return tl::unexpected(std::move(*error));
    }
    return router.take_outage_batch(restarts_session_);
  };
  // A router that has handed its state over must run no further slice.
  auto batch = is_last ? take_batch(host_.get_router()) : host_.run_query(take_batch);
  if (!batch) {
    is_pass_running_ = false;
    submit_presence();
    return batch.error();
  }
  restarts_session_ = false;
  if (const std::optional<ComparedFile> file = replication_.get_replicator().take_compared_file()) {
    submit_write([this, file] { store_.expect_file(*file); });
  }
  if (!std::exchange(is_pass_running_, !batch->recorded_until)) {
    pass_queries_ = std::exchange(waiting_queries_, {});
    pass_start_ = batch->now.monotonic;
  }
  due_time_ = earliest_time_ = batch->now.monotonic;
  if (batch->recorded_until) {
    recorded_until_ = *batch->recorded_until;
    due_time_ = recorded_until_ + kMaxHeartbeatAge - kFailureQuietTime;
    earliest_time_ += kPassRetryInterval;
  }
  const OutageLimits limits{std::chrono::days(config_.limits.max_outage_age_days),
                            config_.limits.max_outage_bytes};
  const auto result = std::make_shared<std::promise<PassResult>>();
  if (!is_pass_running_) {
    answer_queries(result->get_future());
  }
  ChangeSegments changes =
      batch->session ? host_.get_router().get_change_segments().value_or(ChangeSegments()) : ChangeSegments();
  OutageSource source{.data_directory = config_.data_directory,
                      .head_end = config_.settings.name,
                      .now = batch->now.wall,
                      .max_age = limits.max_age,
                      .is_corruption_suspected = &writer_state_.is_corruption_suspected};
  submit_write([this, result, limits, source = std::move(source), batch = std::move(*batch),
                changes = std::move(changes)]() mutable {
    if (batch.session) {
      add_saved_changes(batch, changes);
    }
    result->set_value(write_batch(batch, limits, std::move(source)));
  });
  return std::nullopt;
}

// A router that is not ready signals its tunnels, so the next start must not take this run for an outage.
void RecordService::submit_presence() {
  const Instant now{read_monotonic_clock(), read_wall_clock()};
  if (now.monotonic >= presence_time_) {
    presence_time_ = now.monotonic + kMaxHeartbeatAge - kUnreadyRetryInterval;
    submit_write([this, now] { store_.write_presence(now); });
  }
}

void RecordService::submit_write(std::function<void()> write) {
  if (!writer_) {
    writer_ = std::make_unique<boost::asio::thread_pool>(1);
    boost::asio::post(*writer_, raise_writer_priority);
  }
  ++writer_state_.batch_count;
  boost::asio::post(*writer_, [this, write = std::move(write)] {
    write();
    --writer_state_.batch_count;
  });
}

OutageSource RecordService::write_batch(const OutageBatch& batch, const OutageLimits& limits,
                                        OutageSource source) {
  if (writer_state_.is_corruption_suspected.exchange(false)) {
    store_.schedule_integrity_check();
  }
  const auto written = store_.write_batch(batch, limits);
  if (std::optional<OutageCommit> commit = store_.take_commit()) {
    commits_.post_value(std::move(*commit));
  }
  writer_state_.outage_count = store_.get_totals().outage_count;
  writer_state_.outage_us = store_.get_totals().outage_time.count();
  if (!written) {
    const std::scoped_lock lock(writer_state_.mutex);
    writer_state_.last_error = written.error().message;
    ++writer_state_.failure_count;
    writer_state_.has_failed = true;
    source.write_failure = written.error();
  }
  return source;
}

void RecordService::fill_status(StatusView& status) const {
  for (ReplicaView& replica : status.replicas) {
    replica.lacks_outages = replication_.get_replicator().lacks_copy(replica.name);
  }
  status.counters.insert({{"outages", writer_state_.outage_count},
                          {"outage_us", writer_state_.outage_us},
                          {"outage_write_failures", writer_state_.failure_count},
                          {"outage_copy_failures", replication_.get_replicator().get_failure_count()}});
}

template <typename Result>
void RecordService::submit_query(tl::expected<Result, CommandError> (*read_result)(const OutageSource&,
                                                                                   const RecordQuery&),
                                 RecordQuery query, RecordClient client, Handler<Result> handle_result) {
  if (waiting_queries_.empty()) {
    query_deadline_ = read_monotonic_clock() + kWriterTimeout;
  }
  waiting_queries_.push_back(
      {std::move(client),
       [read_result, query = std::move(query), handler = std::move(handle_result)](const PassResult& pass) {
         return bind_result(
             handler, pass.and_then([&](const OutageSource& source) { return read_result(source, query); }));
       }});
}

void RecordService::answer_queries(const std::shared_future<PassResult>& result) {
  const auto deadline = std::chrono::steady_clock::now() + kWriterTimeout;
  for (const Query& query : std::exchange(pass_queries_, {})) {
    const auto make_job = [=, read_result = query.read_result](const std::atomic<bool>& is_canceled) {
      return [=, &is_canceled] {
        PassResult pass = result.wait_until(deadline) == std::future_status::ready
                              ? result.get()
                              : tl::unexpected(make_writer_timeout());
        if (pass) {
          pass->is_canceled = &is_canceled;
        }
        return read_result(pass);
      };
    };
    reader_.submit_query({query.client, make_job, [read_result = query.read_result](CommandError error) {
                            read_result(tl::unexpected(std::move(error)))();
                          }});
  }
}

void RecordService::query_outages(RecordQuery query, RecordClient client, Handler<OutagePage> handle_result) {
  submit_query(read_outages, std::move(query), std::move(client), std::move(handle_result));
}

void RecordService::query_availability(RecordQuery query, RecordClient client,
                                       Handler<AvailabilityReport> handle_result) {
  submit_query(read_availability, std::move(query), std::move(client), std::move(handle_result));
}

void RecordService::query_changes(RecordQuery query, RecordClient client,
                                  Handler<ChangeSelection> handle_result) {
  // A query copies all segments, so it does that only at its turn.
  const auto make_job = [this, query = std::move(query),
                         handle_result](const std::atomic<bool>& /*is_canceled*/) {
    const auto saved = std::make_shared<tl::expected<ChangeSegments, CommandError>>(
        host_.run_query(std::mem_fn(&Router::get_change_segments)));
    return [router = config_.settings.name, saved, query, handle_result] {
      return bind_result(handle_result, std::move(*saved).map([&](ChangeSegments segments) {
        return select_changes(router, std::move(segments), query);
      }));
    };
  };
  reader_.submit_query({std::move(client), make_job, [handle_result](CommandError error) {
                          handle_result(tl::unexpected(std::move(error)));
                        }});
}

std::vector<DrainView> RecordService::describe_drains(const std::vector<Drain>& drains) {
  std::vector<DrainView> views;
  std::ranges::transform(drains, std::back_inserter(views),
                         std::bind_front(&Router::describe_drain, &host_.get_router()));
  return views;
}

}  // namespace pomona
