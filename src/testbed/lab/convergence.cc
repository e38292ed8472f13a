#include <fmt/core.h>

#include <boost/pending/disjoint_sets.hpp>
#include <thread>

#include "testbed/lab/lab_error.h"
#include "testbed/lab/shutdown.h"
#include "testbed/lab/startup.h"
#include "testbed/lab/topology_agreement.h"

namespace pomona {
namespace {

using namespace std::chrono_literals;

// P4's deadline. In a network that is in use, a link or a router that is still missing then has a fault.
constexpr Duration kJoinTime = 10s;
constexpr std::size_t kRoutersPerWriteProbe = 16;

// A connected part of the topology. Routers agree only within one.
struct Component {
  std::size_t id = 0;
  std::size_t router_count = 0;
};

std::map<std::string, Component> find_components(const Topology& topology) {
  const NeighborLists neighbors = list_neighbors(topology);
  boost::disjoint_sets_with_storage<> sets(neighbors.size());
  for (std::size_t router = 0; router < neighbors.size(); ++router) {
    std::ranges::for_each(neighbors[router], [&](std::size_t neighbor) { sets.union_set(router, neighbor); });
  }
  std::vector<std::size_t> router_counts(neighbors.size());
  for (std::size_t router = 0; router < neighbors.size(); ++router) {
    ++router_counts[sets.find_set(router)];
  }
  std::map<std::string, Component> components;
  for (std::size_t router = 0; router < neighbors.size(); ++router) {
    components[topology.routers[router].name] = {sets.find_set(router), router_counts[sets.find_set(router)]};
  }
  return components;
}

class ConvergenceCheck {
 public:
  explicit ConvergenceCheck(const Lab& lab)
      : client_(get_or_throw(ApiClient::create(lab.inventory))),
        components_(find_components(lab.topology)),
        routers_(list_local_routers(lab)) {}

  // Returns why the lab has not converged, or nullopt.
  std::optional<std::string> find_obstacle() {
    // Asking every router takes CPU time from them, so it waits until the last obstacle has gone.
    if (!suspects_.empty()) {
      if (auto obstacle = find_obstacle_among(suspects_)) {
        return obstacle;
      }
    }
    return find_obstacle_among(routers_);
  }

  // Asks the next routers of all hosts whether a client has written to them. It does not wait for answers.
  void probe_for_writes() {
    const std::vector<std::string>& routers = client_->get_router_names();
    for (std::size_t count = 0; !join_deadline_ && count < std::min(kRoutersPerWriteProbe, routers.size());
         ++count) {
      client_->send_call(routers[probe_count_++ % routers.size()], make_status_call(),
                         [this](ApiResult<StatusView> status) {
                           if (status && status->counters["log_appends"] > 0 && !join_deadline_) {
                             join_deadline_ = std::chrono::steady_clock::now() + kJoinTime;
                           }
                         });
    }
  }

 private:
  // Returns what a router still lacks. `first` is the status of the first router of `component`.
  [[nodiscard]] std::optional<std::string> find_router_obstacle(const StatusView& status,
                                                                const StatusView& first,
                                                                const Component& component) const {
    if (!status.is_ready) {
      return "not ready: " + status.not_ready_reason;
    }
    if (join_deadline_ && std::chrono::steady_clock::now() > *join_deadline_) {
      return std::nullopt;
    }
    if (status.up_link_count != status.link_count) {
      return fmt::format("{} of {} links are up", status.up_link_count, status.link_count);
    }
    if (status.reachable_router_count != component.router_count) {
      return fmt::format("it reaches {} of {} routers", status.reachable_router_count,
                         component.router_count);
    }
    if (!join_deadline_ && (status.has_unadvertised_changes || status.has_pending_work)) {
      return "it has unfinished setups or advertisements";
    }
    const auto digest = join_deadline_ ? &StatusView::topology_digest : &StatusView::database_digest;
    if (status.*digest != first.*digest) {
      return "its database differs from that of " + first.name;
    }
    return std::nullopt;
  }

  std::optional<std::string> find_obstacle_among(const std::vector<std::string>& routers) {
    const auto statuses = client_->call_routers(routers, make_status_call());
    std::map<std::size_t, std::size_t> first_indices;                        // By component.
    std::map<std::size_t, std::vector<const StatusView*>> earlier_statuses;  // By component.
    for (std::size_t index = 0; index < routers.size(); ++index) {
      const Component& component = components_.at(routers[index]);
      const std::size_t first = first_indices.emplace(component.id, index).first->second;
      auto obstacle = statuses[index] ? find_router_obstacle(*statuses[index], *statuses[first], component)
                                      : statuses[index].error().message;
      if (!obstacle) {
        if (const auto other = find_disagreeing_router(*statuses[index], earlier_statuses[component.id],
                                                       component.router_count)) {
          suspects_ = {*other, routers[index]};
          return fmt::format("{}: its topology differs from that of {}", routers[index], *other);
        }
        earlier_statuses[component.id].push_back(&*statuses[index]);
      } else {
        obstacle = fmt::format("{}: {}", routers[index], *obstacle);
        suspects_ = {routers[first], routers[index]};
        return obstacle;
      }
    }
    return std::nullopt;
  }

  std::unique_ptr<ApiClient> client_;
  std::map<std::string, Component> components_;
  std::vector<std::string> routers_;
  std::vector<std::string> suspects_;
  std::size_t probe_count_ = 0;
  std::optional<std::chrono::steady_clock::time_point> join_deadline_;  // Set once a write has been seen.
};

}  // namespace

void wait_for_convergence(const Lab& lab, Duration timeout) {
  const auto start = std::chrono::steady_clock::now();
  auto next_probe_time = start + 200ms;
  ConvergenceCheck check(lab);
  while (const auto obstacle = check.find_obstacle()) {
    const auto now = std::chrono::steady_clock::now();
    if (is_interrupted()) {
      throw LabError("interrupted");
    }
    if (now >= next_probe_time) {
      if (const auto exits = find_unexpected_exits(lab.directory, lab.inventory); !exits.empty()) {
        throw LabError(exits.front());
      }
      check.probe_for_writes();
      next_probe_time = now + 500ms;
    }
    if (now - start > timeout) {
      throw LabError(fmt::format("the lab has not converged after {} s; {}", timeout / 1s, *obstacle));
    }
    std::this_thread::sleep_for(10ms);
  }
}

}  // namespace pomona
