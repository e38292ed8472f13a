#include "testbed/driver/driver.h"

#include <fmt/core.h>

#include <numeric>

#include "testbed/driver/event_player.h"
#include "testbed/verify/convergence.h"
#include "testbed/verify/parallel.h"

namespace pomona {
namespace {

constexpr Duration kStartTimeout = std::chrono::seconds(120);
constexpr Duration kConvergencePollInterval = std::chrono::milliseconds(250);

// Initial tunnels leave in waves, so that large tunnels find room before small ones have fragmented it.
constexpr std::size_t kWaveTunnelsPerRouter = 6;
// One thread sends the requests and times the replies, and must not fall behind by the replies' deadline.
constexpr std::size_t kMaxWaveSize = 4000;
constexpr Duration kMaxWaveDuration = std::chrono::seconds(1);
constexpr int kMaxInitialAttempts = 3;

class Driver {
 public:
  Driver(Testbed& testbed, const Workload& workload, const DriverOptions& options)
      : testbed_(testbed),
        workload_(workload),
        options_(options),
        observer_(testbed, workload, options),
        graph_(observer_.get_graph()),
        client_(testbed, graph_, observer_.get_replay()),
        player_(testbed, workload, options, observer_, client_) {}

  tl::expected<Report, std::string> run_workload() {
    if (const auto state = wait_for_rest(testbed_.get_time() + kStartTimeout); !state.disagreement.empty()) {
      observer_.catch_up();
      return tl::unexpected(fmt::format("the network is not ready after {} s: {}", to_seconds(kStartTimeout),
                                        state.disagreement));
    }
    observer_.catch_up();

    report_progress(fmt::format("Requesting {} initial tunnels", workload_.tunnels.size()));
    request_initial_tunnels();
    wait_for_convergence();
    report_.initial_cpu_time = testbed_.measure_resources().cpu_time;
    observer_.catch_up();

    report_progress(fmt::format("{} initial tunnels are up; issuing {} events", report_.initial.acknowledged,
                                workload_.events.size()));
    player_.play_events();

    report_progress("Waiting for convergence, then auditing");
    audit_final_state();
    fill_report();
    return std::move(report_);
  }

 private:
  void report_progress(std::string_view line) const {
    if (options_.report_progress) {
      options_.report_progress(line);
    }
  }

  void request_initial_tunnels() {
    const auto& tunnels = workload_.tunnels;
    std::vector<std::size_t> indices(tunnels.size());
    std::iota(indices.begin(), indices.end(), 0);
    // A tunnel that names another in diverse_from follows it.
    std::ranges::stable_sort(indices, {}, [&](std::size_t index) {
      const TunnelSpec& spec = tunnels[index].spec;
      return std::tuple(!spec.constraints.diverse_from.empty(), spec.priority, -spec.bandwidth_mbps);
    });
    const UnixTime start = testbed_.get_time();
    std::vector<RequestSample> samples(tunnels.size());
    for (int attempt = 0; attempt < kMaxInitialAttempts; ++attempt) {
      send_in_waves(indices, samples);
      std::erase_if(indices, [&](std::size_t index) {
        return !samples[index].error || !is_outcome_unknown(*samples[index].error);
      });
    }
    report_.initial = summarize_requests(samples);
    report_.initial_duration = testbed_.get_time() - start;
  }

  void send_in_waves(std::span<const std::size_t> indices, std::vector<RequestSample>& samples) {
    const std::size_t wave_size = std::min(kWaveTunnelsPerRouter * graph_.get_router_count(), kMaxWaveSize);
    while (!indices.empty()) {
      const auto wave = indices.first(std::min(wave_size, indices.size()));
      indices = indices.subspan(wave.size());
      std::vector<const TunnelRequest*> requests;
      std::ranges::transform(wave, std::back_inserter(requests),
                             [&](std::size_t index) { return &workload_.tunnels[index]; });
      client_.send_tunnels(requests, [&samples, wave](std::size_t offset, const RequestSample& sample) {
        samples[wave[offset]] = sample;
      });
      // A refusal takes seconds, so the next wave does not wait for the last replies.
      observer_.run_until(testbed_.get_time() + kMaxWaveDuration,
                          [&] { return client_.get_pending_count() <= wave_size / 20; });
      observer_.run_until_done([&] { return client_.get_pending_count() <= wave_size; });
    }
    observer_.run_until_done([&] { return client_.get_pending_count() == 0; });
  }

