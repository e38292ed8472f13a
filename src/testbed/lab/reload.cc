#include "testbed/lab/reload.h"

#include <fmt/core.h>

#include <thread>

#include "formats/files/files.h"
#include "formats/placement/replica_placement.h"
#include "testbed/lab/lab_error.h"

namespace pomona {
namespace {

using namespace std::chrono_literals;

constexpr Duration kReloadTimeout = 30s;  // A router first moves the tunnels that no longer fit.
constexpr Duration kLinkUpTimeout = 3s;

// Returns false if `is_done` is still false at `deadline`.
bool poll_until(std::chrono::steady_clock::time_point deadline, const std::function<bool()>& is_done) {
  while (!is_done()) {
    if (std::chrono::steady_clock::now() > deadline) {
      return false;
    }
    std::this_thread::sleep_for(20ms);
  }
  return true;
}

// Returns `config` without one of the replicas that `target` lacks, and filled up from `target`. A
// disconnected one of `replicas` goes first, since the router refuses to remove another before it. The
// `joining_routers` come last, since they may not run yet.
RouterConfig advance_replicas(RouterConfig config, const std::map<std::string, Endpoint>& target,
                              std::span<const ReplicaView> replicas,
                              const std::set<std::string>& joining_routers) {
  auto& addresses = config.replica_addresses;
  auto obsolete =
      std::ranges::find_if(addresses, [&](const auto& entry) { return !target.contains(entry.first); });
  for (const ReplicaView& replica : replicas) {
    if (!replica.is_connected && !target.contains(replica.name) && addresses.contains(replica.name)) {
      obsolete = addresses.find(replica.name);
    }
  }
  if (obsolete != addresses.end()) {
    addresses.erase(obsolete);
  }
  std::vector<std::pair<std::string, Endpoint>> candidates(target.begin(), target.end());
  std::ranges::stable_partition(candidates,
                                [&](const auto& entry) { return !joining_routers.contains(entry.first); });
  for (const auto& [replica, address] : candidates) {
    if (addresses.size() < target.size() || addresses.contains(replica)) {
      addresses[replica] = address;
    }
  }
  config.settings.replicas.resize(addresses.size());
  std::ranges::transform(addresses, config.settings.replicas.begin(),
                         [](const auto& entry) { return entry.first; });
  return config;
}

bool awaits_remote_start(const Lab& lab, ApiClient& client, const std::string& router) {
  return lab.settings.joining_routers.contains(router) && !is_local_router(lab, router) &&
         !client.call_router(router, make_ping_call());
}

// Returns whether all that the owner lacks of `target` is one new router that its own host has yet to start.
// The owner completes that change by itself, and has its quorum meanwhile.
bool awaits_only_remote_start(const Lab& lab, ApiClient& client, const StatusView& status,
                              const std::map<std::string, Endpoint>& target) {
  const auto is_current = [&](const ReplicaView& replica) {
    return replica.is_caught_up && target.contains(replica.name);
  };
  const auto is_unstarted = [&](const ReplicaView& replica) {
    return !replica.is_connected && target.contains(replica.name) &&
           awaits_remote_start(lab, client, replica.name);
  };
  return std::cmp_equal(std::ranges::count_if(status.replicas, is_current), kReplicaCount - 1) &&
         std::ranges::any_of(status.replicas, is_unstarted);
}

void wait_for_replicas(const Lab& lab, const ReplicaTargets& targets) {
  const auto client = get_or_throw(ApiClient::create(lab.inventory));
  const auto deadline = std::chrono::steady_clock::now() + kReloadTimeout;
  for (const auto& [owner, target] : targets) {
    // A replica that is still to be replaced may be dead.
    const auto is_waiting = [&expected = target](const ReplicaView& replica) {
      return !replica.is_caught_up && expected.contains(replica.name);
    };
    const auto has_caught_up = [&, &router = owner, &expected = target] {
      const auto status = client->call_router(router, make_status_call());
      return status && (std::ranges::none_of(status->replicas, is_waiting) ||
                        awaits_only_remote_start(lab, *client, *status, expected));
    };
    if (!poll_until(deadline, has_caught_up)) {
      throw LabError(fmt::format(
          "the new replicas of {} have not caught up; run `lab apply` again once they have{}", owner,
          lab.plan.hosts.size() > 1 ? ". A new router starts only with `lab apply` on its own host" : ""));
    }
  }
}

}  // namespace

std::vector<ReloadRefusal> reload_routers(const Lab& lab, const RouterConfigs& configs) {
  std::vector<std::string> running_routers;
  std::vector<std::string> previous_texts;
  for (const auto& [router, config] : configs) {
    const FileDescriptor lock = lab.directory.lock_files();
    const std::filesystem::path file = lab.directory.get_router_files(router).config;
    if (probe_process_state(lab, router) == ProcessState::kRunning) {
      running_routers.push_back(router);
      previous_texts.push_back(get_or_throw(read_file(file)));
    }
    write_lab_config(config, file);
  }
  const ClientOptions options{.timeout = kReloadTimeout, .fan_out = std::max<std::size_t>(configs.size(), 1)};
  const auto replies = get_or_throw(ApiClient::create(lab.inventory, options))
                           ->call_routers(running_routers, make_reload_call());
  std::vector<ReloadRefusal> refusals;
  for (std::size_t index = 0; index < replies.size(); ++index) {
    if (!replies[index]) {
      refusals.push_back({running_routers[index], replies[index].error()});
      get_or_throw(
          write_file(lab.directory.get_router_files(running_routers[index]).config, previous_texts[index]));
    }
  }
  return refusals;
}

std::set<std::string> query_drained_links(const Lab& lab, std::vector<std::string> routers) {
  std::erase_if(routers, [&](const std::string& router) {
    return probe_process_state(lab, router) != ProcessState::kRunning;
  });
  const auto client = get_or_throw(ApiClient::create(lab.inventory));
  const auto statuses = client->call_routers(routers, make_status_call());
  const auto link_lists = client->call_routers(routers, make_links_call(/*includes_reservations=*/false));
  std::set<std::string> links;
  for (std::size_t index = 0; index < routers.size(); ++index) {
    const std::vector<LinkView> views = link_lists[index].value_or(std::vector<LinkView>());
    // The drain of a link that was renamed before has its first name.
    bool has_renamed_link = false;
    for (const Drain& drain : statuses[index] ? statuses[index]->drains : std::vector<Drain>()) {
      if (drain.kind == DrainKind::kLink) {
        links.insert(drain.name);
        has_renamed_link |= std::ranges::count(views, drain.name, &LinkView::name) == 0;
      }
    }
    for (const LinkView& view : views) {
      if (has_renamed_link && view.is_drained) {
        links.insert(view.name);
      }
    }
  }
  return links;
}

void wait_for_new_links(const Lab& lab, const RouterConfigs& before, const RouterConfigs& after) {
  const auto client = get_or_throw(ApiClient::create(lab.inventory));
  const auto deadline = std::chrono::steady_clock::now() + kLinkUpTimeout;
  for (const auto& entry : after) {
    const auto is_pending = [&](const LinkView& link) {
      const auto config = entry.second.links.find(link.name);
      return !link.is_up && !before.at(entry.first).links.contains(link.name) &&
             config != entry.second.links.end() &&
             config->second.emulated_state.value_or(EmulationState::kUp) == EmulationState::kUp;
    };
    poll_until(deadline, [&] {
      const auto links = client->call_router(entry.first, make_links_call());
      return !links || std::ranges::none_of(*links, is_pending);
    });
  }
}

void wait_until_ready(const Lab& lab, const std::vector<std::string>& routers) {
  const auto client = get_or_throw(ApiClient::create(lab.inventory));
  const auto deadline = std::chrono::steady_clock::now() + kReloadTimeout;
  for (const std::string& router : routers) {
    ApiResult<StatusView> status;
    if (!poll_until(deadline, [&] {
          return (status = client->call_router(router, make_status_call())) && status->is_ready;
        })) {
      throw LabError(fmt::format("the router {} is not ready: {}", router,
                                 status ? status->not_ready_reason : status.error().message));
    }
  }
}

void wait_for_remote_owners(const Lab& lab, const Lab& next) {
  const auto client = get_or_throw(ApiClient::create(lab.inventory));
  const auto deadline = std::chrono::steady_clock::now() + kReloadTimeout;
  const auto is_removed = [&](const std::string& router) { return !next.plan.routers.contains(router); };
  const auto is_removed_here = [&](const std::string& router) {
    return is_removed(router) && is_local_router(lab, router);
  };
  for (const auto& [owner, placement] : lab.plan.routers) {
    if (is_removed(owner) || is_local_router(lab, owner) ||
        std::ranges::count_if(placement.replicas, is_removed) < 2 ||
        std::ranges::none_of(placement.replicas, is_removed_here)) {
      continue;
    }
    const auto keeps_quorum = [&, &router = owner] {
      const auto status = client->call_router(router, make_status_call());
      return status && std::ranges::count_if(status->replicas, [&](const ReplicaView& replica) {
                         return is_removed(replica.name) || !replica.is_caught_up;
                       }) < 2;
    };
    if (!poll_until(deadline, keeps_quorum)) {
      throw LabError(fmt::format(
          "{} needs the removed routers as its replicas; run `lab apply` on its host {}, and then here again",
          owner, placement.host));
    }
  }
}

std::vector<std::string> postpone_unstarted_replicas(const Lab& lab, const Lab& next,
                                                     ReplicaTargets& targets) {
  const auto client = get_or_throw(ApiClient::create(lab.inventory));
  const auto is_unstarted = [&](const auto& replica) {
    return awaits_remote_start(lab, *client, replica.first);
  };
  const auto is_kept = [&](const std::string& replica) { return next.plan.routers.contains(replica); };
  std::vector<std::string> owners;
  std::erase_if(targets, [&](const auto& entry) {
    const auto& [owner, target] = entry;
    const auto unstarted_count = std::ranges::count_if(target, is_unstarted);
    const RouterConfig config =
        get_or_throw(read_router_config(lab.directory.get_router_files(owner).config));
    const bool must_postpone = unstarted_count > 0 &&
                               std::cmp_less(std::ssize(target) - unstarted_count, kReplicaCount - 1) &&
                               std::ranges::all_of(config.settings.replicas, is_kept);
    if (must_postpone) {
      owners.push_back(owner);
    }
    return must_postpone;
  });
  return owners;
}

void replace_replicas(const Lab& lab, ReplicaTargets targets) {
  const auto client = get_or_throw(ApiClient::create(lab.inventory));
  while (!targets.empty()) {
    RouterConfigs after;
    for (const auto& [owner, target] : targets) {
      const StatusView status = probe_process_state(lab, owner) == ProcessState::kRunning
                                    ? client->call_router(owner, make_status_call()).value_or(StatusView())
                                    : StatusView();
      after[owner] =
          advance_replicas(get_or_throw(read_router_config(lab.directory.get_router_files(owner).config)),
                           target, status.replicas, lab.settings.joining_routers);
    }
    if (const std::vector<ReloadRefusal> refusals = reload_routers(lab, after); !refusals.empty()) {
      throw LabError(fmt::format("the links have changed, but {}; then run `lab apply` again",
                                 refusals.front().error.message));
    }
    wait_for_replicas(lab, targets);
    std::erase_if(targets,
                  [&](const auto& entry) { return after.at(entry.first).replica_addresses == entry.second; });
  }
}

}  // namespace pomona
