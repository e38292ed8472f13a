#include "verify/checks/exemptions.h"

#include <absl/strings/numbers.h>

#include <ranges>

#include "core/model/overloaded.h"
#include "verify/checks/history.h"

namespace pomona::verify {
namespace {

// A lease covers a queue of less than this in each direction, and so does the evidence of a whole path.
constexpr Duration kToleratedQueueingDelay = std::chrono::milliseconds(250);

// What the simulator's jitter and the routers' slices add to a measured delay.
constexpr Duration kDelayMeasurementError = std::chrono::milliseconds(10);

// A power loss closes no connection. The owner notices after the probe interval and the response timeout.
constexpr Duration kMaxDeadSessionTime = std::chrono::seconds(5 + 48);

template <typename Key>
bool has_time_since(const std::map<Key, UnixTime>& times, const Key& key, UnixTime since) {
  const auto time = times.find(key);
  return time != times.end() && time->second >= since;
}

void update_fault_end(UnixTime& end, bool is_faulty, UnixTime now) {
  end = is_faulty ? kEndOfTime : std::min(end, now);
}

}  // namespace

std::string parse_name_after(std::string_view prefix, std::string_view message) {
  const std::size_t prefix_index = message.find(prefix);
  message.remove_prefix(prefix_index == std::string_view::npos ? message.size()
                                                               : prefix_index + prefix.size());
  return std::string(message.substr(0, message.find_first_of(" ,:")));
}

Exemptions::Exemptions(const NetworkMirror& mirror, const CheckerOptions& options)
    : mirror_(mirror), options_(options) {
  for (const TopologyRouter& router : mirror.get_graph().get_topology().routers) {
    initial_links_[router.name] = options.get_settings(router.name).links;
  }
}

void Exemptions::record_action(const WorkloadAction& action) {
  std::visit(Overloaded{
                 [&](const KillRouterAction& kill) { record_process_end(kill.router); },
                 [&](const ResumeRouterAction& resume) { record_resumption(resume.router); },
                 [&](const StartRouterAction& start) { record_start(start); },
                 [](const auto& /*other*/) {},
             },
             action);
}

void Exemptions::record_process_end(const std::string& router) {
  replication_[router].is_ready = false;
  for (auto& [owner, replication] : replication_) {
    replication.caught_up_replicas.erase(router);
  }
}

void Exemptions::record_handover(const std::string& router) {
  record_process_end(router);
  process_start_times_[router] = now_;
}

void Exemptions::record_start(const StartRouterAction& start) {
  process_start_times_[start.router] = restart_times_[start.router] = now_;
  routers_with_stored_copy_.erase(start.router);
  if (start.disk != DiskChoice::kKept) {
    record_disk_loss(start.router);
  }
  if (start.disk == DiskChoice::kSnapshot) {
    stored_generations_.erase(start.router);
  }
  // A crash during a write can leave the own copy behind its replicas.
  if (synced_disks_.erase(start.router) == 0) {
    interrupted_routers_.insert(start.router);
  }
  std::set<std::string>& codes = start_alarm_codes_[start.router] = {};
  if (interrupted_routers_.contains(start.router) || may_lack_own_copy(start.router)) {
    codes.insert("log_copy_repaired");
  }
  if (start.disk != DiskChoice::kEmpty &&
      stored_generations_[start.router] < options_.get_settings(start.router).generation) {
    codes.insert("log_generation_ended");
  }
}

void Exemptions::record_commit(const std::string& router, std::uint64_t index) {
  commit_indexes_[router] = std::max(commit_indexes_[router], index);
}

void Exemptions::record_disk_loss(const std::string& router) {
  commit_indexes_.erase(router);
  for (const TopologyRouter& owner : mirror_.get_graph().get_topology().routers) {
    lost_copies_.insert({.owner = owner.name, .replica = router});
  }
}

void Exemptions::record_resumption(const std::string& router) {
  process_start_times_[router] = now_;
  const MirroredRouter& process = mirror_.get_router(mirror_.get_graph().find_router(router).value());
  if (process.state == ProcessState::kPaused) {
    pauses_.push_back({router, process.state_changed, now_});
  }
}

// The report of a failed write waits while the router of the disk, or `reporter`, is paused.
bool Exemptions::may_report_disk_fault(const std::string& reporter, const std::string& disk) const {
  UnixTime since = now_ - options_.recovery_time;
  for (const Pause& pause : std::views::reverse(pauses_)) {
    if (pause.end >= since && (pause.router == reporter || pause.router == disk)) {
      since = std::min(since, pause.start - options_.recovery_time);
    }
  }
  return has_time_since(disk_fault_ends_, disk, since);
}

void Exemptions::record_alarm(const std::string& router, const AlarmEvent& alarm) {
  if (std::int64_t delay_us = 0; alarm.code == "link_delay_exceeded" &&
                                 absl::SimpleAtoi(parse_name_after("delay of ", alarm.message), &delay_us)) {
    measured_delays_[{router, parse_name_after("link ", alarm.message)}] = Duration(delay_us);
    record_delays(options_.get_settings(router), /*has_converged=*/false);
  }
  const auto codes = start_alarm_codes_.find(router);
  if (codes != start_alarm_codes_.end() && parse_name_after("replica ", alarm.message).empty()) {
    codes->second.erase(alarm.code);
  }
}

void Exemptions::record_disk_health(const std::string& router, bool is_healthy) {
  update_fault_end(disk_fault_ends_[router], !is_healthy, now_);
}

void Exemptions::record_disk_damage(const std::string& router) {
  damaged_disks_.insert(router);
  stored_generations_.erase(router);
  record_disk_loss(router);
}

void Exemptions::record_link_impairment(const std::string& link, Duration queueing_delay, bool is_slow) {
  std::vector<Impairment>& impairments = impairments_[link];
  if (!impairments.empty()) {
    impairments.back().end = std::min(impairments.back().end, now_);
  }
  if (queueing_delay > Duration::zero() || is_slow) {
    impairments.push_back({queueing_delay, is_slow, now_});
  }
}

void Exemptions::record_management_partition(const std::set<std::string>& side) {
  for (const TopologyRouter& owner : mirror_.get_graph().get_topology().routers) {
    for (const TopologyRouter& replica : mirror_.get_graph().get_topology().routers) {
      update_fault_end(partition_ends_[{.owner = owner.name, .replica = replica.name}],
                       side.contains(owner.name) != side.contains(replica.name), now_);
    }
  }
}

void Exemptions::record_reconfiguration(const RouterSettings& settings) {
  record_link_changes(settings);
  record_delays(settings, /*has_converged=*/false);
  if (!options_.get_settings(settings.name).restoration.feedback || !settings.restoration.feedback) {
    times_without_feedback_[settings.name] = now_;
  }
  if (settings.replicas != options_.get_settings(settings.name).replicas) {
    replication_.erase(settings.name);
    owners_with_new_replicas_.insert(settings.name);
  }
}

void Exemptions::record_convergence() {
  removed_links_.clear();
  links_with_changed_delay_.clear();
  std::erase_if(measured_delays_,
                [this](const auto& entry) { return !was_impaired(entry.first.second, now_); });
  raised_limits_mbps_.clear();
  has_changed_groups_ = false;
  has_changed_metrics_ = false;
  has_lowered_capacities_ = false;
  for (const TopologyRouter& router : mirror_.get_graph().get_topology().routers) {
    record_link_changes(options_.get_settings(router.name));
    record_delays(options_.get_settings(router.name), /*has_converged=*/true);
  }
}

void Exemptions::record_replicas(const StatusView& status) {
  if (!status.is_ready) {
    return;
  }
  start_alarm_codes_.erase(status.name);
  interrupted_routers_.erase(status.name);
  lost_copies_.erase({status.name, status.name});
  stored_generations_[status.name] = options_.get_settings(status.name).generation;
  if (std::ranges::all_of(status.replicas, &ReplicaView::is_caught_up)) {
    owners_with_new_replicas_.erase(status.name);
  }
  Replication& replication = replication_[status.name] = {.is_ready = true};
  for (const ReplicaView& replica : status.replicas) {
    if (replica.is_caught_up && mirror_.is_running(replica.name)) {
      replication.caught_up_replicas.insert(replica.name);
      lost_copies_.erase({.owner = status.name, .replica = replica.name});
    }
  }
}

// No injected fault justifies any other alarm, such as a protocol error or a duplicate router name.
bool Exemptions::may_raise_alarm(const std::string& router, const AlarmEvent& alarm) const {
  if (alarm.code == "link_delay_exceeded") {
    std::int64_t delay_us = 0;
    return absl::SimpleAtoi(parse_name_after("delay of ", alarm.message), &delay_us) &&
           may_measure_delay(router, parse_name_after("link ", alarm.message), Duration(delay_us));
  }
  if (alarm.code == "link_too_slow") {
    return was_impaired(parse_name_after("link ", alarm.message), now_);
  }
  // A router that was stopped has answered none of its forwarder's calls.
  if (alarm.code == "switch_unverified") {
    return has_time_since(process_start_times_, router, now_ - options_.recovery_time);
  }
  // These follow from adjacency losses, each of which needs its own cause, and from the workload's loads.
  if (alarm.code == "link_unstable" || alarm.code == "load_expired") {
    return true;
  }
  const std::string replica = parse_name_after("replica ", alarm.message);
  return replica.empty() ? may_raise_disk_alarm(router, alarm.code) && !reports_lost_commit(router, alarm)
                         : may_raise_session_alarm({router, replica}, alarm.code);
}

// A queue explains only its own delay, and a low bit rate only the queue that a lease tolerates.
bool Exemptions::may_measure_delay(const std::string& router, const std::string& link, Duration delay) const {
  const NetworkGraph& graph = mirror_.get_graph();
  const auto direction = graph.find_direction(graph.find_router(router).value(), link);
  const auto impairments = impairments_.find(link);
  if (!direction || impairments == impairments_.end()) {
    return false;
  }
  const Duration excess = delay - graph.get_direction(*direction).delay - kDelayMeasurementError;
  return std::ranges::any_of(impairments->second, [&](const Impairment& impairment) {
    return impairment.end >= now_ - options_.recovery_time &&
           excess <= impairment.queueing_delay + (impairment.is_slow ? kToleratedQueueingDelay : Duration());
  });
}

// A crash explains only the loss of entries that were not committed. The first index is that of the own copy.
bool Exemptions::reports_lost_commit(const std::string& router, const AlarmEvent& alarm) const {
  const auto commit_index = commit_indexes_.find(router);
  std::uint64_t stored_index = 0;
  return alarm.code == "log_copy_repaired" && commit_index != commit_indexes_.end() &&
         (!absl::SimpleAtoi(parse_name_after("index ", alarm.message), &stored_index) ||
          stored_index < commit_index->second);
}

bool Exemptions::may_raise_disk_alarm(const std::string& router, const std::string& code) const {
  const UnixTime since = now_ - options_.recovery_time;
  const bool is_starting = has_time_since(process_start_times_, router, since);
  if (code == "storage_failed") {
    return may_report_disk_fault(router, router);
  }
  if (code == "log_copy_corrupt") {
    return is_starting && damaged_disks_.contains(router);
  }
  // Catch-up lasts for as long as replicas are away.
  const auto codes = start_alarm_codes_.find(router);
  return codes != start_alarm_codes_.end() &&
         ((codes->second.contains(code) && (is_starting || code == "log_copy_repaired")) ||
          (code == "log_catch_up_blocked" && may_lack_own_copy(router)));
}

bool Exemptions::may_raise_session_alarm(const SessionId& session, const std::string& code) const {
  const UnixTime since = now_ - options_.recovery_time;
  if (code == "replica_unavailable") {
    return may_report_disk_fault(session.owner, session.replica);
  }
  const bool was_interrupted = has_had_outage(session.owner, since) ||
                               has_had_outage(session.replica, since) ||
                               has_time_since(partition_ends_, session, since) ||
                               has_time_since(restart_times_, session.replica, since - kMaxDeadSessionTime);
  return was_interrupted &&
         (code == "replica_unresponsive" || (code == "log_copy_repaired" && lost_copies_.contains(session)));
}

// No send window can foresee that a rate which it has measured drops. The next connection must last.
bool Exemptions::may_lose_adjacency(const std::string& link, UnixTime up_since) const {
  const Impairment impairment = get_impairment(link);
  return removed_links_.contains(link) || impairment.queueing_delay >= kToleratedQueueingDelay ||
         (impairment.is_slow && impairment.start >= up_since);
}

bool Exemptions::may_lack_evidence(const Path& path) const {
  Duration round_trip_delay{};
  for (const DirectionIndex direction : path) {
    const Impairment impairment = get_impairment(mirror_.get_graph().get_link(direction).name);
    round_trip_delay += impairment.is_slow ? kToleratedQueueingDelay : 2 * impairment.queueing_delay;
  }
  return round_trip_delay >= kToleratedQueueingDelay;
}

bool Exemptions::has_changed_routing(UnixTime since) const {
  return has_changed_metrics_ ||
         std::ranges::any_of(
             std::views::iota(LinkIndex{0}, mirror_.get_graph().get_link_count()),
             [&](LinkIndex link) { return mirror_.was_drained(link, since - options_.recovery_time); });
}

bool Exemptions::has_changed_delay(const Path& path) const {
  return std::ranges::any_of(path, [&](DirectionIndex direction) {
    return links_with_changed_delay_.contains(mirror_.get_graph().get_link(direction).name);
  });
}

Mbps Exemptions::get_max_reservable(DirectionIndex direction) const {
  const auto raised = raised_limits_mbps_.find(direction);
  return raised == raised_limits_mbps_.end() ? mirror_.get_graph().get_direction(direction).reservable_mbps
                                             : raised->second;
}

bool Exemptions::was_impaired(const std::string& link, UnixTime since) const {
  const auto impairments = impairments_.find(link);
  return impairments != impairments_.end() && !impairments->second.empty() &&
         impairments->second.back().end >= since - options_.recovery_time;
}

Exemptions::Impairment Exemptions::get_impairment(const std::string& link) const {
  Impairment worst;
  if (const auto impairments = impairments_.find(link); impairments != impairments_.end()) {
    for (const Impairment& impairment : impairments->second) {
      if (impairment.end >= now_ - kRerouteDeadline - (2 * impairment.queueing_delay)) {
        worst = {std::max(worst.queueing_delay, impairment.queueing_delay),
                 worst.is_slow || impairment.is_slow, impairment.start};
      }
    }
  }
  return worst;
}

// A ready owner needs a majority of its replicas. One that has restarted needs a majority that has caught up,
// or else all of them.
bool Exemptions::may_lack_quorum(const std::string& owner) const {
  const std::vector<std::string>& replicas = options_.get_settings(owner).replicas;
  const auto running_count = static_cast<std::size_t>(
      std::ranges::count_if(replicas, [&](const std::string& name) { return mirror_.is_running(name); }));
  std::size_t usable_count = 0;
  if (const auto known = replication_.find(owner); known != replication_.end()) {
    usable_count = known->second.is_ready ? running_count : known->second.caught_up_replicas.size();
  }
  return (running_count < replicas.size() && usable_count <= replicas.size() / 2) ||
         may_use_old_replicas(owner);
}

bool Exemptions::may_use_old_replicas(const std::string& owner) const {
  return owners_with_new_replicas_.contains(owner) &&
         !std::ranges::all_of(options_.get_settings(owner).replicas,
                              [&](const std::string& name) { return mirror_.is_running(name); });
}

bool Exemptions::may_fail_write(const std::string& owner, UnixTime sent) const {
  const UnixTime since = sent - options_.recovery_time;
  const std::vector<std::string>& replicas = options_.get_settings(owner).replicas;
  const auto faulty_count = std::ranges::count_if(replicas, [&](const std::string& replica) {
    return has_had_outage(replica, since) ||
           has_time_since(partition_ends_, {.owner = owner, .replica = replica}, since);
  });
  // A change of the replica set ends only with every new replica, and the old set may lack its quorum.
  const bool is_enough_to_block =
      owners_with_new_replicas_.contains(owner) || 2 * faulty_count >= std::ssize(replicas);
  return has_had_outage(owner, since) || (faulty_count > 0 && is_enough_to_block);
}

bool Exemptions::has_lacked_feedback(const std::string& router, UnixTime sent) const {
  return !options_.get_settings(router).restoration.feedback ||
         has_time_since(times_without_feedback_, router, sent - options_.recovery_time);
}

bool Exemptions::has_had_outage(const std::string& router, UnixTime since) const {
  return !mirror_.is_running(router) || has_time_since(process_start_times_, router, since) ||
         has_time_since(disk_fault_ends_, router, since);
}

void Exemptions::record_link_changes(const RouterSettings& settings) {
  for (const LinkSettings& initial : initial_links_.at(settings.name)) {
    const auto link = std::ranges::find(settings.links, initial.name, &LinkSettings::name);
    if (link == settings.links.end()) {
      removed_links_.insert(initial.name);
      continue;
    }
    has_changed_groups_ =
        has_changed_groups_ || link->srlgs != initial.srlgs || link->admin_groups != initial.admin_groups;
    has_changed_metrics_ = has_changed_metrics_ || link->metric != initial.metric;
    has_lowered_capacities_ = has_lowered_capacities_ || link->reservable_mbps < initial.reservable_mbps;
    if (link->delay != initial.delay) {
      links_with_changed_delay_.insert(initial.name);
    }
    if (link->reservable_mbps > initial.reservable_mbps) {
      const NetworkGraph& graph = mirror_.get_graph();
      Mbps& limit_mbps =
          raised_limits_mbps_[graph.find_direction(graph.find_router(settings.name).value(), link->name)
                                  .value()];
      limit_mbps = std::max(limit_mbps, link->reservable_mbps);
    }
  }
}

void Exemptions::record_delays(const RouterSettings& settings, bool has_converged) {
  const NetworkGraph& graph = mirror_.get_graph();
  for (const LinkSettings& link : settings.links) {
    const auto direction = graph.find_direction(graph.find_router(settings.name).value(), link.name);
    Duration max_delay = link.delay;
    if (const auto measured = measured_delays_.find({settings.name, link.name});
        measured != measured_delays_.end()) {
      max_delay = std::max(max_delay, measured->second);
      links_with_changed_delay_.insert(link.name);
    }
    if (!direction ||
        (!delay_graphs_ && link.delay == graph.get_direction(*direction).delay && max_delay == link.delay)) {
      continue;
    }
    if (!delay_graphs_) {
      delay_graphs_ = {graph, graph};
    }
    Duration& least = delay_graphs_->least.get_mutable_direction(*direction).delay;
    Duration& greatest = delay_graphs_->greatest.get_mutable_direction(*direction).delay;
    least = has_converged ? link.delay : std::min(least, link.delay);
    greatest = has_converged ? max_delay : std::max(greatest, max_delay);
  }
}

}  // namespace pomona::verify
