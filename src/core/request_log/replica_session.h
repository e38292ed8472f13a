// The owner's end of the session with one replica. Everything that it knows belongs to the current
// connection, so a reconnect voids the replica's reads, promises and acknowledgments: the replica may have
// restarted on another disk.
#pragma once

#include <deque>

#include "core/model/context.h"
#include "core/request_log/state_transfer.h"

namespace pomona {

// The longest time without a response frame while a request is outstanding. It doubles after each expiry, so
// that a slow disk or link still completes.
inline constexpr Duration kInitialResponseTimeout = std::chrono::seconds(3);
inline constexpr Duration kMaxResponseTimeout = std::chrono::seconds(48);

// An idle session sends a probe this often, because TCP does not detect a process that hangs. With the
// response timeout, it bounds the time for which the status shows such a replica as caught up.
inline constexpr Duration kProbeInterval = std::chrono::seconds(10);
// A session that its replica has refused repeats its hello this often.
inline constexpr Duration kHelloInterval = std::chrono::seconds(5);

// A session is closed when its unacknowledged requests exceed this size.
inline constexpr std::size_t kMaxAppendBacklogBytes = std::size_t{32} << 20U;

inline constexpr const char* kTimeoutCounter = "log_unresponsive_replicas";
inline constexpr const char* kRepairCounter = "log_repaired_copies";

struct ReplicaStatus {
  LogHeader header;           // Appends advance only its index.
  bool is_caught_up = false;  // Under `header.replicas`.
  bool is_storage_failing = false;
  bool has_only_links_to_owner = false;
  // The replica acknowledged its last state or append at this time or later. TimePoint::min() if it is
  // unknown.
  TimePoint earliest_write_time = TimePoint::min();
};

class ReplicaSession {
 public:
  // The session counts its timeouts and repairs in `counters`.
  ReplicaSession(Context& context, Counters& counters, SessionId id)
      : context_(&context), counters_(&counters), id_(std::move(id)) {}

  void handle_connected() { connection_ = Connection(); }
  void handle_closed() { connection_.reset(); }
  // `own_copy` is the one that begin_fetch() has summarized. On an error the caller closes the session.
  Decoded<void> handle_frame(std::string_view bytes, const LogCopy& own_copy);
  // Closes the session if a response is overdue or the backlog is too large, and probes an idle one.
  void run_timers();
  void close_session();

  // These require is_connected().
  void send_hello(const wire::LogHello& hello);
  // If the replica may be caught up under another set than `replicas`, sends a hello that ends this.
  void revoke_other_replica_set(const std::vector<std::string>& replicas);
  void send_probe();
  void send_promise_once(std::uint64_t epoch);
  void begin_fetch(const LogCopy& own_copy);
  // Begins or continues the transfer of a state under `header.position.epoch`, as far as the window allows.
  void send_state(const LogHeader& header, const LogView& entries);

  // Sends `frames`, which encode `updates`, or leaves the updates to a transfer under `epoch` that has not
  // ended.
  void send_appends(std::uint64_t epoch, std::span<const LogUpdate> updates,
                    std::span<const std::string> frames);
  void cancel_transfers();
  void reset_fetched_chunk_count() { fetched_chunk_count_ = 0; }
  std::optional<ReceivedState> take_fetched_state();
  // Returns whether the replica has listed other neighbors since the last call.
  bool take_neighbor_change() { return std::exchange(has_new_neighbors_, false); }

  [[nodiscard]] const std::string& get_name() const { return id_.replica; }
  // As last listed by the replica, or empty.
  [[nodiscard]] const ReplicaNames& get_neighbors() const { return neighbors_; }
  [[nodiscard]] bool is_connected() const { return connection_.has_value(); }
  // Returns the latest status, or nullptr until the latest hello is accepted.
  [[nodiscard]] const ReplicaStatus* find_status() const;
  [[nodiscard]] bool has_answered() const { return find_status() != nullptr; }
  [[nodiscard]] bool is_refused() const { return connection_ && !connection_->refusal.empty(); }
  // Returns why the replica cannot acknowledge a write, or an empty string.
  [[nodiscard]] std::string describe_failure() const;
  [[nodiscard]] bool has_unanswered_probe() const {
    return connection_ && connection_->completed_count < connection_->probe_number;
  }
  [[nodiscard]] bool has_sent_promise(std::uint64_t epoch) const {
    return connection_ && connection_->sent_promise_epoch == epoch;
  }
  [[nodiscard]] bool has_sent_state(std::uint64_t epoch) const;
  // Returns the index up to which the replica has synced the state and the appends sent under `epoch`.
  [[nodiscard]] std::optional<std::uint64_t> find_synced_index(std::uint64_t epoch) const;
  [[nodiscard]] bool is_fetching() const { return connection_ && connection_->fetch_number != 0; }
  // Returns how many chunks have arrived since reset_fetched_chunk_count(), or 0 unless is_fetching().
  [[nodiscard]] std::size_t get_fetched_chunk_count() const {
    return is_fetching() ? fetched_chunk_count_ : 0;
  }
  // Returns the age of the oldest outstanding request, or 0.
  [[nodiscard]] Duration get_lag() const;
  [[nodiscard]] TimePoint get_next_deadline() const;

 private:
  struct OutstandingRequest {
    TimePoint send_time;
    std::size_t byte_count = 0;
  };

  struct OutgoingTransfer {
    std::uint64_t epoch = 0;
    std::uint64_t summarize_number = 0;  // The request that `summary` answers.
    std::optional<wire::LogSummary> summary;
    std::optional<StateSender> sender;
  };

  struct Connection {
    std::deque<OutstandingRequest> outstanding_requests;
    std::uint64_t completed_count = 0;
    std::size_t backlog_bytes = 0;
    TimePoint last_response_time;
    wire::LogHello hello;
    std::uint64_t hello_number = 0;
    std::uint64_t probe_number = 0;
    std::uint32_t protocol_version = 0;
    std::string refusal;
    std::optional<ReplicaStatus> status;
    std::uint64_t sent_promise_epoch = 0;
    std::optional<OutgoingTransfer> transfer;
    std::uint64_t sent_state_epoch = 0;
    std::uint64_t last_state_chunk_number = 0;
    std::uint64_t fetch_number = 0;  // 0 unless chunks are expected.
    StateReceiver receiver;
    std::optional<ReceivedState> fetched_state;
  };

  // Returns the request's number.
  std::uint64_t send_request(std::string encoded_frame);
  void begin_transfer(const LogHeader& header);
  Decoded<void> handle_completion(const wire::ReplicaFrame& frame);
  Decoded<void> handle_status(const wire::ReplicaStatus& message, TimePoint send_time);
  void handle_refusal(const wire::LogRefusal& message);
  Decoded<void> handle_summary(std::uint64_t request_number, const wire::LogSummary& summary);
  Decoded<void> handle_fetched_chunk(const wire::LogChunk& chunk, const LogCopy& own_copy);
  void report_changes();

  Context* context_;
  Counters* counters_;
  SessionId id_;
  Duration response_timeout_ = kInitialResponseTimeout;
  std::optional<Connection> connection_;
  std::size_t fetched_chunk_count_ = 0;
  // They outlast a hello and a connection, or the choice of witnesses would depend on who answers first.
  ReplicaNames neighbors_;
  bool has_new_neighbors_ = false;
  // For the alarms only.
  LogPosition acknowledged_position_;
  std::string reported_failure_;
};

}  // namespace pomona
