// Drives one Router: it collects the inputs, runs slices, and performs their output.
//
// No slice stays open between calls. Each one reads the ready links first and the clock second, so the router
// checks its leases against a fresh time before every input and every query, even after SIGSTOP.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "core/router/router.h"
#include "daemon/storage/storage_thread.h"
#include "daemon/transport/clock.h"
#include "daemon/transport/liveness_thread.h"
#include "daemon/transport/mailbox.h"
#include "daemon/transport/transport.h"

namespace pomona {

class RouterHost {
 public:
  using ReplyHandler = std::function<void(Reply)>;
  using EventHandler = std::function<void(const std::vector<Event>&, UnixTime)>;

  // Shares the replica sessions with the router.
  class SessionObserver {
   public:
    virtual ~SessionObserver() = default;
    // Returns true for a frame that is not the router's.
    virtual bool handle_session_event(const SessionId& session, StreamEvent::Kind kind,
                                      std::string_view data) = 0;
    virtual void handle_replica_names(const std::vector<std::string>& names) = 0;
  };

  RouterHost(Poller& poller, Transport& transport, const RouterSettings& settings, Store store,
             const StoredState& stored_state, EventHandler publish_events);

  // The next slice takes the command. `handle_reply` may submit commands, and must not run a slice.
  void submit_command(Command command, ReplyHandler handle_reply, std::function<bool()> is_abandoned = {});

  // Runs a slice if the router has an input or a due timer. The poller's handlers must have run just before.
  // While repairs have precedence, it runs slices until none is due.
  void run_ready_work();

  void set_session_observer(SessionObserver* observer) { session_observer_ = observer; }
  // Call it between slices. It does nothing without a connection.
  void send_session_frame(const SessionId& session, std::string_view frame);

  // For the calls that Router permits between slices.
  [[nodiscard]] Router& get_router() { return router_; }

  // Returns the result of `query(router)`, from a slice of its own.
  template <typename Query>
  auto run_query(const Query& query) {
    poller_.run_ready_handlers();
    transport_.run_timers(read_monotonic_clock());
    begin_slice();
    auto result = query(router_);
    finish_slice();
    return result;
  }

  // When run_ready_work is due, unless a link becomes ready earlier. It is in the past if work
  // remains.
  [[nodiscard]] TimePoint get_next_deadline() const;
  // Until this time, inputs wait for each other.
  [[nodiscard]] TimePoint get_batching_end() const { return has_inputs() ? TimePoint() : batching_end_; }

  [[nodiscard]] bool is_shedding_load() const { return is_shedding_load_; }
  [[nodiscard]] std::uint64_t get_boot_id() const { return router_.get_boot_id(); }
  // Those of the transport and of the liveness thread.
  [[nodiscard]] TransportCounters get_transport_counters() const;
  [[nodiscard]] std::uint64_t get_slice_count() const { return slice_count_; }

 private:
  struct PendingReply {
    ReplyHandler handle_reply;
    std::function<bool()> is_abandoned;  // Empty for a command without a client.
  };

  // The synced sequence, or the message of a failure.
  using StorageResult = tl::expected<std::uint64_t, std::string>;

  [[nodiscard]] bool has_inputs() const;
  StorageCallbacks make_storage_callbacks();
  // Returns whether a slice was due.
  bool run_due_slice();
  void begin_slice();
  void deliver_link_event(LinkId link, const StreamEvent& event);
  void deliver_session_event(const SessionId& session, const StreamEvent& event);
  void finish_slice();
  void send_frames(const Output& output);

  Poller& poller_;
  Transport& transport_;
  EventHandler publish_events_;
  SessionObserver* session_observer_ = nullptr;
  Router router_;
  LivenessThread liveness_;
  TimePoint next_deadline_{};
  TimePoint read_deadline_{};
  TimePoint slice_start_;
  TimePoint batching_end_;
  bool is_shedding_load_ = false;
  bool is_repairing_ = false;
  bool is_late_ = false;
  std::uint64_t slice_count_ = 0;
  std::uint64_t last_request_number_ = 0;
  std::deque<std::pair<RequestId, Command>> commands_;
  absl::flat_hash_map<RequestId, PendingReply> reply_handlers_;
  Mailbox<StorageResult> storage_results_{poller_};
  StorageThread storage_;  // Last, so that its thread ends first.
};

}  // namespace pomona
