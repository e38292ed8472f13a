#include "testbed/driver/driver.h"

#include <fmt/core.h>

#include "testbed/driver/cut_evaluation.h"
#include "testbed/driver/event_player.h"
#include "testbed/driver/host_completions.h"
#include "testbed/driver/initial_load.h"
#include "verify/checks/convergence.h"
#include "verify/checks/live_audit.h"
#include "verify/checks/parallel.h"
#include "verify/checks/settled_audit.h"

namespace pomona {
namespace {

constexpr Duration kStartTimeout = std::chrono::seconds(120);
constexpr Duration kConvergencePollInterval = std::chrono::milliseconds(250);

class Driver {
 public:
  Driver(Testbed& testbed, const Workload& workload, const DriverOptions& options)
      : testbed_(testbed),
        workload_(workload),
        options_(options),
        observer_(testbed, workload, options),
        graph_(observer_.get_graph()),
        client_(testbed, graph_, observer_.get_replay_worker()),
        player_(testbed, workload, options, observer_, client_) {}

  tl::expected<Report, std::string> run_workload() {
    report_progress("Waiting until the routers are ready, and reading their state");
    if (const auto state = wait_for_rest(testbed_.get_time() + kStartTimeout); !state.disagreement.empty()) {
      observer_.catch_up();
      return tl::unexpected(fmt::format("the network is not ready after {} s: {}", to_seconds(kStartTimeout),
                                        state.disagreement));
    }
    observer_.catch_up();
    observer_.record_replicas();
    start_time_ = testbed_.get_time();
    report_.earlier_adjacency_losses = get_counter_total("adjacency_losses");

    report_progress(fmt::format("Requesting {} initial tunnels", workload_.tunnels.size()));
    const UnixTime load_start = testbed_.get_time();
    InitialLoadReport load = request_initial_tunnels(options_, observer_, client_, workload_.tunnels);
    report_.initial = std::move(load.requests);
    report_.initial_retries = std::move(load.retries);
    report_.initial_hosts = std::move(load.hosts);
    report_.initial_duration = testbed_.get_time() - load_start;
    wait_for_convergence();
    const ResourceUsage initial_usage = testbed_.measure_resources();
    observer_.catch_up();
    report_.initial_cpu_time = get_cpu_time(initial_usage);

    report_progress(fmt::format("{} initial tunnels are up; issuing {} events", report_.initial.acknowledged,
                                workload_.events.size()));
    player_.play_events();
    report_.origin = observer_.get_origin();
    report_.initial_at = load_start - report_.origin;

    report_progress("Waiting for convergence, then auditing");
    audit_final_state();
    report_progress("The routers are no longer needed; running the planners");
    fill_report();
    if (is_interrupted()) {
      return tl::unexpected<std::string>("the run was interrupted");
    }
    return std::move(report_);
  }

 private:
  [[nodiscard]] bool is_interrupted() const { return options_.is_interrupted && options_.is_interrupted(); }

  void report_progress(std::string_view line) const {
    if (options_.report_progress) {
      options_.report_progress(line);
    }
  }

  HistoryReplay& wait_for_replay() { return observer_.get_replay_worker().wait_for_replay(); }

  [[nodiscard]] std::uint64_t get_counter_total(const std::string& name) {
    const Counters& totals = observer_.get_sampler().get_totals();
    return totals.contains(name) ? totals.at(name) : 0;
  }

  // The routers of other hosts report their CPU time in the latest status sweep.
  [[nodiscard]] Duration get_cpu_time(const ResourceUsage& local_usage) {
    return testbed_.get_properties().has_remote_routers ? Duration(get_counter_total("cpu_time_us"))
                                                        : local_usage.cpu_time;
  }

  // Returns the first state at rest, or the first that was queried after `deadline`.
  verify::ConvergenceState wait_for_rest(UnixTime deadline) {
    while (true) {
      auto expected = verify::make_audit_options(graph_, observer_.get_faults());
      expected.requires_exact_databases = options_.other_client_prefix.empty();
      auto state = verify::query_convergence(testbed_, graph_, expected);
      if (state.is_at_rest() || state.queried >= deadline) {
        return state;
      }
      // One busy router shows that the network is not at rest, and saves a query to each of the others.
      do {
        observer_.run_until_time(std::min(deadline, testbed_.get_time() + kConvergencePollInterval));
      } while (state.busy_router && testbed_.get_time() < deadline &&
               verify::is_router_busy(testbed_, *state.busy_router, expected));
    }
  }

