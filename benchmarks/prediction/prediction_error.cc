// Measures the error of predictions: predicts the cut or the drain of each SRLG, applies it in the simulator,
// and compares.
//
// Usage: prediction_error WORKLOAD cut|drain [SRLG...]
// A cut may also name links, and several names that are separated by commas fail together.
// Without an SRLG it lists those for which the prediction names a tunnel or a race.
#include <fmt/core.h>

#include <algorithm>
#include <sstream>

#include "prediction/cut_prediction.h"
#include "prediction/drain_prediction.h"
#include "simulated_network.h"

namespace pomona {
namespace {

using TunnelMap = std::map<TunnelName, Mbps>;

// The tunnels that a cut leaves down, or that stay on a drain.
struct Expectation {
  TunnelMap tunnels;
  bool has_race = false;
  std::map<TunnelName, std::vector<std::string>> paths;  // Of the tunnels on a cut.
  std::set<TunnelName> at_risk;                          // Of a cut. It includes `tunnels`.
};

std::map<std::string, std::set<std::string>> list_srlg_links(const Topology& topology) {
  std::map<std::string, std::set<std::string>> links;
  for (const TopologyLink& link : topology.links) {
    for (const std::string& srlg : link.srlgs) {
      links[srlg].insert(link.name);
    }
  }
  return links;
}

template <typename Predicate>
TunnelMap select_tunnels(const ReportedNetwork& state, const Predicate& is_selected) {
  TunnelMap tunnels;
  for (const TunnelView& tunnel : state.tunnels) {
    if (const TunnelName name{tunnel.head_end, tunnel.name}; is_selected(name, tunnel)) {
      tunnels.emplace(name, tunnel.spec.bandwidth_mbps);
    }
  }
  return tunnels;
}

class Experiment {
 public:
  Experiment(Simulator& simulator, bool is_cut) : simulator_(simulator), is_cut_(is_cut) {}

  void list_candidates() {
    ReportedNetwork state = read_state(simulator_);
    for (const auto& [srlg, links] : srlg_links_) {
      if (const Expectation expected = predict_outcome(state, srlg);
          expected.has_race || !expected.tunnels.empty()) {
        fmt::print("{} {} {}\n", srlg, expected.tunnels.size(), expected.has_race ? "race" : "exact");
      }
    }
  }

  void measure_error(const std::string& srlg) {
    ReportedNetwork before = read_state(simulator_);
    const Expectation expected = predict_outcome(before, srlg);
    const TunnelMap down_before =
        select_tunnels(before, [](const TunnelName&, const TunnelView& tunnel) { return !tunnel.is_up; });
    set_fault(srlg, true);
    const ReportedNetwork after = read_state(simulator_);
    const TunnelMap actual = select_tunnels(after, [&](const TunnelName& name, const TunnelView& tunnel) {
      return is_cut_ ? !tunnel.is_up && !down_before.contains(name)
                     : std::ranges::find_first_of(tunnel.path, srlg_links_.at(srlg)) != tunnel.path.end();
    });
    set_fault(srlg, false);

    const auto equal_path_count = std::ranges::count_if(after.tunnels, [&](const TunnelView& tunnel) {
      const auto path = expected.paths.find({tunnel.head_end, tunnel.name});
      return path != expected.paths.end() && path->second == tunnel.path;
    });
    TunnelMap common;
    std::ranges::set_intersection(expected.tunnels, actual, std::inserter(common, common.end()));
    const auto describe_tunnels = [](const TunnelMap& tunnels) {
      Mbps total_mbps = 0;
      for (const auto& [name, bandwidth_mbps] : tunnels) {
        total_mbps += bandwidth_mbps;
      }
      return fmt::format("{} ({} Mbit/s)", tunnels.size(), total_mbps);
    };
    fmt::print("{} {}: predicted {}, actual {}, both {}; {} of {} paths\n", srlg,
               expected.has_race ? "race" : "exact", describe_tunnels(expected.tunnels),
               describe_tunnels(actual), describe_tunnels(common), equal_path_count, expected.paths.size());
    if (is_cut_) {
      fmt::print("  {} at risk, and {} others down\n", expected.at_risk.size(),
                 std::ranges::count_if(
                     actual, [&](const auto& entry) { return !expected.at_risk.contains(entry.first); }));
    }
    std::fflush(stdout);
  }

