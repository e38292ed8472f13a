// The owner role: brings a later copy of the outage file back before a session starts, and then sends each
// transaction to the replicas. Nothing but the start of a session waits for it. See
// docs/protocol/outage-copies.md.
#pragma once

#include <deque>
#include <map>
#include <tl/expected.hpp>
#include <variant>

#include "daemon/outages/outage_transfer.h"

namespace pomona {

class OutageReplicator {
 public:
  using Reporter = std::function<void(std::string_view event, const std::string& message)>;

  // An earlier process may still get a response, so `first_request_number` is random.
  OutageReplicator(std::filesystem::path path, OutageChannel channel, Reporter report,
                   std::uint64_t generation, std::uint64_t first_request_number)
      : path_(std::move(path)),
        channel_(std::move(channel)),
        report_(std::move(report)),
        generation_(generation),
        last_request_number_(first_request_number) {}

  void set_replicas(const std::vector<std::string>& names);
  // `name` has accepted the session. A replica of 0.3.0 hosts no outages.
  void handle_session_opened(const std::string& name, bool hosts_outages);
  void handle_session_closed(const std::string& name);
  void handle_frame(const std::string& name, std::string_view bytes, TimePoint now);

  // Stops sending, since the file may be lost. Unless it is, a comparison with `trusts_file` waits for
  // nobody.
  void begin_comparison(bool trusts_file);
  // Returns what a new session must wait for, or nullopt. Call it only while the router is ready.
  [[nodiscard]] std::optional<std::string> advance_comparison(TimePoint now);
  // Returns the result of each comparison once, for the next batch.
  [[nodiscard]] std::optional<ComparedFile> take_compared_file() { return std::exchange(compared_file_, {}); }
  [[nodiscard]] bool is_comparing() const {
    return !std::holds_alternative<Sending>(state_) || compared_file_;
  }
  void handle_commit(OutageCommit commit);

  void run_due_work(TimePoint now);
  [[nodiscard]] TimePoint get_next_deadline() const { return deadline_; }
  // Whether `name` has no copy of a file whose transfer takes more than a moment, or fails repeatedly.
  [[nodiscard]] bool lacks_copy(const std::string& name) const;
  [[nodiscard]] std::uint64_t get_failure_count() const { return failure_count_; }

 private:
  static constexpr std::size_t kMinChunkBytes = std::size_t{8} << 10U;

  struct Replica {
    enum class Session : std::uint8_t { kClosed, kWithoutOutages, kOpen };

    Session session = Session::kClosed;
    std::optional<OutagePosition> position;  // Unknown until it answers, and after an error.
    std::uint64_t request_number = 0;        // Of the outstanding request, or 0.
    TimePoint request_time;
    TimePoint next_request_time;
    TimePoint patch_budget_time = TimePoint::min();  // The patches so far have used the budget up to then.
    Duration retry_interval{};
    // Adapts to the round trip, so that a chunk delays no saved request for long.
    std::size_t chunk_bytes = 8 * kMinChunkBytes;
    std::shared_ptr<const OutageFileSnapshot> snapshot;  // Of the running transfer.
    std::int64_t offset = 0;                             // Of its next chunk.
    std::string error;                                   // Of the last request.
  };

  struct Comparing {
    std::optional<TimePoint> start;  // Since then, the router is ready.
    TimePoint retry_time;
  };
  struct Fetching {
    std::string source;
    OutagePosition position;
    std::int64_t offset = 0;
    bool is_writing = false;
  };
  struct Sending {};

  // Returns the replicas that a comparison has to wait for.
  [[nodiscard]] std::vector<std::string> list_awaited_replicas(bool is_late) const;
  void write_fetched_chunk(const wire::OutageChunk& chunk, TimePoint now);
  void send_next_request(const std::string& name, Replica& replica, TimePoint now);
  void send_patch(const std::string& name, Replica& replica, TimePoint now);
  void send_snapshot_chunk(const std::string& name, Replica& replica, TimePoint now);
  void start_snapshot(TimePoint now);
  void send_request(const std::string& name, Replica& replica, wire::OutageRequest request, TimePoint now);
  void fail_replica(const std::string& name, Replica& replica, const std::string& error, TimePoint now);
  void report_failure(std::string& last_message, const std::string& message);
  [[nodiscard]] bool is_source(const std::string& name) const;
  [[nodiscard]] bool is_current(OutagePosition position) const;
  [[nodiscard]] bool can_patch(OutagePosition position) const;
  void clear_backlog();

  std::filesystem::path path_;
  OutageChannel channel_;
  Reporter report_;
  std::uint64_t generation_;
  std::uint64_t last_request_number_;
  std::variant<Comparing, Fetching, Sending> state_;
  std::map<std::string, Replica> replicas_;
  // By each replica that has had a session with this process: its last known position, also after that
  // session.
  std::map<std::string, std::optional<OutagePosition>> known_positions_;
  bool trusts_file_ = false;
  std::optional<ComparedFile> compared_file_;
  bool has_job_ = false;                         // There is at most one, so their queue is bounded.
  std::optional<OutagePosition> file_position_;  // At the start of the comparison.
  std::optional<OutagePosition> last_position_;  // Of the last commit since.
  std::deque<OutageCommit> backlog_;             // Consecutive commits up to that one.
  std::size_t backlog_bytes_ = 0;
  std::int64_t file_bytes_ = 0;
  TimePoint next_snapshot_time_;
  TimePoint deadline_;
  std::string file_error_;
  std::uint64_t failure_count_ = 0;
};

}  // namespace pomona