  [[nodiscard]] UnixTime get_last_input_time() const {
    return std::max({start_time_, client_.get_last_reply_time(), observer_.get_last_action_time()});
  }

  // Returns the time of the last change of any database, or nullopt if P4's deadline passed without
  // agreement.
  std::optional<UnixTime> wait_for_convergence() {
    const auto state = wait_for_rest(get_last_input_time() + verify::kConvergenceDeadline);
    if (state.disagreement.empty()) {
      return state.database_changed;
    }
    observer_.get_log().add_violation(
        verify::kOneMap,
        fmt::format("{:.1f} s after the last change, {}; {}",
                    to_seconds(state.queried - get_last_input_time()), state.disagreement, state.diagnosis),
        state.queried);
    return std::nullopt;
  }

  void audit_final_state() {
    auto database_changed = wait_for_convergence();
    const ResourceUsage usage = testbed_.measure_resources();
    observer_.catch_up();
    report_.cpu_time = get_cpu_time(usage);
    report_.pss_mb_per_router = make_resource_sample(usage).pss_mb_per_router;

    // The network may look at rest while a timer is still to fire. Only an audit after the deadline is final.
    const UnixTime deadline = get_last_input_time() + verify::kConvergenceDeadline;
    const bool is_final = testbed_.get_time() >= deadline && options_.other_client_prefix.empty();
    verify::ViolationLog trial_log;
    verify::NetworkSnapshot snapshot = audit_network(is_final ? observer_.get_log() : trial_log);
    if (trial_log.get_total_count() > 0) {
      report_progress("The network is not settled; auditing again after the convergence deadline");
      const UnixTime other_write = get_last_other_client_write();
      observer_.run_until_time(std::max(deadline, other_write + verify::kConvergenceDeadline));
      database_changed = wait_for_convergence();
      snapshot.clear();
      observer_.catch_up();
      snapshot = get_last_other_client_write() == other_write ? audit_network(observer_.get_log())
                                                              : audit_under_churn();
    }
    finish_history(std::move(snapshot));
    if (database_changed) {
      const UnixTime last_change = wait_for_replay().get_checker().get_findings().last_state_change;
      report_.converged = std::max(Duration(), *database_changed - last_change);
      report_.settled = std::max(Duration(), *database_changed - get_last_input_time());
    }
  }

  UnixTime get_last_other_client_write() {
    return wait_for_replay().get_checker().get_findings().last_other_client_write;
  }

  // Another client never lets the network settle.
  verify::NetworkSnapshot audit_under_churn() {
    const verify::AuditOptions expected = verify::make_audit_options(graph_, observer_.get_faults());
    std::vector<std::string> running_routers;
    verify::LiveAuditOptions options{.wait_timeout = verify::kConvergenceDeadline};
    for (verify::RouterIndex router = 0; router < graph_.get_router_count(); ++router) {
      if (expected.is_router_expected[router]) {
        running_routers.push_back(graph_.get_router_name(router));
      } else {
        options.absent_routers.insert(graph_.get_router_name(router));
      }
    }
    for (verify::Violation& violation :
         verify::audit_live_network(testbed_, running_routers, options).violations) {
      observer_.get_log().add_violation(violation.promise, std::move(violation.message));
    }
    return verify::collect_snapshot(testbed_, graph_, expected.is_router_expected);
  }

  verify::NetworkSnapshot audit_network(verify::ViolationLog& log) {
    const auto catch_up_after = [this](Duration duration) -> verify::HistoryChecker& {
      observer_.run_until_time(testbed_.get_time() + duration);
      observer_.catch_up();
      return wait_for_replay().get_checker();
    };
    return verify::audit_settled_network(
        {testbed_, std::bind_front(&Testbed::submit_command, &testbed_), catch_up_after},
        verify::make_audit_options(graph_, observer_.get_faults()), log);
  }

