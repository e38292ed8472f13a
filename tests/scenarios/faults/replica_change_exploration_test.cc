// Seeded changes of one router's replicas, while candidates are dead, cut off or partitioned, and miss their
// removal. After any step the owner may restart on an empty or old disk, and with an earlier configuration.
// POMONA_LOG_FIRST_SEED and POMONA_LOG_SEED_COUNT select the seeds.
#include <fmt/format.h>

#include <random>
#include <ranges>

#include "scenario.h"

namespace pomona {
namespace {

using RouterNames = std::vector<std::string>;

std::uint64_t read_seed_option(const char* name, std::uint64_t default_value) {
  const char* text = std::getenv(name);
  return text == nullptr ? default_value : std::stoull(text);
}

class ReplicaChangeExploration : public Scenario {
 protected:
  enum class ChangeKind : std::uint8_t {
    kResize,   // 0 to 3 replicas. A file is reverted to a single replica, on any disk.
    kReplace,  // 2 or 3 replicas, up to all at once. A file is reverted to any set, on any disk.
  };

  void run_seeds(ChangeKind kind, std::uint64_t default_seed_count) {
    kind_ = kind;
    if (kind == ChangeKind::kReplace) {
      links_ = {{"ab"}, {"bc"}, {"cd"}, {"de"}, {"ef"}, {"fg"},
                {"gh"}, {"ah"}, {"ae"}, {"cg"}, {"bf"}, {"dh"}};
      routers_ = {"a", "b", "c", "d", "e", "f", "g", "h"};
      candidates_ = {"b", "c", "d", "e", "f", "g"};
    }
    const std::uint64_t first_seed = read_seed_option("POMONA_LOG_FIRST_SEED", 0);
    const std::uint64_t seed_count = read_seed_option("POMONA_LOG_SEED_COUNT", default_seed_count);
    for (std::uint64_t seed = first_seed; seed < first_seed + seed_count && !HasFailure(); ++seed) {
      SCOPED_TRACE(fmt::format("seed {}", seed));
      run_seed(seed);
      TearDown();
    }
    // Schedules that rarely write would check nothing.
    EXPECT_TRUE(HasFailure() || write_count_ >= 5 * seed_count) << write_count_;
    RecordProperty("blocked_start_count", std::to_string(blocked_start_count_));
  }

 private:
  void run_seed(std::uint64_t seed) {
    constexpr int kStepCount = 24;
    random_.seed(seed);
    model_ = {};
    start_network(links_);
    start_new_log();
    for (int step = 0; step < kStepCount && !HasFailure(); ++step) {
      if (draw_below(6) == 0) {
        toggle_fault(draw_element(candidates_));
      }
      if (kind_ == ChangeKind::kResize) {
        change_replicas();
      } else {
        replace_replicas();
      }
      if (draw_below(8) == 0) {
        run_for(1ms * draw_below(40));  // Within the rounds of the change.
        restart_owner();
        continue;
      }
      run_for(4s);
      update_serving_replicas();
      if (draw_below(3) == 0) {
        record_step("snapshot");
        apply_action(SnapshotDiskAction{"a"});
      }
      write_tunnel(fmt::format("t{}", step));
      if (draw_below(4) == 0) {
        restart_owner();
      }
    }
    if (!HasFailure()) {
      restart_owner();
    }
    if (HasFailure()) {
      ADD_FAILURE() << fmt::format("seed {}: {}", seed, fmt::join(model_.steps, "; "));
    }
  }

  // kIsolated combines kLinksCut and kManagementPartition.
  enum class Fault : std::uint8_t { kKilled, kLinksCut, kManagementPartition, kIsolated };

  struct Model {
    RouterNames serving_replicas;           // As last seen in the status.
    std::vector<RouterNames> pending_sets;  // Those configured since, latest first. Any may serve by now.
    std::vector<RouterNames> earlier_sets;  // Those to which a file may be reverted.
    std::map<std::string, Fault> faults;
    RouterNames acknowledged_tunnels;
    std::vector<std::string> steps;
  };

  std::size_t draw_below(std::size_t limit) { return random_() % limit; }
  template <typename Element>
  Element draw_element(const std::vector<Element>& elements) {
    return elements[draw_below(elements.size())];
  }
  void record_step(std::string step) { model_.steps.push_back(std::move(step)); }

  RouterSettings make_owner_settings(const RouterNames& replicas) {
    if (std::ranges::count(model_.pending_sets, replicas) == 0) {
      model_.pending_sets.insert(model_.pending_sets.begin(), replicas);
    }
    if (replicas.size() == 1 || kind_ == ChangeKind::kReplace) {
      model_.earlier_sets.push_back(replicas);
    }
    RouterSettings settings = get_simulator().get_settings("a");
    settings.replicas = replicas;
    return settings;
  }

