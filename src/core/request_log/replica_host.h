// The replica role: the copies that this router keeps of other routers' logs. A replica only answers its
// owners, so it has no timer.
#pragma once

#include <deque>
#include <set>

#include "core/request_log/copy_storage.h"
#include "core/request_log/state_transfer.h"

namespace pomona {

namespace wire {
class Handover;
}

class ReplicaHost {
 public:
  ReplicaHost(Context& context, const RouterSettings& settings, const StoredState& stored_state);

  void reconfigure(const RouterSettings& settings);
  void handle_connected(const std::string& owner);
  void handle_closed(const std::string& owner);
  // On an error the caller closes the session.
  Decoded<void> handle_frame(const std::string& owner, std::string_view bytes);
  // If `owner` has removed this replica, replaces its copy by a header that names the new replica set.
  void handle_replica_set_notice(const std::string& owner, const wire::ReplicaSetNotice& notice);
  // Adds the logs whose owners may depend on this replica although their configurations no longer name it.
  void fill_notice(wire::ReplicaSetNotice& notice) const;
  // Changes whenever the result of fill_notice() does.
  [[nodiscard]] std::uint64_t get_notice_version() const { return notice_version_; }
  void erase_copy(RequestId request, const std::string& owner);
  void handle_storage_synced(std::uint64_t sequence);
  void handle_storage_failed();

  // In request_log_handover.cc.
  void export_copies(wire::Handover& handover) const;
  void import_copies(const wire::Handover& handover);

 private:
  struct HostedCopy {
    CopyStorage storage;
    LogCopy copy;
    // Whether this process has received the owner's state and the owner has not left that state's
    // replica set since. It is never stored, because no router can tell that its disk is old.
    bool is_caught_up = false;
    std::optional<TimePoint> write_time;  // Of the last state or append that this process has acknowledged.
    std::string reported_refusal;
  };

  struct DeferredResponse {
    std::uint64_t storage_sequence = 0;
    TimePoint request_time;
    bool acknowledges_write = false;
    wire::ReplicaFrame frame;
  };

  struct Connection {
    std::uint64_t request_count = 0;
    std::uint32_t protocol_version = 0;  // 0 until a hello is accepted.
    std::optional<wire::LogRefusal> refusal;
    bool accepts_progress = false;
    bool has_old_neighbors = false;  // The next response lists the present ones.
    bool has_state = false;
    StateReceiver receiver;
    std::optional<StateSender> sender;
    std::size_t fetch_window_bytes = 0;
    // Each waits until the state that it describes is durable.
    std::deque<DeferredResponse> deferred_responses;
  };

  struct Request {
    const std::string& owner;
    HostedCopy& hosted;
    Connection& connection;
  };

  HostedCopy& find_or_add_copy(const std::string& owner);
  [[nodiscard]] const std::string& get_network_id(const HostedCopy& hosted) const;
  [[nodiscard]] bool is_other_network(const HostedCopy& hosted, const std::string& network_id) const;

  Decoded<void> dispatch_request(const Request& request, const wire::OwnerFrame& frame);
  Decoded<void> handle_hello(const Request& request, const wire::LogHello& hello);
  void refuse_hello(const Request& request, wire::LogRefusal::Cause cause, const std::string& message);
  static Decoded<void> handle_promise(const Request& request, std::uint64_t epoch);
  Decoded<void> handle_state(const Request& request, const wire::LogChunk& chunk);
  static Decoded<void> handle_append(const Request& request, const wire::LogAppend& append);
  Decoded<void> handle_fetch(const Request& request, const wire::LogFetch& fetch);

  void defer_response(const Request& request, const wire::OwnerFrame& frame) const;
  void send_durable_responses(const std::string& owner, Connection& connection);
  void report_disk_progress(const std::string& owner, const Connection& connection);
  // Returns the size of the frame.
  std::size_t send_frame(const std::string& owner, const wire::ReplicaFrame& frame);
  void finish_erasures();
  void set_storage_failing(bool is_failing);

  Context& context_;
  std::string name_;
  std::string network_id_;
  std::set<std::string> neighbors_;
  std::map<std::string, HostedCopy> copies_;       // By owner.
  std::map<std::string, Connection> connections_;  // By owner.
  std::map<RequestId, std::uint64_t> erasures_;    // The storage sequence that each waits for.
  std::uint64_t synced_sequence_ = 0;
  std::uint64_t notice_version_ = 0;
  bool is_storage_failing_ = false;
};

}  // namespace pomona
