// The components of an owner without LogOwner, so that a test takes each transition and reads each state.
#pragma once

#include <gmock/gmock.h>

#include "core/request_log/catch_up.h"
#include "core/request_log/replica_host.h"
#include "log_cluster.h"

namespace pomona {

class OwnerComponentTest : public testing::Test {
 protected:
  // Returns the disk of replica "a" in a log that began at `start_time`, with `entry_count` entries of one
  // chunk each.
  static StoredState make_replica_disk(std::chrono::hours start_time, int entry_count) {
    LogCluster cluster;
    cluster.get_node(kOwner).wall_time = UnixTime(start_time);
    cluster.restart_node_on_disk(kOwner, {});
    cluster.run_until_idle();
    for (int index = 0; index < entry_count; ++index) {
      cluster.append_entry(std::to_string(index), std::string(std::size_t{16} << 10U, 'x'));
    }
    cluster.run_until_idle();
    return cluster.get_node("a").disk;
  }

  ReplicaSession& get_session(const std::string& name) { return *membership.find_session(name); }

  // Starts the replica on `disk`, and exchanges the hello.
  void connect_replica(const std::string& name, const StoredState& disk = {}) {
    take_requests(name);
    replicas.erase(name);
    Replica& replica = replicas[name];
    replica.host.emplace(replica.context, RouterSettings{.name = name}, disk).handle_connected(kOwner);
    wire::LogHello hello;
    hello.set_max_protocol_version(kMaxLogProtocolVersion);
    get_session(name).handle_connected();
    get_session(name).send_hello(hello);
    exchange_frames(name);
  }

  // Completes one round trip with the replica.
  void exchange_frames(const std::string& name) {
    Replica& replica = replicas.at(name);
    for (const std::string& request : take_requests(name)) {
      ASSERT_TRUE(replica.host->handle_frame(kOwner, request));
    }
    replica.host->handle_storage_synced(replica.context.last_storage_sequence);
    for (const SessionFrame& response : std::exchange(replica.context.output.session_frames, {})) {
      ASSERT_TRUE(get_session(name).handle_frame(response.bytes, own_copy.get_content()));
    }
  }

  std::vector<std::string> take_requests(const std::string& name) {
    std::vector<std::string> requests;
    for (SessionFrame& frame : std::exchange(context.output.session_frames, {})) {
      if (frame.session.replica == name) {
        requests.push_back(std::move(frame.bytes));
      } else {
        context.output.session_frames.push_back(std::move(frame));
      }
    }
    return requests;
  }

  struct Replica {
    Context context;
    std::optional<ReplicaHost> host;
  };

  Context context;
  RouterSettings settings{.name = kOwner, .replicas = {"c", "a", "b"}};
  OwnCopy own_copy{context, settings, {}};
  ReplicaMembership membership{context, kOwner, settings.replicas};
  std::map<std::string, Replica> replicas;
};

}  // namespace pomona
