// `pomona router restart`: restarts routers without an outage, and stops at the first harm.
#include <fmt/core.h>

#include <utility>  // Asio 1.74 needs it first.

#include <boost/asio/io_context.hpp>
#include <thread>

#include "cli/deployment/deployment_commands.h"
#include "cli/deployment/harm_monitor.h"
#include "cli/deployment/restart_schedule.h"

namespace pomona {
namespace {

using RestartClock = std::chrono::steady_clock;

constexpr std::chrono::milliseconds kRestartPollInterval(10);
// A router of 0.3.0 finishes its running query of records while it is silent. So its restart waits until this
// many probes in a row have not queued behind a query of that length.
constexpr int kQuickProbeCount = 2;
constexpr std::chrono::milliseconds kMaxProbeTime(300);

struct RestartOptions {
  std::string router;
  bool selects_all = false;
  std::size_t max_parallel_count = 16;
  double timeout_s = 60;
};

// Returns what a restart of the router, or of one of its replicas, should wait for.
std::optional<std::string> find_unreadiness(const StatusView& status) {
  if (status.is_restarting || !status.is_ready) {
    return status.is_restarting ? fmt::format("{} is restarting", status.name) : status.not_ready_reason;
  }
  const auto replica = std::ranges::find(status.replicas, false, &ReplicaView::is_caught_up);
  return replica == status.replicas.end()
             ? std::nullopt
             : std::optional(
                   fmt::format("the replica {} of {} has not caught up", replica->name, status.name));
}

bool is_replica_caught_up(const StatusView& owner, const std::string& replica) {
  return std::ranges::any_of(
      owner.replicas, [&](const ReplicaView& view) { return view.name == replica && view.is_caught_up; });
}

// One router, from the request until it and the copies that it holds are as before.
class RouterRestart {
 public:
  // `owners` have a copy of their request log on the router.
  RouterRestart(ApiClient& client, std::string router, std::vector<std::string> owners)
      : client_(client), router_(std::move(router)), owners_(std::move(owners)) {}

  // Makes the next call, unless one is open. This object must outlive its calls.
  void advance() {
    if (has_open_call_ || is_finished()) {
      return;
    }
    if (old_status_ && !old_status_->counters.contains("restarts_given_up") &&
        quick_probe_count_ < kQuickProbeCount) {
      probe_queries();
    } else if (old_status_ && !is_requested_) {
      send_call(router_, make_command_call(RestartRouter{}), [this](const Reply& reply) {
        // Without an answer, the status shows whether the restart has begun.
        is_requested_ = reply || reply.error().code == ErrorCode::kUnavailable;
        if (!reply) {
          (is_outcome_unknown(reply.error().code) ? awaited_ : error_) = reply.error().message;
        }
      });
    } else {
      send_call(new_status_ ? owners_.back() : router_, make_status_call(),
                [this](const ApiResult<StatusView>& status) {
                  status ? handle_status(*status) : void(awaited_ = status.error().message);
                });
    }
  }

  void enforce_timeout(Duration timeout) {
    if (!has_open_call_ && !is_finished() && get_elapsed_time() > timeout) {
      error_ = fmt::format("after {} s, {}", timeout / std::chrono::seconds(1), awaited_);
    }
  }

  [[nodiscard]] bool is_finished() const { return !error_.empty() || (new_status_ && owners_.empty()); }
  [[nodiscard]] const std::string& get_error() const { return error_; }
  // Requires a finish without an error.
  [[nodiscard]] Json describe_result() const {
    return {{"router", router_},
            {"boot_id", format_hex(new_status_->boot_id)},
            {"version", new_status_->version},
            {"duration_ms", get_elapsed_time() / std::chrono::milliseconds(1)}};
  }

 private:
  template <typename Value>
  void send_call(const std::string& router, ApiCall<Value> call, auto handle_result) {
    has_open_call_ = true;
    client_.send_call(router, std::move(call), [this, handle_result](const ApiResult<Value>& result) {
      has_open_call_ = false;
      handle_result(result);
    });
  }

  void probe_queries() {
    awaited_ = "a report is running there, which its restart would wait for";
    send_call(router_, make_changes_call({.limit = 1}),
              [this, deadline = RestartClock::now() + kMaxProbeTime](const ApiResult<ChangeList>& changes) {
                quick_probe_count_ = changes && RestartClock::now() < deadline ? quick_probe_count_ + 1 : 0;
                awaited_ = changes ? awaited_ : changes.error().message;
              });
  }

