#include "testbed/lab/action_runner.h"

#include <fmt/core.h>

#include <csignal>
#include <thread>

#include "daemon/transport/clock.h"
#include "testbed/lab/lab_error.h"
#include "testbed/lab/lab_switch.h"

namespace pomona {
namespace {

using namespace std::chrono_literals;
using Status = tl::expected<void, std::string>;

constexpr Duration kSaveDelayAfterCut = 2s;  // The time within which a tunnel counts as restored.
constexpr Duration kSaveDelayAfterLoad = 1s;
constexpr Duration kConnectionInterval = 5s;
constexpr Duration kRevertTimeout = 2s;
constexpr Duration kRetryInterval = 10ms;
constexpr Duration kRetryTimeout = 10s;  // A router that is starting does not listen yet.

// Returns a handler that calls `handler` on its `count`-th call, with the first error.
ActionHandler join_results(std::size_t count, ActionHandler handler) {
  const auto state = std::make_shared<std::pair<std::size_t, Status>>(count, Status());
  return [state, handler = std::move(handler)](const Status& result) {
    auto& [remaining_count, joined] = *state;
    joined = joined ? result : joined;
    if (--remaining_count == 0) {
      handler(joined);
    }
  };
}

std::vector<LinkEmulation> list_link_states(const LinkChanges& changes) {
  std::vector<LinkEmulation> states;
  states.reserve(changes.states.size());
  for (const auto& [link, state] : changes.states) {
    states.push_back({link, state});
  }
  return states;
}

// Needs no event loop. A router that does not answer forgets its cuts when it restarts.
void set_remote_states(const Inventory& inventory, const std::string& router, const LinkChanges& changes) {
  std::ignore = get_or_throw(ApiClient::create(inventory, {.timeout = kRevertTimeout}))
                    ->call_router(router, make_emulation_call(list_link_states(changes), std::nullopt));
}

// `changes` holds either states or loads. `handler` gets the time at which the router set the states.
void send_changes(ApiClient& client, const std::string& router, const LinkChanges& changes,
                  const std::function<void(const ApiResult<std::optional<UnixTime>>&)>& handler,
                  std::optional<UnixTime> due_time = std::nullopt) {
  const std::vector<LinkEmulation> states = list_link_states(changes);
  SetLoads loads;
  for (const auto& [link, load_mbps] : changes.loads_mbps) {
    loads.loads.push_back({link, load_mbps});
  }
  if (states.empty()) {
    client.send_call(router, make_command_call(loads), [handler](const Reply& reply) {
      handler(reply.map([](const CommandResult&) { return std::optional<UnixTime>(); }));
    });
  } else {
    client.send_call(router, make_emulation_call(states, due_time),
                     [handler](const ApiResult<UnixTime>& reply) {
                       handler(reply.map([](UnixTime time) { return std::optional(time); }));
                     });
  }
}

}  // namespace

ActionRunner::ActionRunner(boost::asio::io_context& io, const Lab& lab, Duration max_clock_skew)
    : io_(&io),
      lab_(&lab),
      max_clock_skew_(max_clock_skew),
      client_(get_or_throw(ApiClient::create(io, lab.inventory))),
      faults_(lab.topology),
      announced_faults_(lab.topology),
      save_timer_(io),
      connection_timer_(io),
      processes_(io, lab, worker_),
      worker_(io) {
  for (const CutAction& cut : read_cuts(lab.directory, lab.topology)) {
    faults_.apply_action(cut);
    announced_faults_.apply_action(cut);
  }
}

void ActionRunner::prepare_action(const WorkloadAction& action) {
  if (std::holds_alternative<CutAction>(action) || std::holds_alternative<KillRouterAction>(action)) {
    for (const auto& [router, changes] : collect_end_states(action, faults_)) {
      connected_routers_.insert(router);
    }
  }
}

ActionRunner::RouterChanges ActionRunner::collect_end_states(const WorkloadAction& action,
                                                             const FaultState& faults) const {
  const std::optional<std::string> killed_router = get_action_router(action);
  RouterChanges changes;
  for (const std::size_t index : find_fault_links(action, faults.get_index())) {
    const TopologyLink& link = lab_->topology.links[index];
    for (const std::string& router : {link.a, link.b}) {
      if (router != killed_router) {
        changes[router].states[link.name] =
            killed_router ? EmulationState::kSignal : faults.get_link_end_state(index, router);
      }
    }
  }
  return changes;
}

LinkChanges ActionRunner::get_current_states(const std::string& router, LinkChanges ends) const {
  for (auto& [link, state] : ends.states) {
    state = faults_.get_link_end_state(faults_.get_index().find_link(link).value(), router);
  }
  return ends;
}

// A killed process closes its sockets only once it has had a core and has released its memory. So its
// neighbors lose the signal at the time of the kill, and get it back when the process has exited.
bool ActionRunner::announce_action(const WorkloadAction& action, UnixTime time) {
  announced_faults_.apply_action(action);
  const auto announcement =
      std::make_shared<Announcement>(Announcement{.time = time, .router = get_action_router(action)});
  const auto* kill = std::get_if<KillRouterAction>(&action);
  // An armed cut would reach the routers before the switch, and hide a part of the outage.
  const bool is_armed =
      time > read_wall_clock() && !lab_->settings.has_switches &&
      (kill != nullptr ? can_arm_kill(kill->router) : std::holds_alternative<CutAction>(action));
  if (is_armed && kill != nullptr) {
    processes_.schedule_kill(kill->router, time);
  }
  if (is_armed) {
    arm_link_ends(announcement, collect_end_states(action, announced_faults_));
  }
  announcements_.push_back(announcement);
  return is_armed;
}

// A kill must not overtake an earlier action on its router.
bool ActionRunner::can_arm_kill(const std::string& router) {
  return is_local_router(*lab_, router) && is_running(router) && !queues_.contains(router) &&
         std::ranges::none_of(announcements_, [&](const auto& earlier) { return earlier->router == router; });
}

void ActionRunner::arm_link_ends(const std::shared_ptr<Announcement>& announcement, RouterChanges changes) {
  std::erase_if(changes, [this](const auto& entry) { return !is_running(entry.first); });
  announcement->router_count = changes.size();
  for (const auto& [router, router_changes] : changes) {
    ++pending_count_;
    send_changes(
        *client_, router, router_changes,
        [this, announcement, name = router](const ApiResult<std::optional<UnixTime>>& reply) {
          --pending_count_;
          if (reply) {
            announcement->armed_routers.insert(name);
          }
        },
        announcement->time);
  }
  announcement->sent_changes = std::move(changes);
  unfinished_announcements_.insert(announcement);
}

// The clock of another host may lag, and its armed cut would then follow an early repair.
void ActionRunner::hold_remote_routers(const Announcement& announcement) {
  const auto wait_for_clock = [this,
                               time = announcement.time + max_clock_skew_](const ActionHandler& finish) {
    const auto timer = std::make_shared<boost::asio::steady_timer>(*io_, time - read_wall_clock());
    timer->async_wait([timer, finish](const auto& /*error*/) { finish({}); });
  };
  for (const auto& [router, changes] : announcement.sent_changes) {
    if (!is_local_router(*lab_, router)) {
      queue_step(router, wait_for_clock, track_background_step());
    }
  }
}

ActionHandler ActionRunner::finish_announcement(const std::shared_ptr<Announcement>& announcement,
                                                ActionHandler handler) {
  return [this, announcement, handler = std::move(handler)](const Status& result) {
    unfinished_announcements_.erase(announcement);
    for (const std::string& router : announcement->armed_routers) {
      applied_times_[router] = announcement->time;
    }
    was_action_armed_ =
        announcement->router_count > 0 && announcement->armed_routers.size() == announcement->router_count;
    handler(result);
    applied_times_.clear();
    was_action_armed_ = false;
    if (announcement->router && !announcement->sent_changes.empty()) {
      schedule_save(kSaveDelayAfterCut);
      for (const auto& [neighbor, ends] : announcement->sent_changes) {
        queue_link_changes(neighbor, get_current_states(neighbor, ends), track_background_step());
      }
    }
  };
}

void ActionRunner::revert_armed_ends() {
  for (const auto& announcement : std::exchange(unfinished_announcements_, {})) {
    worker_.submit_job([time = announcement->time + max_clock_skew_] { std::this_thread::sleep_until(time); },
                       track_background_step());
    for (const auto& [router, ends] : announcement->sent_changes) {
      const LinkChanges changes = get_current_states(router, ends);
      if (is_local_router(*lab_, router)) {
        merge_link_changes(unsaved_changes_[router], changes);
        save_router_changes(router, true, track_background_step());
      } else {
        worker_.submit_job(std::bind_front(set_remote_states, std::cref(lab_->inventory), router, changes),
                           track_background_step());
      }
    }
  }
}

void ActionRunner::record_remote_action(const WorkloadAction& action) {
  const std::string router = get_action_router(action).value();
  if (std::holds_alternative<KillRouterAction>(action)) {
    dead_remote_routers_.insert(router);
    return;
  }
  dead_remote_routers_.erase(router);
  const LinkChanges changes = remote_changes_[router];
  if (!changes.states.empty()) {
    queue_link_changes(router, {.states = changes.states}, track_background_step());
  }
  if (!changes.loads_mbps.empty()) {
    queue_link_changes(router, {.loads_mbps = changes.loads_mbps}, track_background_step());
  }
}

void ActionRunner::apply_action(const WorkloadAction& action, ActionHandler handler) {
  std::shared_ptr<Announcement> announcement;
  if (!announcements_.empty()) {
    announcement = announcements_.front();
    handler = finish_announcement(announcement, std::move(handler));
    announcements_.pop_front();
  }
  if (const auto* load = std::get_if<SetLoadAction>(&action)) {
    queue_link_changes(load->from, {.loads_mbps = {{load->link, load->load_mbps}}}, std::move(handler));
  } else if (const auto error = find_locality_error(*lab_, action)) {
    post(*io_, std::bind_front(std::move(handler), tl::unexpected(*error)));
  } else if (const auto router = get_action_router(action)) {
    apply_process_action(*router, action, std::move(handler));
  } else {
    apply_cut_or_repair(action, std::move(handler));
  }
  if (announcement) {
    hold_remote_routers(*announcement);
  }
}

void ActionRunner::apply_cut_or_repair(const WorkloadAction& action, ActionHandler handler) {
  faults_.apply_action(action);
  std::shared_ptr<RealTimePriority> priority;  // Until every router has replied.
  if (lab_->settings.has_switches) {
    priority = std::make_shared<RealTimePriority>();
    apply_cuts_to_switches(*lab_, faults_, find_fault_links(action, faults_.get_index()));
  }
  // Ends that seem unchanged get their state too, so repeating an action that failed halfway completes it.
  RouterChanges changes = collect_end_states(action, faults_);
  const auto times = std::make_shared<std::map<std::string, UnixTime>>();
  const ActionHandler joined = join_results(
      changes.size(), [this, times, priority, handler = std::move(handler)](const Status& result) {
        applied_times_ = std::move(*times);
        handler(result);
        applied_times_.clear();
      });
  for (auto& [router, router_changes] : changes) {
    queue_link_changes(router, std::move(router_changes),
                       [this, times, joined, name = router](const Status& result) {
                         if (reported_time_) {
                           times->emplace(name, *reported_time_);
                         }
                         joined(result);
                       });
  }
  has_unsaved_cuts_ = true;
  schedule_save(kSaveDelayAfterCut);
}

void ActionRunner::apply_process_action(const std::string& router, const WorkloadAction& action,
                                        ActionHandler handler) {
  const auto step = [this, router, action](const ActionHandler& finish) {
    if (std::holds_alternative<KillRouterAction>(action)) {
      processes_.kill_router(router, finish);
    } else if (std::holds_alternative<PauseRouterAction>(action)) {
      processes_.pause_router(router, finish);
    } else if (std::holds_alternative<ResumeRouterAction>(action)) {
      processes_.resume_router(router, finish);
    } else if (const auto* start = std::get_if<StartRouterAction>(&action)) {
      const ActionHandler joined = join_results(2, finish);
      save_router_changes(router, false, joined);  // The worker finishes this before the start.
      processes_.start_router(router, start->disk, joined);
    } else {
      processes_.snapshot_disk(router, finish);
    }
  };
  queue_step(router, step, std::move(handler));
  if (std::holds_alternative<ResumeRouterAction>(action)) {
    // A reload may be pending. Once the router answers it has seen the signal, and later changes are safe.
    const auto wait_for_answer = [this, router](const ActionHandler& finish) {
      client_->send_call(router, make_status_call(), [finish](const auto& /*status*/) { finish({}); });
    };
    queue_step(router, wait_for_answer, [](const Status& /*result*/) {});
  }
}

void ActionRunner::queue_link_changes(const std::string& router, LinkChanges changes, ActionHandler handler) {
  const auto step = [this, router, changes = std::move(changes)](const ActionHandler& finish) {
    merge_link_changes((is_local_router(*lab_, router) ? unsaved_changes_ : remote_changes_)[router],
                       changes);
    send_link_changes(router, changes, read_monotonic_clock() + kRetryTimeout, /*is_retry=*/false, finish);
  };
  queue_step(router, step, std::move(handler));
}

void ActionRunner::queue_step(const std::string& router, Step step, ActionHandler handler) {
  auto& queue = queues_[router];
  queue.emplace_back(std::move(step), std::move(handler));
  if (queue.size() == 1) {
    run_first_step(router);
  }
}

void ActionRunner::run_first_step(const std::string& router) {
  queues_.at(router).front().first([this, router](const Status& result) {
    auto& queue = queues_.at(router);
    const ActionHandler handler = std::move(queue.front().second);
    queue.pop_front();
    if (queue.empty()) {
      queues_.erase(router);
    } else {
      run_first_step(router);
    }
    if (!unsaved_changes_.empty() && !is_save_scheduled_) {
      schedule_save(kSaveDelayAfterLoad);
    }
    handler(result);
  });
}

void ActionRunner::send_link_changes(const std::string& router, const LinkChanges& changes,
                                     TimePoint deadline, bool is_retry, const ActionHandler& handler) {
  const bool is_local = is_local_router(*lab_, router);
  if (!is_local && !is_running(router)) {
    post(*io_, [handler] { handler({}); });
    return;
  }
  if (!is_running(router)) {
    // A paused router finds the signal pending when it resumes, whoever resumes it.
    save_router_changes(router, true, handler);
    return;
  }
  send_changes(*client_, router, changes, [=, this](const ApiResult<std::optional<UnixTime>>& reply) {
    if (reply) {
      // An attempt that failed may have taken effect.
      reported_time_ = is_retry ? std::nullopt : *reply;
      handler({});
      reported_time_.reset();
    } else if (reply.error().code != ErrorCode::kUnavailable ||
               (read_monotonic_clock() >= deadline &&
                (!is_local || processes_.probe_state(router) == ProcessState::kRunning))) {
      handler(tl::unexpected(
          fmt::format("the router {} did not take the change: {}", router, reply.error().message)));
    } else {
      const auto timer = std::make_shared<boost::asio::steady_timer>(*io_, kRetryInterval);
      timer->async_wait([timer, this, is_local, router, changes, deadline, handler](const auto& /*error*/) {
        if (is_local) {
          processes_.probe_state(router);
        }
        send_link_changes(router, changes, deadline, /*is_retry=*/true, handler);
      });
    }
  });
}

void ActionRunner::save_router_changes(const std::string& router, bool requests_reload,
                                       ActionHandler handler) {
  const auto save = [directory = lab_->directory, router, requests_reload,
                     changes = unsaved_changes_[router]] {
    save_link_changes(directory, router, changes);
    if (const auto process =
            requests_reload ? RouterProcess::find(directory.get_router_files(router)) : std::nullopt) {
      process->send_signal(SIGHUP);
    }
  };
  unsaved_changes_.erase(router);
  worker_.submit_job(save, std::move(handler));
}

void ActionRunner::save_changes() {
  if (std::exchange(has_unsaved_cuts_, false)) {
    worker_.submit_job(
        [directory = lab_->directory, cuts = faults_.list_link_actions()] { write_cuts(directory, cuts); },
        track_background_step());
  }
  while (!unsaved_changes_.empty()) {
    save_router_changes(std::string(unsaved_changes_.begin()->first), false, track_background_step());
  }
}

void ActionRunner::schedule_save(Duration delay) {
  is_save_scheduled_ = true;
  save_timer_.expires_after(delay);
  save_timer_.async_wait([this](const boost::system::error_code& error) {
    if (!error) {
      is_save_scheduled_ = false;
      save_changes();
    }
  });
}

ActionHandler ActionRunner::track_background_step() {
  ++pending_count_;
  return [this](const Status& result) {
    --pending_count_;
    if (!result && !background_error_) {
      background_error_ = result.error();
    }
  };
}

bool ActionRunner::is_running(const std::string& router) {
  return is_local_router(*lab_, router) ? processes_.get_state(router) == ProcessState::kRunning
                                        : !dead_remote_routers_.contains(router);
}

void ActionRunner::open_connections() {
  for (const std::string& router : connected_routers_) {
    if (!queues_.contains(router) && is_running(router)) {
      ++pending_count_;
      client_->open_connection(router, [this](const ApiResult<Done>& /*result*/) { --pending_count_; });
    }
  }
  connection_timer_.expires_after(kConnectionInterval);
  connection_timer_.async_wait([this](const boost::system::error_code& error) {
    if (!error) {
      open_connections();
    }
  });
}

}  // namespace pomona
