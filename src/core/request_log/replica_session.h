// The owner's end of the session with one replica. Everything that it knows belongs to the current
// connection, so a reconnect voids the replica's reads, promises and acknowledgments: the replica may have
// restarted on another disk.
#pragma once

#include "core/request_log/log_codec.h"

namespace pomona {

// The response timeout doubles after each expiry, so that a slow disk or a large state still completes.
inline constexpr Duration kInitialResponseTimeout = std::chrono::seconds(3);
inline constexpr Duration kMaxResponseTimeout = std::chrono::seconds(48);

// A session is closed when its unacknowledged appends exceed this size.
inline constexpr std::size_t kMaxAppendBacklogBytes = std::size_t{32} << 20U;

struct ReplicaStatus {
  std::uint64_t promised_epoch = 0;
  LogPosition position;
  bool is_caught_up = false;
  bool is_storage_failing = false;
};

class ReplicaSession {
 public:
  ReplicaSession(Context& context, SessionId id) : context_(&context), id_(std::move(id)) {}

  void handle_connected() { connection_ = Connection(); }
  void handle_closed() { connection_.reset(); }
  // On an error the caller closes the session.
  Decoded<void> handle_frame(std::string_view bytes);
  // Closes the session if a response is overdue or the backlog is too large, and returns whether it did.
  bool close_if_unresponsive();
  void close_session();

  // These require is_connected().
  void send_hello(const std::vector<std::string>& replicas);
  void send_promise_once(std::uint64_t epoch);
  void send_fetch();
  void send_state(std::uint64_t epoch, std::vector<wire::LogChunk> chunks);
  void send_append(const std::string& encoded_frame);

  [[nodiscard]] const std::string& get_name() const { return id_.replica; }
  [[nodiscard]] bool is_connected() const { return connection_.has_value(); }
  // Returns the latest status, or nullptr until the latest hello is answered.
  [[nodiscard]] const ReplicaStatus* find_status() const;
  [[nodiscard]] bool has_sent_state(std::uint64_t epoch) const;
  // Returns the index up to which the replica has synced the state and the appends sent under `epoch`.
  [[nodiscard]] std::optional<std::uint64_t> find_synced_index(std::uint64_t epoch) const;
  [[nodiscard]] bool is_fetching() const { return connection_ && connection_->fetch_number != 0; }
  std::optional<LogCopy> take_fetched_copy();
  // kNever while no request is outstanding, so an idle session costs no wake-up.
  [[nodiscard]] TimePoint get_response_deadline() const;

 private:
  struct OutstandingRequest {
    TimePoint send_time;
    std::size_t append_bytes = 0;
  };

  struct Connection {
    std::deque<OutstandingRequest> outstanding_requests;
    std::uint64_t completed_count = 0;
    std::size_t backlog_bytes = 0;
    std::uint64_t hello_number = 0;
    std::optional<ReplicaStatus> status;
    std::uint64_t sent_promise_epoch = 0;
    std::uint64_t sent_state_epoch = 0;
    std::uint64_t last_state_chunk_number = 0;
    std::uint64_t fetch_number = 0;  // 0 unless chunks are expected.
    StateAssembler assembler;
    std::optional<LogCopy> fetched_copy;
  };

  // Returns the request's number.
  std::uint64_t send_request(std::string encoded_frame, std::size_t append_bytes = 0);
  Decoded<void> handle_status(std::uint64_t request_number, const wire::ReplicaStatus& message);
  Decoded<void> handle_fetched_chunk(const wire::LogChunk& chunk);

  Context* context_;
  SessionId id_;
  Duration response_timeout_ = kInitialResponseTimeout;
  std::optional<Connection> connection_;
};

}  // namespace pomona
