// A simulated network as the target of `apply`.
#pragma once

#include <random>

#include "cli/tunnel/change_submitter.h"
#include "scenario.h"
#include "verify/access/fan_out.h"

namespace pomona {

class SimulatedTarget : public ChangeTarget {
 public:
  SimulatedTarget(CheckedSimulator& network, unsigned seed) : network_(network), random_(seed) {}

  // The head-ends get their requests in a random order, up to 1 ms apart.
  void send_requests(std::span<RouterRequest* const> requests) override {
    std::map<std::string, std::vector<RouterRequest*>> by_head_end;
    for (RouterRequest* request : requests) {
      by_head_end[request->head_end].push_back(request);
    }
    std::vector<std::pair<std::string, std::vector<RouterRequest*>>> batches(by_head_end.begin(),
                                                                             by_head_end.end());
    std::ranges::shuffle(batches, random_);
    // The replies of an interrupted call arrive after it.
    const auto replies = std::make_shared<std::map<RouterRequest*, Reply>>();
    for (const auto& [head_end, batch] : batches) {
      network_.run_for(Duration(random_() % 1000));
      begin_step();
      for (RouterRequest* request : batch) {
        network_.submit_command(head_end, request->command, [replies, request](Reply reply) {
          replies->emplace(request, std::move(reply));
        });
      }
    }
    run_until_done(network_.get_simulator(), [&] { return replies->size() == requests.size(); });
    for (auto& [request, reply] : *replies) {
      request->reply = std::move(reply);
    }
  }

  ApiResult<TunnelView> read_tunnel(const TunnelName& name) override {
    RouterErrors unanswered;
    for (const TunnelView& tunnel : read_tunnels({name.head_end}, unanswered)) {
      if (tunnel.name == name.name) {
        return tunnel;
      }
    }
    return make_error(ErrorCode::kNotFound, name.name);
  }

  std::vector<TunnelView> read_tunnels(const std::vector<std::string>& head_ends,
                                       RouterErrors& /*unanswered*/) override {
    std::vector<TunnelView> tunnels;
    for (auto& views : query_routers(network_.get_simulator(), &RouterAccess::fetch_tunnels, head_ends)) {
      std::ranges::move(views.value(), std::back_inserter(tunnels));
    }
    return tunnels;
  }

  LinksByRouter read_links(const std::vector<std::string>& routers, RouterErrors& /*unanswered*/) override {
    LinksByRouter links;
    for (const std::string& router : routers) {
      links[router] =
          query_routers(network_.get_simulator(), &RouterAccess::fetch_links, {&router, 1}).front().value();
    }
    return links;
  }

  ReportedNetwork read_network() override {
    std::vector<std::string> routers;
    for (const TopologyRouter& router : network_.get_topology().routers) {
      routers.push_back(router.name);
    }
    RouterErrors unanswered;
    ReportedNetwork network{.links = read_links(routers, unanswered),
                            .tunnels = read_tunnels(routers, unanswered)};
    for (const auto& status : query_routers(network_.get_simulator(), &RouterAccess::fetch_status, routers)) {
      network.drains.insert(status.value().drains.begin(), status.value().drains.end());
    }
    return network;
  }

  [[nodiscard]] Duration get_elapsed_time() const override {
    return network_.get_simulator().get_time() - start_time_;
  }
  void sleep_for(Duration duration) override {
    begin_step();
    network_.run_for(duration);
  }

  NetworkState read_state() {
    const ReportedNetwork reported = read_network();
    NetworkState network{.links = reported.links};
    for (const auto& [router, links] : reported.links) {
      network.names.routers.insert(router);
      std::ranges::for_each(links, [&](const LinkView& link) { network.names.add_link_groups(link); });
    }
    for (const TunnelView& tunnel : reported.tunnels) {
      network.tunnels.emplace(TunnelName{tunnel.head_end, tunnel.name}, tunnel);
    }
    return network;
  }

  // Returns the rows of a backup of the present network, and sets `options` for its restore.
  std::vector<TunnelRequest> export_backup(ChangeOptions& options) {
    options.is_backup = true;
    std::vector<TunnelRequest> rows;
    for (const TunnelView& tunnel : read_network().tunnels) {
      rows.push_back({tunnel.name, tunnel.head_end, tunnel.spec});
      if (tunnel.is_up) {
        options.paths[{tunnel.head_end, tunnel.name}] = tunnel.path;
      }
      if (!tunnel.standby_path.empty()) {
        options.standby_paths[{tunnel.head_end, tunnel.name}] = tunnel.standby_path;
      }
    }
    return rows;
  }

 protected:
  // Precedes each wait, and the requests to each head-end.
  virtual void begin_step() {}

 private:
  CheckedSimulator& network_;
  std::mt19937 random_;
  UnixTime start_time_ = network_.get_simulator().get_time();
};

inline ChangePlan plan_rows(const std::vector<TunnelRequest>& requests, const NetworkState& network,
                            const ChangeOptions& options) {
  TunnelRequestTable table{.columns = list_all_tunnel_columns()};
  for (const TunnelRequest& request : requests) {
    table.rows.push_back({.request = request});
  }
  return plan_changes(table, network, options).value();
}

}  // namespace pomona