 private:
  [[nodiscard]] std::vector<CutTarget> parse_cut(const std::string& names) const {
    std::vector<CutTarget> targets;
    std::istringstream stream(names);
    for (std::string name; std::getline(stream, name, ',');) {
      targets.push_back({srlg_links_.contains(name) ? CutTargetKind::kSrlg : CutTargetKind::kLink, name});
    }
    return targets;
  }

  Expectation predict_outcome(ReportedNetwork& state, const std::string& srlg) const {
    if (!is_cut_) {
      state.drains = {{DrainKind::kSrlg, srlg}};
      const DrainPrediction prediction = predict_drain(NetworkModel(state), srlg_links_.at(srlg));
      return {
          select_tunnels(state, [&](const TunnelName& name,
                                    const TunnelView&) { return prediction.staying_tunnels.contains(name); }),
          prediction.has_race};
    }
    std::set<std::string> links;
    for (const CutTarget& target : parse_cut(srlg)) {
      links.merge(target.kind == CutTargetKind::kSrlg ? std::set(srlg_links_.at(target.name))
                                                      : std::set{target.name});
    }
    const CutPrediction prediction = predict_cut(NetworkModel(state), links);
    Expectation expected{.has_race = prediction.has_race};
    for (const TunnelIndex index : prediction.down) {
      const ModelTunnel& tunnel = prediction.outcome.get_tunnels()[index];
      expected.tunnels.emplace(tunnel.get_name(), tunnel.view->spec.bandwidth_mbps);
    }
    for (const auto& [index, loss_count] : prediction.at_risk) {
      expected.at_risk.insert(prediction.outcome.get_tunnels()[index].get_name());
    }
    for (const TunnelIndex index : prediction.affected) {
      const ModelTunnel& tunnel = prediction.outcome.get_tunnels()[index];
      std::vector<std::string>& path = expected.paths[tunnel.get_name()];
      for (const EdgeIndex edge : tunnel.edges) {
        path.emplace_back(prediction.outcome.get_graph().get_link_name(edge));
      }
    }
    return expected;
  }

  void set_fault(const std::string& srlg, bool is_active) {
    if (is_cut_) {
      for (const CutTarget& target : parse_cut(srlg)) {
        simulator_.apply_action(is_active ? WorkloadAction(CutAction{target}) : RepairAction{target},
                                [](const auto&) {});
      }
    } else {
      const Drain drain{DrainKind::kSrlg, srlg};
      for (const std::string& router :
           find_drain_routers(drain, simulator_.get_topology(), simulator_.get_faults().get_index())) {
        simulator_.submit_command(router, SetDrain{drain, is_active}, [](const Reply&) {});
      }
    }
    run_for(simulator_, kSettlingTime);
  }

  Simulator& simulator_;
  bool is_cut_;
  std::map<std::string, std::set<std::string>> srlg_links_ = list_srlg_links(simulator_.get_topology());
};

int run_experiment(std::span<const std::string> arguments) {
  if (arguments.size() < 2 || (arguments[1] != "cut" && arguments[1] != "drain")) {
    fmt::print(stderr, "usage: prediction_error WORKLOAD cut|drain [SRLG...]\n");
    return 2;
  }
  const std::unique_ptr<Simulator> simulator = load_workload(arguments[0]);
  if (!simulator) {
    return 2;
  }
  Experiment experiment(*simulator, arguments[1] == "cut");
  if (arguments.size() == 2) {
    experiment.list_candidates();
  }
  for (const std::string& srlg : arguments.subspan(2)) {
    experiment.measure_error(srlg);
  }
  return 0;
}

}  // namespace
}  // namespace pomona

int main(int argc, char** argv) {
  return pomona::run_experiment(std::vector<std::string>(argv + 1, argv + argc));
}