  void start_new_log() {
    model_.serving_replicas = candidates_;
    model_.serving_replicas.resize(kind_ == ChangeKind::kResize ? 1 + draw_below(3) : 2 + draw_below(2));
    record_step(fmt::format("begin with [{}]", fmt::join(model_.serving_replicas, " ")));
    for (const std::string& router : routers_) {
      apply_action(KillRouterAction{router});
    }
    get_simulator().edit_settings(make_owner_settings(model_.serving_replicas));
    for (const std::string& router : routers_) {
      apply_action(StartRouterAction{router, DiskChoice::kEmpty});
    }
    run_for(5s);
    apply_action(SnapshotDiskAction{"a"});
  }

  void toggle_fault(const std::string& router, std::optional<Fault> new_fault = std::nullopt) {
    const auto entry = model_.faults.find(router);
    const bool is_ending = entry != model_.faults.end();
    const Fault fault = is_ending   ? entry->second
                        : new_fault ? *new_fault
                                    : static_cast<Fault>(draw_below(3));
    record_step(
        fmt::format("{} fault {} of {}", is_ending ? "end" : "begin", static_cast<int>(fault), router));
    if (is_ending) {
      model_.faults.erase(entry);
    } else {
      model_.faults[router] = fault;
    }
    if (fault == Fault::kKilled) {
      apply_action(is_ending ? WorkloadAction(StartRouterAction{router}) : KillRouterAction{router});
    }
    apply_network_faults();
    run_for(is_ending ? 0s : 1s);
  }

  void apply_network_faults() {
    std::set<std::string> partitioned_routers;
    std::set<std::string> cut_links;
    for (const auto& [router, fault] : model_.faults) {
      if (fault == Fault::kManagementPartition || fault == Fault::kIsolated) {
        partitioned_routers.insert(router);
      }
      if (fault == Fault::kLinksCut || fault == Fault::kIsolated) {
        for (const LinkSettings& link : get_simulator().get_settings(router).links) {
          cut_links.insert(link.name);
        }
      }
    }
    get_network().partition_management_network(partitioned_routers);
    for (const auto& link : get_simulator().get_topology().links) {
      if (cut_links.contains(link.name) && !cut_links_.contains(link.name)) {
        cut_link(link.name);
      } else if (!cut_links.contains(link.name) && cut_links_.contains(link.name)) {
        repair_link(link.name);
      }
    }
    cut_links_ = std::move(cut_links);
  }

  // Adds, removes or replaces one replica of the serving set, or withdraws the pending change.
  void change_replicas() {
    RouterNames replicas = model_.serving_replicas;
    if (!replicas.empty() && draw_below(6) != 0) {
      replicas.erase(replicas.begin() + static_cast<std::ptrdiff_t>(draw_below(replicas.size())));
    }
    if (const std::string added = draw_element(candidates_);
        std::ranges::count(replicas, added) == 0 && draw_below(replicas.empty() ? 16 : 2) != 0) {
      replicas.push_back(added);
    }
    // A fault matters most if it hides the change from a router that the change concerns.
    for (const std::string& router : candidates_) {
      const bool is_member = std::ranges::count(replicas, router) > 0;
      if (is_member != (std::ranges::count(model_.serving_replicas, router) > 0) &&
          !model_.faults.contains(router) && draw_below(is_member ? 2 : 1) == 0 && draw_below(3) != 0) {
        toggle_fault(router);
      }
    }
    reload_replicas(replicas);
  }

  // Replaces one or two replicas of the serving set, which miss their removal.
  void replace_replicas() {
    RouterNames replicas = model_.serving_replicas;
    std::ranges::rotate(replicas,
                        replicas.begin() + static_cast<std::ptrdiff_t>(draw_below(replicas.size())));
    RouterNames successors = candidates_;
    std::erase_if(successors,
                  [&](const std::string& name) { return std::ranges::count(replicas, name) > 0; });
    const std::size_t replaced_count = 1 + draw_below(replicas.size());
    for (std::size_t index = 0; index < replaced_count; ++index) {
      if (!model_.faults.contains(replicas[index])) {
        toggle_fault(replicas[index], draw_element<Fault>({Fault::kKilled, Fault::kIsolated}));
      }
    }
    run_for(15s);  // The owner notices a silent replica.
    for (std::size_t index = 0; index < replaced_count; ++index) {
      replicas[index] = draw_element(successors);
      std::erase(successors, replicas[index]);
      if (model_.faults.contains(replicas[index])) {
        toggle_fault(replicas[index]);
      }
      reload_replicas(replicas);
    }
  }

  void reload_replicas(const RouterNames& replicas) {
    const std::string outcome = get_outcome(run_command("a", Reconfigure{make_owner_settings(replicas)}));
    record_step(fmt::format("reload [{}]: {}", fmt::join(replicas, " "), outcome));
  }

