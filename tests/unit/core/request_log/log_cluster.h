// One owner and its candidate replicas, with every frame delivery and disk sync under a test's control.
#pragma once

#include <deque>

#include "core/request_log/copy_storage.h"
#include "core/request_log/request_log.h"

namespace pomona {

using Names = std::vector<std::string>;

inline constexpr const char* kOwner = "owner";

struct LogNode {
  std::unique_ptr<Context> context;
  std::unique_ptr<RequestLog> log;  // Null while the process is down.
  StoredState disk;
  std::deque<StorageWrite> unsynced_writes;
  std::vector<AlarmEvent> alarms;
  std::vector<OverwrittenEntries> overwritten_entries;  // Those of the synced writes.
  UnixTime wall_time;
  std::string network_id;
  std::uint64_t generation = 0;
  bool is_paused = false;
  bool is_disk_stalled = false;
  bool is_disk_failing = false;
};

// Each end learns separately that a connection has ended.
struct LogConnection {
  std::deque<std::string> frames_to_replica;
  std::deque<std::string> frames_to_owner;
  bool is_owner_end_open = false;
  bool is_replica_end_open = false;
};

class LogCluster {
 public:
  // Starts kOwner and the routers "a" to "e" on empty disks.
  explicit LogCluster(Names replicas = {"a", "b", "c"});

  static const Names& get_node_names();
  LogNode& get_node(const std::string& name) { return nodes_.at(name); }
  RequestLog& get_owner() { return *get_node(kOwner).log; }
  LogConnection& get_connection(const std::string& replica) { return connections_[replica]; }
  [[nodiscard]] const Names& get_replicas() const { return replicas_; }
  StatusView get_owner_status();
  // Returns the owner's log as the disk of `name` holds it.
  LogCopy load_stored_copy(const std::string& name);
  bool is_running(const std::string& name);
  RouterSettings make_settings(const std::string& name);

  void start_node(const std::string& name);
  // Loses the unsynced writes. Peers are not told.
  void crash_node(const std::string& name);
  void restart_node(const std::string& name);
  void restart_node_on_disk(const std::string& name, StoredState disk);
  // Suspends the running owner, ends its connections, and continues `other_process` instead.
  void swap_owner_process(LogNode& other_process);

  // Each of these is one slice on one node, and returns whether it had anything to do.
  bool connect_replica(const std::string& replica);
  bool deliver_to_replica(const std::string& replica);
  bool deliver_to_owner(const std::string& replica);
  bool sync_oldest_write(const std::string& name);

  void drop_connection(const std::string& replica);
  // Stands for the flooding of the owner's topology record to `name`.
  void deliver_replica_set_notice(const std::string& name);
  void finish_slice(const std::string& name);
  void advance_time(Duration duration);
  void run_until_idle();
  // Unlike advance_time(), it runs each timer when it is due.
  void run_for(Duration duration);

  // Forces a recovery, and waits for as long as the owner waits for its unreachable replicas.
  void recover_owner();
  std::uint64_t append_entry(const std::string& key, std::optional<std::string> value);
  // Changes the configuration, and also the running owner's replica set unless that refuses.
  std::optional<CommandError> reconfigure_owner(const Names& replicas);
  void edit_configuration(Names replicas) { replicas_ = std::move(replicas); }

 private:
  std::map<std::string, LogNode> nodes_;
  std::map<std::string, LogConnection> connections_;  // By replica.
  Names replicas_;
  TimePoint now_;
  std::uint64_t start_count_ = 0;
};

}  // namespace pomona