  // Returns the first state at rest, or the first that was queried after `deadline`.
  verify::ConvergenceState wait_for_rest(UnixTime deadline) {
    while (true) {
      const auto expected = verify::make_audit_options(graph_, observer_.get_faults());
      auto state = verify::query_convergence(testbed_, graph_, expected);
      if (state.is_at_rest() || state.queried >= deadline) {
        return state;
      }
      observer_.run_until_time(std::min(deadline, testbed_.get_time() + kConvergencePollInterval));
    }
  }

  [[nodiscard]] UnixTime get_last_input_time() const {
    return std::max(client_.get_last_reply_time(), observer_.get_last_action_time());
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
        fmt::format("{:.1f} s after the last change, {}", to_seconds(state.queried - get_last_input_time()),
                    state.disagreement),
        state.queried);
    return std::nullopt;
  }

  void audit_final_state() {
    auto database_changed = wait_for_convergence();
    const ResourceSample resources = make_resource_sample(testbed_.measure_resources());
    report_.cpu_time = resources.cpu_time;
    report_.pss_mb_per_router = resources.pss_mb_per_router;

    // The network may look at rest while a timer is still to fire. Only an audit after the deadline is final.
    const UnixTime deadline = get_last_input_time() + verify::kConvergenceDeadline;
    const auto options = verify::make_audit_options(graph_, observer_.get_faults());
    UnixTime audit_start = testbed_.get_time();
    auto snapshot = verify::collect_snapshot(testbed_, graph_, options.is_router_expected);
    verify::ViolationLog trial_log;
    verify::audit_snapshot(graph_, snapshot, options, trial_log);
    if (trial_log.get_total_count() > 0) {
      if (audit_start < deadline) {
        observer_.run_until_time(deadline);
        database_changed = wait_for_convergence();
        audit_start = testbed_.get_time();
        snapshot.clear();
        snapshot = verify::collect_snapshot(testbed_, graph_, options.is_router_expected);
      }
      verify::audit_snapshot(graph_, snapshot, options, observer_.get_log());
    }
    finish_history(audit_start, std::move(snapshot));
    if (database_changed) {
      const UnixTime last_change = observer_.get_replay().get_checker().get_findings().last_state_change;
      report_.converged = std::max(Duration(), *database_changed - last_change);
      report_.settled = std::max(Duration(), *database_changed - get_last_input_time());
    }
  }

  void finish_history(UnixTime audit_start, verify::NetworkSnapshot snapshot) {
    HistoryReplay& replay = observer_.get_replay();
    observer_.catch_up();
    replay.replay_items(verify::kEndOfTime);
    if (replay.get_checker().get_findings().last_state_change < audit_start) {
      verify::audit_mirror(replay.get_checker().get_mirror(), snapshot, observer_.get_log());
    }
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

    HistoryReplay& replay = observer_.get_replay();
    const StatusSampler& sampler = observer_.get_sampler();
    const std::vector<CutRecord>& records = replay.get_cuts().get_records();
    report_.cuts.resize(records.size());
    verify::run_in_parallel(records.size(), report_.routers, [&](std::size_t index) {
      report_.cuts[index] = make_cut_report(records[index], sampler);
    });
    report_.congestion = replay.get_congestion().evaluate_episodes();
    report_.drains = replay.get_drains().get_reports();
    report_.counters = sampler.get_totals();

    const verify::HistoryFindings& findings = replay.get_checker().get_findings();
    report_.unexpected_adjacency_losses = format_findings(findings.unexpected_adjacency_losses);
    report_.needless_refusals = format_findings(replay.get_checker().get_requests().get_needless_refusals());
    report_.tunnel_outages = findings.outage_count;
    report_.alarms = findings.alarm_counts;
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
};

}  // namespace

tl::expected<Report, std::string> run_workload(Testbed& testbed, const Workload& workload,
                                               const DriverOptions& options) {
  try {
    return Driver(testbed, workload, options).run_workload();
  } catch (const RunInterrupted&) {
    return tl::unexpected<std::string>("the run was interrupted");
  }
}

}  // namespace pomona
