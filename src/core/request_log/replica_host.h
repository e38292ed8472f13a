// The replica role: the copies that this router keeps of other routers' logs. A replica only answers its
// owners, so it has no timer.
#pragma once

#include "core/request_log/log_codec.h"

namespace pomona {

class ReplicaHost {
 public:
  ReplicaHost(Context& context, std::string name, const StoredState& stored_state);

  void handle_connected(const std::string& owner);
  void handle_closed(const std::string& owner);
  // On an error the caller closes the session.
  Decoded<void> handle_frame(const std::string& owner, std::string_view bytes);
  void handle_storage_synced(std::uint64_t sequence);
  void handle_storage_failed();

 private:
  struct HostedCopy {
    CopyStorage storage;
    LogCopy copy;
    // Whether this process has received the owner's state under the owner's current replica set. It is never
    // stored, because no router can tell that its disk is old.
    bool is_caught_up = false;
  };

  struct DeferredStatus {
    std::uint64_t storage_sequence = 0;
    wire::ReplicaFrame frame;
  };

  struct Connection {
    std::uint64_t request_count = 0;
    bool has_hello = false;
    bool has_state = false;
    StateAssembler assembler;
    std::deque<DeferredStatus> deferred_statuses;  // Each waits until the state that it describes is durable.
  };

  struct Request {
    const std::string& owner;
    HostedCopy& hosted;
    Connection& connection;
  };

  Decoded<void> dispatch_request(const Request& request, const wire::OwnerFrame& frame);
  static Decoded<void> handle_hello(const Request& request, const wire::LogHello& hello);
  static Decoded<void> handle_promise(const Request& request, std::uint64_t epoch);
  static Decoded<void> handle_state(const Request& request, const wire::LogChunk& chunk);
  static Decoded<void> handle_append(const Request& request, const wire::LogChunk& chunk);
  void handle_fetch(const Request& request);

  void defer_status(const Request& request) const;
  void send_durable_status(const std::string& owner, Connection& connection);
  void send_frame(const std::string& owner, const wire::ReplicaFrame& frame);
  void set_storage_failing(bool is_failing);

  Context& context_;
  std::string name_;
  std::map<std::string, HostedCopy> copies_;       // By owner.
  std::map<std::string, Connection> connections_;  // By owner.
  std::uint64_t synced_sequence_ = 0;
  bool is_storage_failing_ = false;
};

}  // namespace pomona
