#include "cli/tunnel/dry_run.h"

#include <algorithm>

namespace pomona {
namespace {

// The work of one execution besides its requests. See kMaxSearchEffort for the unit.
constexpr std::uint64_t kEffortPerSavedTunnel = 5;
constexpr std::uint64_t kEffortPerBackupPath = 100;

class ModelTarget : public ChangeTarget {
 public:
  ModelTarget(RequestModel& model, const ReportedNetwork& reported) : model_(model), reported_(reported) {}

  void send_requests(std::span<RouterRequest* const> requests) override { model_.answer_requests(requests); }

  ApiResult<TunnelView> read_tunnel(const TunnelName& /*name*/) override {
    return make_error(ErrorCode::kNotFound, "the model has no other client, so it needs no single reads");
  }

  std::vector<TunnelView> read_tunnels(const std::vector<std::string>& head_ends,
                                       RouterErrors& /*unanswered*/) override {
    const std::set<std::string_view> names(head_ends.begin(), head_ends.end());
    std::vector<TunnelView> tunnels = model_.read_tunnels();
    std::erase_if(tunnels, [&](const TunnelView& tunnel) { return !names.contains(tunnel.head_end); });
    return tunnels;
  }

  LinksByRouter read_links(const std::vector<std::string>& routers, RouterErrors& /*unanswered*/) override {
    const std::set<std::string_view> names(routers.begin(), routers.end());
    LinksByRouter links = model_.read_links();
    std::erase_if(links, [&](const auto& entry) { return !names.contains(entry.first); });
    return links;
  }

  ReportedNetwork read_network() override {
    return {.links = model_.read_links(), .tunnels = model_.read_tunnels(), .drains = reported_.drains};
  }

  [[nodiscard]] Duration get_elapsed_time() const override { return elapsed_time_; }

  void sleep_for(Duration duration) override {
    elapsed_time_ += duration;
    model_.wait_for_restorations();
  }

  void wait_for_restorations(std::span<const TunnelName> tunnels) override {
    model_.wait_for_restorations(tunnels);
  }

 private:
  RequestModel& model_;
  const ReportedNetwork& reported_;
  Duration elapsed_time_{};
};

template <typename Map>
void add_differing_keys(const Map& first, const Map& second, std::set<std::size_t>& keys) {
  for (const auto& [one, other] : {std::pair(&first, &second), std::pair(&second, &first)}) {
    for (const auto& [key, value] : *one) {
      if (!other->contains(key)) {
        keys.insert(key);
      }
    }
  }
}

void add_marginless_rows(const ChangeJob& job, RequestModel& model, const RouterErrors& unanswered,
                         ChangeResults& results) {
  std::vector<std::size_t> admitted_rows;
  for (std::size_t index = 0; index < job.plan.rows.size(); ++index) {
    const TunnelRequest& row = job.plan.rows[index].request;
    if (unanswered.contains(row.head_end)) {
      continue;
    }
    if (results.row_errors.contains(index) || results.down_reasons.contains(index)) {
      if (!model.has_refusal_margin({.name = row.name, .head_end = row.head_end, .spec = row.spec})) {
        results.uncertain_rows.insert(index);
      }
    } else if (results.standby_reasons.contains(index) ||
               (!job.options.paths.empty() && !job.options.paths.contains({row.head_end, row.name}) &&
                model.has_had_shortage())) {
      // A missing standby has no margin, and the restore may release a tunnel that was down in the backup.
      results.uncertain_rows.insert(index);
    } else if (needs_path(row, job.network) || job.options.is_backup) {
      admitted_rows.push_back(index);
    }
  }
  const bool has_uncertain_refusal = !results.uncertain_rows.empty();
  for (const std::size_t index : admitted_rows) {
    const TunnelRequest& row = job.plan.rows[index].request;
    if (!model.has_admission_margin({row.head_end, row.name}, has_uncertain_refusal) ||
        !model.has_admission_margin({row.head_end, row.spec.constraints.diverse_from},
                                    has_uncertain_refusal)) {
      results.uncertain_rows.insert(index);
    }
  }
}

// A restore does not wait for a victim that was down in the backup, so it may end before that one has
// returned.
void add_unawaited_victims(const ChangeJob& job, ChangeResults& results) {
  for (std::size_t index = 0; !job.options.paths.empty() && index < job.plan.rows.size(); ++index) {
    const TunnelName name{job.plan.rows[index].request.head_end, job.plan.rows[index].request.name};
    if (results.victims.contains(name) && !job.options.paths.contains(name)) {
      results.uncertain_rows.insert(index);
    }
  }
}

}  // namespace

ChangeResults predict_changes(const ChangeJob& job, const ReportedNetwork& reported,
                              RequestModelOptions options, const RouterErrors& unanswered,
                              const std::function<void(RequestModel&)>& inspect_run) {
  ChangePlan plan = job.plan;
  plan.confirmations.clear();  // They change nothing.
  ChangeJob model_job{plan, job.network, job.options};
  for (const TunnelRow& row : plan.rows) {
    options.new_tunnels.push_back({row.request.head_end, row.request.name});
  }
  RequestModel model(reported, std::move(options));
  const auto execute_plan = [&] {
    ModelTarget target(model, reported);
    RouterErrors skipped_routers = unanswered;
    model.add_effort((kEffortPerSavedTunnel * job.network.tunnels.size()) +
                     (kEffortPerBackupPath * job.options.paths.size()));
    ChangeResults run_results = submit_changes(target, model_job, skipped_routers);
    // A reply names only the request's own victims, and not those of their restorations.
    for (const TunnelIndex victim : model.get_head_ends().get_victims()) {
      run_results.victims.insert(model.get_head_ends().get_model().get_tunnels()[victim].get_name());
    }
    if (inspect_run) {
      inspect_run(model);
    }
    return run_results;
  };
  ChangeResults results = execute_plan();
  while (model.start_random_run()) {
    ChangeResults other = execute_plan();
    add_differing_keys(results.row_errors, other.row_errors, results.uncertain_rows);
    add_differing_keys(results.down_reasons, other.down_reasons, results.uncertain_rows);
    add_differing_keys(results.standby_reasons, other.standby_reasons, results.uncertain_rows);
    results.victims.merge(other.victims);
  }
  add_unawaited_victims(job, results);
  if (model.needs_margin()) {
    add_marginless_rows(job, model, unanswered, results);
  }
  return results;
}

}  // namespace pomona
