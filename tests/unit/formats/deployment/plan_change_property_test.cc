// Random sequences of `config generate`, against a model of the processes and of the copies on their disks.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <random>

#include "formats/deployment/plan_change.h"

namespace pomona {
namespace {

constexpr unsigned kSeedCount = 600;
constexpr int kStepCount = 14;

struct ModelRouter {
  ApiLocation api;
  std::uint64_t generation = 0;
  std::size_t link_count = 0;
  CopyAddresses copies;  // The machines that have its log.
  bool is_silent = false;
};

// The routers form a full mesh, and a disk belongs to an address.
class DeploymentModel {
 public:
  explicit DeploymentModel(unsigned seed) : random_(seed) {
    for (std::size_t index = draw_index(4) + 4; index > 0; --index) {
      add_host();
    }
    for (std::size_t index = draw_index(8) + 8; index > 0; --index) {
      add_router();
    }
    EXPECT_EQ(generate_plan(), std::nullopt);
    roll_out_plan();
  }

  std::size_t draw_index(std::size_t count) { return random_() % count; }
  void add_host() { inputs_.hosts.push_back({.name = make_name("h"), .address = make_name("x")}); }
  void add_router() { inputs_.topology.routers.push_back({.name = make_name("r")}); }
  void rename_host() { draw_host().name = make_name("h"); }
  void readdress_host() { draw_host().address = make_name("x"); }
  void change_base_port() {
    inputs_.base_port += 100;
    may_change_ports_ = true;
  }

  void remove_host() {
    if (inputs_.hosts.size() > 4) {
      std::swap(draw_host(), inputs_.hosts.back());
      inputs_.hosts.pop_back();
    }
  }

  void renumber_hosts() {
    may_change_ports_ = true;
    for (std::size_t index = draw_index(inputs_.hosts.size()); index > 0; --index) {
      std::swap(inputs_.hosts[index].name, inputs_.hosts[index - 1].name);
    }
  }

  void remove_router() {
    if (std::vector<TopologyRouter>& routers = inputs_.topology.routers; routers.size() > 6) {
      std::swap(routers[draw_index(routers.size())], routers.back());
      inputs_.removed_routers.push_back(routers.back());
      routers.pop_back();
    }
  }

  void return_router() {
    if (!inputs_.removed_routers.empty()) {
      inputs_.topology.routers.push_back(inputs_.removed_routers.back());
      inputs_.removed_routers.pop_back();
    }
  }

  [[nodiscard]] bool has_returning_router() const {
    return !list_returning_routers(plan_, inputs_.topology).empty();
  }

  void silence_routers(std::size_t percent) {
    for (auto& [name, router] : running_) {
      router.is_silent = draw_index(100) < percent;
    }
    // A removed router that is silent counts as retired.
    std::erase_if(running_, [&](const auto& entry) {
      return entry.second.is_silent && !rolled_out_routers_.contains(entry.first);
    });
  }

  // Returns the cause, and undoes the edits of the inputs, if the change needs consent.
  std::optional<std::string> generate_plan() {
    std::map<std::string, std::size_t> link_counts;
    for (const auto& [router, placement] : plan_.routers) {
      link_counts[router] = plan_.routers.size() - 1;
    }
    PlanChange change =
        make_plan_change(plan_, {inputs_.base_port, inputs_.hosts}, inputs_.topology, link_counts,
                         [this](const RouterApis& apis) { return make_reports(apis); })
            .value();
    if (change.data_loss) {
      inputs_ = accepted_inputs_;
      return change.data_loss;
    }
    plan_ = std::move(change.plan);
    accepted_inputs_ = inputs_;
    return std::nullopt;
  }

  // Checks that every running router would take the plan, and keep each acknowledged write.
  void check_plan() const {
    for (const auto& [owner, router] : running_) {
      if (!plan_.routers.contains(owner)) {
        continue;
      }
      const CopyAddresses planned = list_copies(owner);
      const auto is_lost = [&](const auto& copy) { return std::ranges::count(planned, copy) == 0; };
      const auto is_removed = [&](const auto& copy) { return !planned.contains(copy.first); };
      const auto is_moved = [&](const auto& copy) { return is_lost(copy) && !is_removed(copy); };
      const auto is_removed_while_connected = [&](const auto& copy) {
        return is_removed(copy) && !has_been_silent_ && running_.contains(copy.first) &&
               running_.at(copy.first).api.address == copy.second &&
               std::ranges::count(plan_.hosts, copy.second, &Host::address) > 0 &&
               (!plan_.routers.contains(copy.first) ||
                get_api_endpoint(plan_, copy.first).host == copy.second);
      };
      EXPECT_EQ(plan_.routers.at(owner).generation, router.generation) << owner;
      EXPECT_LE(std::ranges::count_if(router.copies, is_lost), 2) << owner;
      EXPECT_LE(std::ranges::count_if(router.copies, is_removed), 1) << owner;
      EXPECT_FALSE(planned.at(owner) == router.api.address && std::ranges::any_of(router.copies, is_moved) &&
                   std::ranges::any_of(router.copies, is_removed_while_connected))
          << owner << " refuses its file";
    }
  }

  // Checks that no process has to give up its ports, unless the base port has changed or hosts have exchanged
  // names.
  void check_ports() const {
    for (const auto& [name, placement] : plan_.routers) {
      const ApiLocation api = get_api_location(plan_, name);
      for (const auto& [running_name, router] : running_) {
        EXPECT_TRUE(may_change_ports_ || api.address != router.api.address ||
                    (api.port == router.api.port) == (name == running_name))
            << name << " and " << running_name;
      }
    }
  }