  void handle_status(const StatusView& status) {
    if (new_status_) {
      awaited_ = fmt::format("its copy for {} has not caught up", owners_.back());
      owners_.resize(owners_.size() - (is_replica_caught_up(status, router_) ? 1 : 0));
    } else if (status.is_restarting) {
      awaited_ = "it is still restarting";
    } else if (!old_status_) {
      old_status_ = status;
      error_ = status.not_ready_reason;
    } else if (!status.restart_error.empty() || status.boot_id == old_status_->boot_id) {
      error_ = "it still runs its previous program: " +
               (status.restart_error.empty() ? awaited_ : status.restart_error);
    } else if (!status.configuration_error.empty()) {
      error_ = "it has restarted, but has refused its file: " + status.configuration_error;
    } else if (!status.is_ready) {
      awaited_ = status.not_ready_reason;
    } else if (std::ranges::all_of(old_status_->replicas, [&](const ReplicaView& old) {
                 return !old.is_caught_up || is_replica_caught_up(status, old.name);
               })) {
      new_status_ = status;
    } else {
      awaited_ = "a replica has not caught up";
    }
  }

  [[nodiscard]] RestartClock::duration get_elapsed_time() const { return RestartClock::now() - start_time_; }

  ApiClient& client_;
  std::string router_;
  std::vector<std::string> owners_;  // Those whose copy has not been seen caught up again.
  RestartClock::time_point start_time_ = RestartClock::now();
  std::optional<StatusView> old_status_;
  std::optional<StatusView> new_status_;
  int quick_probe_count_ = 0;
  bool is_requested_ = false;
  bool has_open_call_ = false;
  std::string awaited_;
  std::string error_;
};

class RestartRun {
 public:
  RestartRun(Application& application, const RestartOptions& options)
      : application_(application),
        options_(options),
        client_(require_value(
            ApiClient::create(io_, application.get_inventory(), application.get_client_options()))) {}

  ExitStatus restart_routers() {
    RestartSchedule schedule = options_.selects_all ? plan_all_routers() : plan_one_router();
    RouterErrors unanswered;
    HarmMonitor monitor(*client_,
                        query_routers(application_, list_answering_names(),
                                      make_events_call(HarmMonitor::make_first_query()), unanswered));
    do {
      collect_finished_restarts(schedule);
      stop_cause_ = stop_cause_ ? stop_cause_ : monitor.get_harm();
      start_restarts(schedule);
      for (auto& [router, restart] : restarts_) {
        restart.advance();
      }
      io_.restart();
      io_.run_for(kRestartPollInterval);
    } while (!restarts_.empty());
    monitor.read_remaining_events();
    return print_outcome(stop_cause_ ? stop_cause_ : monitor.get_harm());
  }

 private:
  RestartSchedule plan_one_router() {
    select_routers(application_, options_.router);
    RouterErrors unanswered;
    statuses_ = query_routers(application_, select_routers(application_), make_status_call(), unanswered);
    if (unanswered.contains(options_.router)) {
      throw CliError(unanswered.at(options_.router));
    }
    router_count_ = 1;
    return {{*statuses_.find(options_.router)}, {}};
  }

  // The restarts of an interrupted run may still be ending.
  RestartSchedule plan_all_routers() {
    constexpr std::chrono::seconds kSettlingTime(10);
    for (const auto deadline = RestartClock::now() + kSettlingTime; const auto cause = read_statuses();) {
      if (RestartClock::now() > deadline) {
        throw CliError(ExitStatus::kFailed, "no router was restarted: " + *cause);
      }
      std::this_thread::sleep_for(20 * kRestartPollInterval);
    }
    RouterErrors unanswered;
    const LinksByRouter links = query_network_links(application_, unanswered, /*includes_reservations=*/true);
    if (!unanswered.empty()) {
      print_unanswered_routers(unanswered);
      throw CliError(ExitStatus::kFailed,
                     "no router was restarted, since the paths of some tunnels are unknown");
    }
    router_count_ = statuses_.size();
    return {statuses_, links};
  }