  void finish_history(verify::NetworkSnapshot snapshot) {
    const UnixTime end = testbed_.get_time();
    observer_.catch_up();
    observer_.get_collector().check_completeness(end);
    HistoryReplay& replay = wait_for_replay();
    replay.replay_items(verify::kEndOfTime);
    const UnixTime now = testbed_.get_time();
    for (verify::RouterIndex router = 0; router < snapshot.size(); ++router) {
      if (auto& tunnels = snapshot[router].tunnels) {
        const auto up_count = static_cast<std::size_t>(std::ranges::count_if(*tunnels, &TunnelView::is_up));
        report_.up_tunnels += up_count;
        report_.down_tunnels += tunnels->size() - up_count;
        replay.add_item(now, verify::TunnelsSnapshot{router, now, std::move(*tunnels)});
      }
    }
    replay.finish_history(now);
  }

  CutReport make_cut_report(const CutRecord& record, const StatusSampler& sampler) const {
    CutReport cut = evaluate_cut(graph_, record, testbed_.get_properties().has_link_delay);
    const UnixTime restored = std::min(record.time, observer_.get_origin() + record.at) + record.window;
    cut.requests = player_.summarize_overlapping_requests(record.time, restored);
    cut.hosts = find_cut_completions(graph_, options_, record);
    cut.cost = sampler.compute_delta(record.time, restored);
    if (const StatusSweep* sweep =
            sampler.find_last_sweep(restored, record.next_topology_change.value_or(verify::kEndOfTime))) {
      cut.routes_converged = std::max(Duration(), sweep->routes_changed - record.time);
    }
    return cut;
  }

  [[nodiscard]] std::vector<std::string> format_findings(std::span<const verify::Finding> findings) const {
    std::vector<std::string> lines;
    for (const auto& [time, message] : findings) {
      lines.push_back(fmt::format("at {:.3f} s: {}", to_seconds(time - observer_.get_origin()), message));
    }
    return lines;
  }

  void fill_report() {
    const TestbedProperties properties = testbed_.get_properties();
    report_.workload = workload_.topology.name;
    report_.is_simulated = properties.is_simulated;
    report_.routers = graph_.get_router_count();
    report_.links = graph_.get_link_count();
    report_.cores = properties.core_count;
    player_.fill_report(report_);

    HistoryReplay& replay = wait_for_replay();
    const StatusSampler& sampler = observer_.get_sampler();
    const std::vector<CutRecord>& records = replay.get_cuts().get_records();
    report_.cuts.resize(records.size());
    verify::run_in_parallel(records.size(), report_.routers, [&](std::size_t index) {
      if (!is_interrupted()) {
        report_.cuts[index] = make_cut_report(records[index], sampler);
      }
    });
    report_.congestion = replay.get_congestion().evaluate_episodes();
    report_.drains = replay.get_drains().get_reports();
    report_.counters = sampler.get_totals();

    const verify::HistoryFindings& findings = replay.get_checker().get_findings();
    report_.unexpected_adjacency_losses =
        format_findings(replay.get_checker().get_causes().get_adjacency_losses());
    report_.needless_refusals = format_findings(replay.get_checker().get_requests().get_needless_refusals());
    report_.tunnel_outages = findings.outage_count;
    report_.alarms = findings.alarm_counts;
    report_.observation.max_client_delay = client_.get_max_client_delay();
    report_.observation.event_count = findings.event_count;
    report_.observation.missed_event_count = observer_.get_collector().get_missed_event_count();
    report_.observation.gap_count = observer_.get_collector().get_gap_count();
    for (const auto& [promise, message, time] : observer_.get_log().get_violations()) {
      report_.violations.push_back(
          {promise, message, time ? std::optional(*time - observer_.get_origin()) : std::nullopt});
    }
    report_.violation_count = observer_.get_log().get_total_count();
  }

  Testbed& testbed_;
  const Workload& workload_;
  const DriverOptions& options_;
  Observer observer_;
  const verify::NetworkGraph& graph_;
  RequestClient client_;
  EventPlayer player_;
  Report report_;
  UnixTime start_time_;  // When the routers were ready.
};

}  // namespace

tl::expected<Report, std::string> run_workload(Testbed& testbed, const Workload& workload,
                                               const DriverOptions& options) {
  return Driver(testbed, workload, options).run_workload();
}

}  // namespace pomona