  void roll_out_plan(bool stops_removed_routers = true) {
    rolled_out_routers_ = plan_.routers;
    if (stops_removed_routers) {
      running_.clear();
      may_change_ports_ = false;
    }
    has_been_silent_ = false;
    for (const auto& [name, placement] : plan_.routers) {
      running_[name] = {get_api_location(plan_, name), placement.generation, plan_.routers.size() - 1,
                        list_copies(name)};
    }
  }

  // Reloads some of the routers that need no other router to start or to move.
  void roll_out_partially() {
    for (auto& [name, router] : running_) {
      const auto is_running = [&](const auto& copy) {
        return running_.contains(copy.first) &&
               running_.at(copy.first).api == get_api_location(plan_, copy.first);
      };
      if (plan_.routers.contains(name) && std::ranges::all_of(list_copies(name), is_running) &&
          draw_index(2) == 0) {
        router.copies = list_copies(name);
      }
    }
  }

  void pass_gate() {
    plan_ = confirm_rollout(plan_, [this](const RouterApis& apis) { return make_reports(apis); });
    EXPECT_FALSE(has_unconfirmed_rollout(plan_));
  }

 private:
  struct Inputs {
    std::uint32_t base_port = 10'000;
    std::vector<Host> hosts;
    Topology topology;
    std::vector<TopologyRouter> removed_routers;
  };

  std::string make_name(std::string_view prefix) { return fmt::format("{}{}", prefix, ++name_count_); }
  Host& draw_host() { return inputs_.hosts[draw_index(inputs_.hosts.size())]; }

  [[nodiscard]] CopyAddresses list_copies(const std::string& owner) const {
    CopyAddresses copies{{owner, get_api_endpoint(plan_, owner).host}};
    for (const std::string& replica : plan_.routers.at(owner).replicas) {
      copies[replica] = get_api_endpoint(plan_, replica).host;
    }
    return copies;
  }

  RouterReports make_reports(const RouterApis& apis) {
    RouterReports reports;
    for (const auto& [name, api] : apis) {
      const auto router = running_.find(name);
      has_been_silent_ |= router != running_.end() && router->second.is_silent;
      if (router != running_.end() && router->second.api == api && !router->second.is_silent) {
        RouterReport report{api, 1, true, router->second.link_count};
        for (const auto& [replica, address] : router->second.copies) {
          report.is_caught_up_by_replica[replica] =
              running_.contains(replica) && running_.at(replica).api.address == address;
        }
        report.is_caught_up_by_replica.erase(name);
        reports.emplace(name, std::move(report));
      }
    }
    return reports;
  }

  std::mt19937 random_;
  int name_count_ = 0;
  Inputs inputs_;
  Inputs accepted_inputs_;
  DeploymentPlan plan_;
  std::map<std::string, ModelRouter> running_;
  std::map<std::string, RouterPlacement> rolled_out_routers_;
  bool may_change_ports_ = false;
  bool has_been_silent_ = false;  // A run since the rollout has taken a router for disconnected.
};

// The procedures of docs/operations.md.
constexpr std::array kOrdinaryEdits{&DeploymentModel::add_host,      &DeploymentModel::remove_host,
                                    &DeploymentModel::rename_host,   &DeploymentModel::readdress_host,
                                    &DeploymentModel::add_router,    &DeploymentModel::remove_router,
                                    &DeploymentModel::return_router, &DeploymentModel::change_base_port};

void apply_ordinary_edit(DeploymentModel& model) {
  std::invoke(kOrdinaryEdits.at(model.draw_index(kOrdinaryEdits.size())), model);
}

TEST(PlanChangeProperty, NoSequenceOfRunsLosesAWriteWithoutConsent) {
  constexpr std::array<std::size_t, 4> kSilentPercents{0, 0, 20, 100};
  unsigned accepted_count = 0;
  for (unsigned seed = 0; seed < kSeedCount && !HasFailure(); ++seed) {
    DeploymentModel model(seed);
    for (int step = 0; step < kStepCount && !HasFailure(); ++step) {
      SCOPED_TRACE(fmt::format("seed {}, step {}", seed, step));
      do {
        model.draw_index(10) == 0 ? model.renumber_hosts() : apply_ordinary_edit(model);
      } while (model.draw_index(2) == 0);
      model.silence_routers(kSilentPercents.at(model.draw_index(kSilentPercents.size())));
      accepted_count += model.generate_plan() ? 0 : 1;
      model.check_plan();
      model.check_ports();
      if (const std::size_t choice = model.draw_index(8); choice < 2) {
        model.roll_out_plan(model.draw_index(3) == 0);
        if (choice == 0) {
          model.pass_gate();
        }
      } else if (choice < 4) {
        model.roll_out_partially();
      }
    }
  }
  EXPECT_GT(accepted_count, kSeedCount * kStepCount / 2);
}

TEST(PlanChangeProperty, OneChangeForEachRolloutNeedsNoConsent) {
  for (unsigned seed = 0; seed < kSeedCount / 3 && !HasFailure(); ++seed) {
    DeploymentModel model(seed);
    for (int step = 0; step < kStepCount && !HasFailure(); ++step) {
      SCOPED_TRACE(fmt::format("seed {}, step {}", seed, step));
      apply_ordinary_edit(model);
      // Only the routers can show that the removal of a name is rolled out.
      if (model.draw_index(2) == 0 && !model.has_returning_router()) {
        model.pass_gate();
        model.silence_routers(100 * model.draw_index(2));
      }
      EXPECT_EQ(model.generate_plan(), std::nullopt);
      model.check_plan();
      model.roll_out_plan();
    }
  }
}

}  // namespace
}  // namespace pomona
