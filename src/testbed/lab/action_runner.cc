#include "testbed/lab/action_runner.h"

#include <fmt/core.h>

#include <csignal>

#include "core/model/invariant.h"
#include "core/model/overloaded.h"
#include "testbed/lab/lab_error.h"

namespace pomona {
namespace {

using namespace std::chrono_literals;
using Status = tl::expected<void, std::string>;

constexpr Duration kSaveDelayAfterCut = 2s;  // The time within which a tunnel counts as restored.
constexpr Duration kSaveDelayAfterLoad = 1s;
constexpr Duration kConnectionInterval = 5s;
constexpr Duration kRetryInterval = 10ms;
constexpr Duration kRetryTimeout = 10s;  // A router that is starting does not listen yet.

TimePoint read_clock() {
  return std::chrono::floor<Duration>(std::chrono::steady_clock::now());
}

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

// `changes` holds either states or loads.
ApiCall<CommandResult> make_changes_call(const LinkChanges& changes) {
  std::vector<LinkEmulation> states;
  states.reserve(changes.states.size());
  for (const auto& [link, state] : changes.states) {
    states.push_back({link, state});
  }
  SetLoads loads;
  for (const auto& [link, load_mbps] : changes.loads_mbps) {
    loads.loads.push_back({link, load_mbps});
  }
  return states.empty() ? make_command_call(loads) : make_emulation_call(states);
}

}  // namespace

ActionRunner::ActionRunner(boost::asio::io_context& io, const Lab& lab)
    : io_(&io),
      lab_(&lab),
      client_(get_or_throw(ApiClient::create(io, lab.inventory))),
      faults_(lab.topology),
      save_timer_(io),
      connection_timer_(io),
      processes_(lab, worker_),
      worker_(io) {
  for (const CutAction& cut : read_cuts(lab.directory, lab.topology)) {
    faults_.apply_action(cut);
  }
}

void ActionRunner::prepare_actions(std::span<const WorkloadAction> actions) {
  for (const WorkloadAction& action : actions) {
    if (const auto* cut = std::get_if<CutAction>(&action)) {
      for (const std::size_t link : faults_.get_index().get_target_links(cut->target)) {
        connected_routers_.insert({lab_->topology.links[link].a, lab_->topology.links[link].b});
      }
    }
  }
  open_connections();
}

void ActionRunner::apply_action(const WorkloadAction& action, ActionHandler handler) {
  std::visit(Overloaded{
                 [&](const CutAction&) { apply_cut_or_repair(action, std::move(handler)); },
                 [&](const RepairAction&) { apply_cut_or_repair(action, std::move(handler)); },
                 [&](const SetLoadAction& load) {
                   queue_link_changes(load.from, {.loads_mbps = {{load.link, load.load_mbps}}},
                                      std::move(handler));
                 },
                 [&](const auto& other) {
                   if constexpr (requires { other.router; }) {
                     apply_process_action(other.router, action, std::move(handler));
                   } else {
                     POMONA_CHECK(false, "action {} is a command", action.index());
                   }
                 },
             },
             action);
}

void ActionRunner::apply_cut_or_repair(const WorkloadAction& action, ActionHandler handler) {
  std::map<std::string, LinkChanges> changes;
  for (const LinkEndChange& change : faults_.apply_action(action)) {
    changes[change.router].states[change.link] = change.state;
  }
  // One result more than there are routers, in case there is none.
  const ActionHandler joined = join_results(changes.size() + 1, std::move(handler));
  for (auto& [router, router_changes] : changes) {
    queue_link_changes(router, std::move(router_changes), joined);
  }
  post(*io_, [joined] { joined({}); });
  has_unsaved_cuts_ = true;
  schedule_save(kSaveDelayAfterCut);
}

void ActionRunner::apply_process_action(const std::string& router, const WorkloadAction& action,
                                        ActionHandler handler) {
  if (!is_local_router(*lab_, router)) {
    const std::string message = fmt::format("the router {} runs on the host {}; apply process faults there",
                                            router, lab_->plan.routers.at(router).host);
    post(*io_, [handler = std::move(handler), message] { handler(tl::unexpected(message)); });
    return;
  }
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
    if (is_local_router(*lab_, router)) {
      merge_link_changes(unsaved_changes_[router], changes);
    }
    send_link_changes(router, changes, read_clock() + kRetryTimeout, finish);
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
                                     TimePoint deadline, const ActionHandler& handler) {
  const bool is_local = is_local_router(*lab_, router);
  if (is_local && processes_.get_state(router) != ProcessState::kRunning) {
    // A paused router finds the signal pending when it resumes, whoever resumes it.
    save_router_changes(router, true, handler);
    return;
  }
  client_->send_call(router, make_changes_call(changes), [=, this](const ApiResult<CommandResult>& reply) {
    if (reply) {
      handler({});
    } else if (reply.error().code != ErrorCode::kUnavailable ||
               (read_clock() >= deadline &&
                (!is_local || processes_.probe_state(router) == ProcessState::kRunning))) {
      handler(tl::unexpected(
          fmt::format("the router {} did not take the change: {}", router, reply.error().message)));
    } else {
      const auto timer = std::make_shared<boost::asio::steady_timer>(*io_, kRetryInterval);
      timer->async_wait([timer, this, is_local, router, changes, deadline, handler](const auto& /*error*/) {
        if (is_local) {
          processes_.probe_state(router);
        }
        send_link_changes(router, changes, deadline, handler);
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
  const auto track_write = [this] {
    ++pending_count_;
    return [this](const Status& result) {
      --pending_count_;
      if (!result && !save_error_) {
        save_error_ = result.error();
      }
    };
  };
  if (std::exchange(has_unsaved_cuts_, false)) {
    worker_.submit_job(
        [directory = lab_->directory, cuts = faults_.list_link_actions()] { write_cuts(directory, cuts); },
        track_write());
  }
  while (!unsaved_changes_.empty()) {
    save_router_changes(std::string(unsaved_changes_.begin()->first), false, track_write());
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

void ActionRunner::open_connections() {
  for (const std::string& router : connected_routers_) {
    const bool is_busy = queues_.contains(router);
    if (!is_busy &&
        (!is_local_router(*lab_, router) || processes_.get_state(router) == ProcessState::kRunning)) {
      ++pending_count_;
      client_->open_connection(router, [this](const ApiResult<Done>& /*result*/) { --pending_count_; });
    }
  }
  // A restart closes a connection, and so does a long silence.
  connection_timer_.expires_after(kConnectionInterval);
  connection_timer_.async_wait([this](const boost::system::error_code& error) {
    if (!error) {
      open_connections();
    }
  });
}

}  // namespace pomona