  void update_serving_replicas() {
    const StatusView status = get_status("a");
    if (status.is_ready && std::ranges::all_of(status.replicas, &ReplicaView::is_caught_up)) {
      model_.serving_replicas = get_simulator().get_settings("a").replicas;
      model_.pending_sets = {model_.serving_replicas};
    }
  }

  void write_tunnel(const std::string& name) {
    if (put_tunnel("a/" + name, {.tail_end = "f", .bandwidth_mbps = 1})) {
      record_step("acknowledge " + name);
      model_.acknowledged_tunnels.push_back(name);
      ++write_count_;
    }
  }

  void check_acknowledged_tunnels() {
    if (get_simulator().is_running("a") && get_status("a").is_ready) {
      for (const std::string& name : model_.acknowledged_tunnels) {
        EXPECT_TRUE(find_tunnel("a/" + name)) << "lost the acknowledged tunnel " << name;
      }
    }
  }

  void start_owner(const RouterNames& replicas, DiskChoice disk) {
    record_step(fmt::format("start with [{}] on disk {}", fmt::join(replicas, " "), get_enum_name(disk)));
    get_simulator().edit_settings(make_owner_settings(replicas));
    apply_action(StartRouterAction{"a", disk});
  }

  // Each other router's fault ends at its own time, before or after the owner's start.
  void restart_owner() {
    const RouterNames configured_replicas = get_simulator().get_settings("a").replicas;
    RouterNames events = {"a"};
    apply_action(KillRouterAction{"a"});
    const bool is_power_loss = draw_below(3) != 0;
    record_step(is_power_loss ? "kill all" : "kill a");
    for (const std::string& router : routers_ | std::views::drop(1)) {
      if (is_power_loss && !model_.faults.contains(router)) {
        apply_action(KillRouterAction{router});
        model_.faults[router] = Fault::kKilled;
      }
      if (model_.faults.contains(router)) {
        events.push_back(router);
      }
    }
    // A log without replicas survives no lost disk.
    const bool may_lose_disk = std::ranges::none_of(model_.pending_sets, &RouterNames::empty);
    const bool is_reverted = may_lose_disk && !model_.earlier_sets.empty() &&
                             draw_below(kind_ == ChangeKind::kResize ? 4 : 2) == 0;
    const RouterNames replicas = is_reverted ? draw_element(model_.earlier_sets) : configured_replicas;
    const auto disk =
        draw_element<DiskChoice>({DiskChoice::kKept, DiskChoice::kEmpty, DiskChoice::kSnapshot});
    for (std::size_t count = events.size(); count > 1; --count) {
      std::swap(events[draw_below(count)], events[count - 1]);
    }
    if (draw_below(3) != 0) {
      std::ranges::stable_partition(events, [&](const std::string& router) {
        return std::ranges::count(model_.serving_replicas, router) == 0;
      });
    }
    for (const std::string& router : events) {
      if (router == "a") {
        start_owner(replicas, may_lose_disk ? disk : DiskChoice::kKept);
      } else {
        toggle_fault(router);
      }
      run_for(draw_element<Duration>({0s, 1s, 5s, 8s}));
      check_acknowledged_tunnels();
    }
    run_for(8s);
    correct_configuration();
  }

  // With all routers running, no start needs a recovery.
  void correct_configuration() {
    for (const RouterNames& corrected_replicas : std::vector(model_.pending_sets)) {
      if (!HasFailure() && !get_status("a").is_ready) {
        ++blocked_start_count_;
        apply_action(KillRouterAction{"a"});
        start_owner(corrected_replicas, DiskChoice::kKept);
        run_for(8s);
      }
    }
    EXPECT_TRUE(HasFailure() || get_status("a").is_ready) << get_status("a").not_ready_reason;
    if (!HasFailure()) {
      check_acknowledged_tunnels();
      update_serving_replicas();
    }
  }

  ChangeKind kind_ = ChangeKind::kResize;
  std::vector<ScenarioLink> links_ = {{"ab"}, {"bc"}, {"cd"}, {"de"}, {"ef"}, {"af"}, {"cf"}};
  RouterNames routers_ = {"a", "b", "c", "d", "e", "f"};
  RouterNames candidates_ = {"b", "d", "e"};
  std::size_t write_count_ = 0;
  std::size_t blocked_start_count_ = 0;
  std::mt19937_64 random_;
  Model model_;
  std::set<std::string> cut_links_;
};

TEST_F(ReplicaChangeExploration, NoStartLosesAnAcknowledgedTunnel) {
  run_seeds(ChangeKind::kResize, 120);
}

TEST_F(ReplicaChangeExploration, NoRevertedFileLosesAnAcknowledgedTunnel) {
  run_seeds(ChangeKind::kReplace, 30);
}

}  // namespace
}  // namespace pomona
