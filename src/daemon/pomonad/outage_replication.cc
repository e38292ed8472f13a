#include "daemon/pomonad/outage_replication.h"

#include "core/wire/replication.pb.h"

namespace pomona {
namespace {

// No protobuf message starts with it.
constexpr char kOutageFramePrefix = '\0';
constexpr Duration kCopyExpiryInterval = std::chrono::days(1);

}  // namespace

OutageReplication::OutageReplication(boost::asio::io_context& io, RouterHost& host,
                                     const RouterConfig& config, Log& log)
    : host_(host),
      config_(config),
      replicator_(
          config.data_directory / kOutageFileName, make_channel(/*is_owner=*/true),
          [&log](std::string_view event, const std::string& message) {
            log.write_entry(LogLevel::kWarning, event, message);
          },
          config.settings.generation, host.get_boot_id() / 2),
      copy_host_(config.data_directory, make_channel(/*is_owner=*/false)),
      next_expiry_time_(read_monotonic_clock() + kCopyExpiryInterval),
      worker_(io) {
  replicator_.set_replicas(host.get_router().get_replica_names());
  host.set_session_observer(this);
}

OutageReplication::~OutageReplication() {
  host_.set_session_observer(nullptr);
  is_canceled_ = true;
}

OutageChannel OutageReplication::make_channel(bool is_owner) {
  return {.send_frame =
              [this, is_owner](const std::string& peer, const std::string& frame) {
                const std::string& name = config_.settings.name;
                host_.send_session_frame(is_owner ? SessionId{name, peer} : SessionId{peer, name},
                                         kOutageFramePrefix + frame);
              },
          .submit_job = [this, is_owner](OutageJob job) { jobs_.emplace_back(std::move(job), !is_owner); }};
}

bool OutageReplication::handle_session_event(const SessionId& session, StreamEvent::Kind kind,
                                             std::string_view data) {
  const bool is_owner = session.owner == config_.settings.name;
  if (kind == StreamEvent::Kind::kFrame && data.starts_with(kOutageFramePrefix)) {
    is_owner ? replicator_.handle_frame(session.replica, data.substr(1), read_monotonic_clock())
             : copy_host_.handle_frame(session.owner, data.substr(1));
    return true;
  }
  if (is_owner && (kind == StreamEvent::Kind::kConnected || kind == StreamEvent::Kind::kClosed)) {
    replicator_.handle_session_closed(session.replica);
    unanswered_replicas_.insert(session.replica);
  } else if (is_owner && kind == StreamEvent::Kind::kFrame &&
             unanswered_replicas_.contains(session.replica)) {
    if (wire::ReplicaFrame frame;
        frame.ParseFromArray(data.data(), static_cast<int>(data.size())) && frame.has_status()) {
      unanswered_replicas_.erase(session.replica);
      replicator_.handle_session_opened(session.replica, frame.status().hosts_outages());
    }
  }
  return false;
}

void OutageReplication::handle_replica_names(const std::vector<std::string>& names) {
  replicator_.set_replicas(names);
}

void OutageReplication::run_due_work(TimePoint now) {
  replicator_.run_due_work(now);
  if (now >= next_expiry_time_) {
    next_expiry_time_ = now + kCopyExpiryInterval;
    copy_host_.erase_expired_copies(std::chrono::days(config_.limits.max_outage_age_days));
  }
  if (jobs_.empty() && !is_job_running_) {
    return;
  }
  is_canceled_ = host_.get_router().is_preparing_restart() && !replicator_.is_comparing();
  if (!is_canceled_ && !std::exchange(is_job_running_, true)) {
    is_replica_job_ = jobs_.front().second;
    worker_.submit_job([this, job = std::move(jobs_.front().first)] {
      return [this, finish_job = job(is_canceled_)] {
        is_job_running_ = false;
        finish_job();
      };
    });
    jobs_.pop_front();
  }
}

}  // namespace pomona
