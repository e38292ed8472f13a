// Connects both roles in the replication of outage files to the replica sessions, and to one thread for their
// disk work.
#pragma once

#include <set>

#include "daemon/http/background_worker.h"
#include "daemon/outages/outage_copy_host.h"
#include "daemon/outages/outage_replicator.h"
#include "daemon/pomonad/log.h"
#include "daemon/pomonad/router_host.h"
#include "formats/config/router_config.h"

namespace pomona {

class OutageReplication : private RouterHost::SessionObserver {
 public:
  OutageReplication(boost::asio::io_context& io, RouterHost& host, const RouterConfig& config, Log& log);
  ~OutageReplication() override;
  OutageReplication(const OutageReplication&) = delete;
  OutageReplication& operator=(const OutageReplication&) = delete;

  [[nodiscard]] OutageReplicator& get_replicator() { return replicator_; }
  [[nodiscard]] const OutageReplicator& get_replicator() const { return replicator_; }
  void erase_copy(const std::string& owner) { copy_host_.erase_copy(owner); }
  // While the router prepares a restart, it cancels the running job and starts none, except for a comparison.
  void run_due_work(TimePoint now);
  [[nodiscard]] TimePoint get_next_deadline() const {
    return jobs_.empty() || is_job_running_ || is_canceled_ ? replicator_.get_next_deadline() : TimePoint();
  }
  // The end of the process would wait for such a job. The owner syncs only during a comparison.
  [[nodiscard]] bool is_syncing() const { return is_job_running_ && is_replica_job_; }

 private:
  bool handle_session_event(const SessionId& session, StreamEvent::Kind kind, std::string_view data) override;
  void handle_replica_names(const std::vector<std::string>& names) override;
  OutageChannel make_channel(bool is_owner);

  RouterHost& host_;
  const RouterConfig& config_;
  OutageReplicator replicator_;
  OutageCopyHost copy_host_;
  std::set<std::string> unanswered_replicas_;  // Their present connection has not accepted a hello.
  TimePoint next_expiry_time_;
  std::deque<std::pair<OutageJob, bool>> jobs_;  // Each with its `is_replica_job_`.
  bool is_job_running_ = false;
  bool is_replica_job_ = false;
  std::atomic<bool> is_canceled_ = false;
  BackgroundWorker worker_;
};

}  // namespace pomona
