#include "log_cluster.h"

#include "core/model/invariant.h"

namespace pomona {
namespace {

template <typename Element>
Element take_front(std::deque<Element>& queue) {
  Element element = std::move(queue.front());
  queue.pop_front();
  return element;
}

}  // namespace

LogCluster::LogCluster(Names replicas) : replicas_(std::move(replicas)) {
  for (const std::string& name : get_node_names()) {
    nodes_[name];
    start_node(name);
  }
}

const Names& LogCluster::get_node_names() {
  static const Names names = {kOwner, "a", "b", "c", "d", "e"};
  return names;
}

StatusView LogCluster::get_owner_status() {
  StatusView status;
  get_owner().fill_status(status);
  return status;
}

LogCopy LogCluster::load_stored_copy(const std::string& name) {
  Context context;
  return CopyStorage(context, name, kOwner).load_copy(get_node(name).disk);
}

bool LogCluster::is_running(const std::string& name) {
  return get_node(name).log != nullptr && !get_node(name).is_paused;
}

RouterSettings LogCluster::make_settings(const std::string& name) {
  return {.name = name,
          .network_id = get_node(name).network_id,
          .generation = get_node(name).generation,
          .replicas = name == kOwner ? replicas_ : Names()};
}

void LogCluster::start_node(const std::string& name) {
  LogNode& node = get_node(name);
  node.context = std::make_unique<Context>();
  node.context->now = {now_, node.wall_time};
  node.context->random.seed(++start_count_);
  node.log = std::make_unique<RequestLog>(*node.context, make_settings(name), node.disk);
  finish_slice(name);
}

void LogCluster::crash_node(const std::string& name) {
  LogNode& node = get_node(name);
  node.log.reset();
  node.unsynced_writes.clear();
  node.is_paused = false;
  for (auto& [replica, connection] : connections_) {
    connection.is_owner_end_open = connection.is_owner_end_open && name != kOwner;
    connection.is_replica_end_open = connection.is_replica_end_open && name != replica;
  }
}

void LogCluster::restart_node(const std::string& name) {
  crash_node(name);
  start_node(name);
}

void LogCluster::restart_node_on_disk(const std::string& name, StoredState disk) {
  get_node(name).disk = std::move(disk);
  restart_node(name);
}

void LogCluster::swap_owner_process(LogNode& other_process) {
  for (const std::string& name : get_node_names()) {
    get_connection(name).frames_to_replica.clear();
    if (std::exchange(get_connection(name).is_owner_end_open, false)) {
      get_owner().handle_session_closed({kOwner, name});
    }
  }
  std::swap(get_node(kOwner), other_process);
}

bool LogCluster::connect_replica(const std::string& replica) {
  LogConnection& connection = get_connection(replica);
  if (connection.is_owner_end_open || !is_running(kOwner) || !is_running(replica) ||
      std::ranges::count(get_owner().get_replica_names(), replica) == 0) {
    return false;
  }
  connection = {.is_owner_end_open = true, .is_replica_end_open = true};
  for (const std::string& name : {replica, std::string(kOwner)}) {
    get_node(name).log->handle_session_connected({kOwner, replica});
    finish_slice(name);
  }
  return true;
}

bool LogCluster::deliver_to_replica(const std::string& replica) {
  LogConnection& connection = get_connection(replica);
  if (!connection.is_replica_end_open || !is_running(replica)) {
    return false;
  }
  RequestLog& log = *get_node(replica).log;
  if (!connection.frames_to_replica.empty()) {
    log.handle_session_frame({kOwner, replica}, take_front(connection.frames_to_replica));
  } else if (!connection.is_owner_end_open) {
    connection.is_replica_end_open = false;
    log.handle_session_closed({kOwner, replica});
  } else {
    return false;
  }
  finish_slice(replica);
  return true;
}

bool LogCluster::deliver_to_owner(const std::string& replica) {
  LogConnection& connection = get_connection(replica);
  if (!connection.is_owner_end_open || !is_running(kOwner)) {
    return false;
  }
  if (!connection.frames_to_owner.empty()) {
    get_owner().handle_session_frame({kOwner, replica}, take_front(connection.frames_to_owner));
  } else if (!connection.is_replica_end_open) {
    connection.is_owner_end_open = false;
    get_owner().handle_session_closed({kOwner, replica});
  } else {
    return false;
  }
  finish_slice(kOwner);
  return true;
}

bool LogCluster::sync_oldest_write(const std::string& name) {
  LogNode& node = get_node(name);
  if (!is_running(name) || node.unsynced_writes.empty() || node.is_disk_stalled) {
    return false;
  }
  if (node.is_disk_failing) {
    node.log->handle_storage_failed("disk is full");
    finish_slice(name);
    return false;
  }
  const StorageWrite write = take_front(node.unsynced_writes);
  if (write.overwritten_entries) {
    node.overwritten_entries.push_back(*write.overwritten_entries);
  }
  apply_storage_write(node.disk, write);
  node.log->handle_storage_synced(write.sequence);
  finish_slice(name);
  return true;
}

void LogCluster::drop_connection(const std::string& replica) {
  LogConnection& connection = get_connection(replica);
  if (is_running(replica) && std::exchange(connection.is_replica_end_open, false)) {
    connection.frames_to_owner.clear();
    get_node(replica).log->handle_session_closed({kOwner, replica});
    finish_slice(replica);
  }
}

void LogCluster::deliver_replica_set_notice(const std::string& name) {
  if (is_running(kOwner) && is_running(name)) {
    get_node(name).log->handle_replica_set_notice(kOwner, get_owner().make_replica_set_notice());
    finish_slice(name);
  }
}

void LogCluster::finish_slice(const std::string& name) {
  LogNode& node = get_node(name);
  const std::uint64_t commit_index = node.log->get_commit_index();
  const bool was_ready = node.log->is_ready();
  node.log->flush();
  POMONA_CHECK(commit_index == node.log->get_commit_index() && was_ready == node.log->is_ready(),
               "flush() advanced the log of {}", name);

  Output output = std::exchange(node.context->output, {});
  for (SessionFrame& frame : output.session_frames) {
    POMONA_CHECK(frame.bytes.size() <= kMaxFrameBytes, "a frame has {} bytes", frame.bytes.size());
    LogConnection& connection = get_connection(frame.session.replica);
    (name == kOwner ? connection.frames_to_replica : connection.frames_to_owner)
        .push_back(std::move(frame.bytes));
  }
  for (const SessionId& session : output.session_closes) {
    LogConnection& connection = get_connection(session.replica);
    (name == kOwner ? connection.is_owner_end_open : connection.is_replica_end_open) = false;
  }
  std::ranges::move(output.storage_writes, std::back_inserter(node.unsynced_writes));
  for (const Event& event : output.events) {
    node.alarms.push_back(std::get<AlarmEvent>(event));
  }
}

void LogCluster::advance_time(Duration duration) {
  now_ += duration;
  for (auto& [name, node] : nodes_) {
    node.context->now = {now_, node.wall_time};
    if (is_running(name) && node.log->get_next_deadline() <= now_) {
      finish_slice(name);
    }
  }
}

void LogCluster::run_until_idle() {
  constexpr int kMaxRoundCount = 100'000;
  for (int round = 0;; ++round) {
    POMONA_CHECK(round < kMaxRoundCount, "the cluster is still busy after {} rounds", round);
    bool has_progress = false;
    for (const std::string& name : get_node_names()) {
      has_progress |= sync_oldest_write(name);
      has_progress |= deliver_to_replica(name);
      has_progress |= deliver_to_owner(name);
      has_progress |= connect_replica(name);
    }
    if (!has_progress) {
      return;
    }
  }
}

void LogCluster::run_for(Duration duration) {
  constexpr Duration kStep = std::chrono::milliseconds(100);
  run_until_idle();
  for (Duration elapsed{}; elapsed < duration; elapsed += kStep) {
    advance_time(kStep);
    run_until_idle();
  }
}

void LogCluster::recover_owner() {
  get_owner().recover_accepting_data_loss();
  finish_slice(kOwner);
  run_until_idle();
  // Only a replica that does not answer may delay a recovery, and only by the documented timeout.
  const auto is_connected = [this](const std::string& name) {
    return get_connection(name).is_owner_end_open;
  };
  if (!get_owner().is_ready() && !std::ranges::all_of(make_settings(kOwner).replicas, is_connected)) {
    run_for(std::chrono::milliseconds(3400));
  }
}

std::uint64_t LogCluster::append_entry(const std::string& key, std::optional<std::string> value) {
  const std::uint64_t index = get_owner().append(key, std::move(value));
  finish_slice(kOwner);
  return index;
}

std::optional<CommandError> LogCluster::reconfigure_owner(const Names& replicas) {
  RouterSettings settings = make_settings(kOwner);
  settings.replicas = replicas;
  std::optional<CommandError> error = get_owner().find_reconfigure_error(settings);
  if (!error) {
    replicas_ = replicas;
    get_owner().reconfigure(settings);
    finish_slice(kOwner);
  }
  return error;
}

}  // namespace pomona