  // Returns why not every router may restart now.
  std::optional<std::string> read_statuses() {
    RouterErrors unanswered;
    statuses_ = query_routers(application_, select_routers(application_), make_status_call(), unanswered);
    if (!unanswered.empty()) {
      return unanswered.begin()->second.message;
    }
    for (const auto& [router, status] : statuses_) {
      if (auto cause = find_unreadiness(status)) {
        return cause;
      }
    }
    return std::nullopt;
  }

  [[nodiscard]] std::vector<std::string> list_answering_names() const {
    std::vector<std::string> names;
    std::ranges::transform(statuses_, std::back_inserter(names),
                           [](const auto& entry) { return entry.first; });
    return names;
  }

  void start_restarts(RestartSchedule& schedule) {
    while (!stop_cause_ && restarts_.size() < options_.max_parallel_count) {
      const std::optional<std::string> router = schedule.start_next_router();
      if (!router) {
        return;
      }
      std::vector<std::string> owners = list_answering_names();
      std::erase_if(owners, [&](const std::string& owner) {
        return !is_replica_caught_up(statuses_.at(owner), statuses_.at(*router).name);
      });
      restarts_.try_emplace(*router, *client_, *router, std::move(owners));
    }
  }

  void collect_finished_restarts(RestartSchedule& schedule) {
    std::erase_if(restarts_, [&](auto& entry) {
      auto& [router, restart] = entry;
      if (!restart.is_finished()) {
        return false;
      }
      schedule.finish_router(router);
      if (!restart.get_error().empty()) {
        stop_cause_ = stop_cause_.value_or(fmt::format("{}: {}", router, restart.get_error()));
      } else {
        print_progress(results_.emplace_back(restart.describe_result()));
      }
      return true;
    });
    for (auto& [router, restart] : restarts_) {
      restart.enforce_timeout(convert_seconds(options_.timeout_s));
    }
  }

  void print_progress(const Json& result) const {
    if (!application_.get_options().is_json) {
      print_line(escape_for_terminal(
          fmt::format("{}Restarted {} in {} ms; it runs {}.",
                      options_.selects_all ? fmt::format("[{}/{}] ", results_.size(), router_count_) : "",
                      result["router"].get<std::string>(), result["duration_ms"].get<std::int64_t>(),
                      result["version"].get<std::string>())));
    }
  }

  [[nodiscard]] ExitStatus print_outcome(const std::optional<std::string>& stop_cause) const {
    if (application_.get_options().is_json) {
      print_line(
          format_json({{"restarted", results_}, {"stop_cause", stop_cause ? Json(*stop_cause) : Json()}}));
    } else if (stop_cause) {
      print_error_line(escape_for_terminal(options_.selects_all
                                               ? fmt::format("pomona: stopped after {} of {} routers: {}",
                                                             results_.size(), router_count_, *stop_cause)
                                               : "pomona: " + *stop_cause));
    }
    return stop_cause ? ExitStatus::kFailed : ExitStatus::kDone;
  }

  Application& application_;
  const RestartOptions& options_;
  boost::asio::io_context io_;
  std::unique_ptr<ApiClient> client_;
  std::map<std::string, StatusView> statuses_;  // From before the first restart.
  std::size_t router_count_ = 0;
  std::map<std::string, RouterRestart> restarts_;
  Json::array_t results_;
  std::optional<std::string> stop_cause_;
};

}  // namespace

void add_restart_command(Application& application) {
  const auto options = std::make_shared<RestartOptions>();
  CLI::App& command = application.add_command(
      application.add_group("router", "Inspect and maintain routers"), "restart",
      "Restart with the program and the configuration on the disk, and interrupt no tunnel",
      [&application, options] {
        if (options->router.empty() && !options->selects_all) {
          throw CliError(ExitStatus::kUsage, "name a ROUTER, or pass --all");
        }
        return RestartRun(application, *options).restart_routers();
      });
  CLI::Option* router = command.add_option("ROUTER", options->router, "The router to restart");
  CLI::Option* all =
      command.add_flag("--all", options->selects_all, "Restart every router")->excludes(router);
  command.add_option("--parallel", options->max_parallel_count, "The most routers that restart side by side")
      ->type_name("N")
      ->check(CLI::Range(1, 1000))
      ->capture_default_str()
      ->needs(all);
  command.add_option("--timeout", options->timeout_s, "The longest wait for one router")
      ->type_name("SECONDS")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
}

}  // namespace pomona
