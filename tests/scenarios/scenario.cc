#include "scenario.h"

#include <fmt/core.h>

#include <cstdlib>
#include <set>

#include "formats/placement/router_settings.h"
#include "verify/access/fan_out.h"

namespace pomona {
namespace {

TunnelName parse_tunnel_name(std::string_view text) {
  const std::size_t separator = text.find('/');
  return {std::string(text.substr(0, separator)), std::string(text.substr(separator + 1))};
}

Topology make_topology(const std::vector<ScenarioLink>& links) {
  Topology topology{.name = "scenario"};
  std::set<std::string> routers;
  for (const ScenarioLink& link : links) {
    const std::size_t separator = link.name.find('_');
    const bool has_long_names = separator != std::string::npos;
    topology.links.push_back({.name = link.name,
                              .a = link.name.substr(0, has_long_names ? separator : 1),
                              .b = has_long_names ? link.name.substr(separator + 1) : link.name.substr(1, 1),
                              .capacity_mbps = link.capacity_mbps,
                              .reservable_mbps = link.capacity_mbps,
                              .metric = link.metric,
                              .delay = link.delay,
                              .srlgs = link.srlgs,
                              .admin_groups = link.admin_groups,
                              .timers = link.timers});
    routers.insert({topology.links.back().a, topology.links.back().b});
  }
  for (const std::string& router : routers) {
    topology.routers.push_back({.name = router});
  }
  return topology;
}

TraceOptions make_trace_options() {
  if (std::getenv("POMONA_SCENARIO_TRACE") == nullptr) {
    return {};
  }
  return {.write_line = [](std::string_view line) { fmt::print("{}\n", line); }, .includes_frames = true};
}

}  // namespace

std::vector<ScenarioLink> make_diamond() {
  return {{.name = "ab"}, {.name = "bd"}, {.name = "ac", .metric = 30}, {.name = "cd", .metric = 30}};
}

std::string get_outcome(const Reply& reply) {
  if (reply) {
    return "ok";
  }
  const CommandError& error = reply.error();
  const std::string_view code = get_enum_name(error.code);
  return error.reason ? fmt::format("{}: {}", code, get_enum_name(error.reason->code)) : std::string(code);
}

TunnelResult get_tunnel_result(const Reply& reply) {
  EXPECT_EQ(get_outcome(reply), "ok");
  return std::get<TunnelResult>(reply.value());
}

void Scenario::start_network(const std::vector<ScenarioLink>& links, const RouterSettings& defaults,
                             const SimulatorOptions& options) {
  const Topology topology = make_topology(links);
  network_.emplace(topology, make_router_settings(topology, defaults), options, make_trace_options());
  network_->set_event_listener([this](const std::string& router, const Event& event) {
    if (const auto* change = std::get_if<TunnelEvent>(&event)) {
      events_[{router, change->name}].push_back(*change);
    }
  });
  wait_for_convergence();
}

void Scenario::TearDown() {
  if (!network_) {
    return;
  }
  network_->check_convergence();
  network_->check_release_of_all_tunnels();
  for (const Violation& violation : network_->get_violations()) {
    if (std::ranges::none_of(allowed_violation_texts_, [&](const std::string& text) {
          return violation.message.find(text) != std::string::npos;
        })) {
      ADD_FAILURE() << violation.promise << ": " << violation.message;
    }
  }
}

Scenario::PendingReply Scenario::submit_command(const std::string& router, Command command) {
  auto pending = std::make_shared<std::optional<Reply>>();
  network_->submit_command(router, std::move(command),
                           [pending](Reply reply) { *pending = std::move(reply); });
  return pending;
}

Reply Scenario::wait_for_reply(const PendingReply& pending) {
  run_until_done(get_simulator(), [&] { return pending->has_value(); });
  return **pending;
}

Reply Scenario::run_command(const std::string& router, Command command) {
  return wait_for_reply(submit_command(router, std::move(command)));
}

Scenario::PendingReply Scenario::submit_put(std::string_view tunnel, TunnelSpec spec) {
  const auto [head_end, name] = parse_tunnel_name(tunnel);
  return submit_command(head_end, PutTunnel{.name = name, .spec = std::move(spec)});
}

Reply Scenario::put_tunnel(std::string_view tunnel, TunnelSpec spec) {
  return wait_for_reply(submit_put(tunnel, std::move(spec)));
}

void Scenario::add_tunnel(std::string_view tunnel, TunnelSpec spec) {
  EXPECT_EQ(get_outcome(put_tunnel(tunnel, std::move(spec))), "ok") << "adding " << tunnel;
}

Reply Scenario::resize_tunnel(std::string_view tunnel, Mbps bandwidth_mbps) {
  const auto [head_end, name] = parse_tunnel_name(tunnel);
  return run_command(head_end, PatchTunnel{.name = name, .patch = {.bandwidth_mbps = bandwidth_mbps}});
}

Reply Scenario::delete_tunnel(std::string_view tunnel) {
  const auto [head_end, name] = parse_tunnel_name(tunnel);
  return run_command(head_end, DeleteTunnel{.name = name});
}

void Scenario::set_drain(const Drain& drain, bool is_drained) {
  const TopologyIndex& index = get_simulator().get_faults().get_index();
  for (const std::string& router : find_drain_routers(drain, network_->get_topology(), index)) {
    EXPECT_EQ(get_outcome(run_command(router, SetDrain{drain, is_drained})), "ok") << "router " << router;
  }
}

Reply Scenario::reconfigure_link(const std::string& link, const std::function<void(LinkSettings&)>& edit) {
  const std::string router = link.substr(0, 1);
  RouterSettings settings = get_simulator().get_settings(router);
  edit(*std::ranges::find(settings.links, link, &LinkSettings::name));
  return run_command(router, Reconfigure{std::move(settings)});
}

void Scenario::cut_link(const std::string& link, CutMode mode) {
  apply_action(CutAction{{CutTargetKind::kLink, link}, mode});
}

void Scenario::repair_link(const std::string& link) {
  apply_action(RepairAction{{CutTargetKind::kLink, link}});
}

void Scenario::set_load(const std::string& link, Mbps load_mbps) {
  apply_action(SetLoadAction{.link = link, .from = link.substr(0, 1), .load_mbps = load_mbps});
}

void Scenario::restart_router(const std::string& router, DiskChoice disk) {
  apply_action(KillRouterAction{router});
  apply_action(StartRouterAction{router, disk});
}

QueryResult<TunnelView> Scenario::find_tunnel(std::string_view tunnel) {
  const auto [head_end, name] = parse_tunnel_name(tunnel);
  std::optional<QueryResult<TunnelView>> result;
  get_simulator().fetch_tunnel(head_end, name,
                               [&](QueryResult<TunnelView> view) { result = std::move(view); });
  run_until_done(get_simulator(), [&] { return result.has_value(); });
  return *result;
}

LinkView Scenario::get_link(const std::string& link) {
  const std::string router = link.substr(0, link.find('_') == std::string::npos ? 1 : link.find('_'));
  const auto links =
      query_routers(get_simulator(), &RouterAccess::fetch_links, std::array{router}).front().value();
  return *std::ranges::find(links, link, &LinkView::name);
}

StatusView Scenario::get_status(const std::string& router) {
  return query_routers(get_simulator(), &RouterAccess::fetch_status, std::array{router}).front().value();
}

std::vector<TunnelEvent> Scenario::get_events(std::string_view tunnel) const {
  const auto match = events_.find(parse_tunnel_name(tunnel));
  return match == events_.end() ? std::vector<TunnelEvent>{} : match->second;
}

std::size_t Scenario::get_down_count(std::string_view tunnel) const {
  return static_cast<std::size_t>(
      std::ranges::count(get_events(tunnel), TunnelState::kDown, &TunnelEvent::state));
}

}  // namespace pomona
