#include "testbed/sim/simulator.h"

#include <algorithm>

#include "core/model/invariant.h"
#include "core/model/overloaded.h"

namespace pomona {

Simulator::Simulator(Topology topology, std::vector<RouterSettings> settings, const SimulatorOptions& options)
    : environment_(options), topology_(std::move(topology)), faults_(topology_), nodes_(settings.size()) {
  POMONA_CHECK(settings.size() == topology_.routers.size(), "{} settings for {} routers", settings.size(),
               topology_.routers.size());
  while (options.cpu_model && machines_.size() < options.cpu_model->machine_count) {
    machines_.emplace_back(environment_.scheduler, options.cpu_model->core_count);
  }
  for (std::size_t index = 0; index < nodes_.size(); ++index) {
    nodes_[index].host = std::make_unique<SimulatedHost>(
        environment_, machines_.empty() ? nullptr : &machines_[index * machines_.size() / nodes_.size()],
        std::move(settings[index]),
        SimulatedHost::Callbacks{
            .send_frames = [this, index](Output& output) { send_frames(*nodes_[index].host, output); },
            .send_liveness_datagram =
                [this, index](LinkId link, LivenessSessionId session, const std::string& bytes) {
                  links_.at(link)->send_liveness_datagram(*nodes_[index].host, session, bytes);
                },
            .on_reconfigured = [this, index] { configure_channels(index); },
            .on_handover =
                [this, index] {
                  for (Channel* channel : nodes_[index].channels) {
                    if (std::holds_alternative<LinkId>(channel->get_identity())) {
                      channel->prepare_restart_path(*nodes_[index].host);
                    }
                  }
                  close_channels(nodes_[index], /*is_power_loss=*/false);
                  configure_channels(index);
                }});
  }
  for (const TopologyLink& link : topology_.links) {
    const LinkId id = make_link_id(link.name);
    const auto [initiator, acceptor] = std::minmax(link.a, link.b);
    const Channel::Delays delays{get_link_direction(link, initiator).delay,
                                 get_link_direction(link, acceptor).delay};
    links_[id] = create_channel(id, initiator, acceptor, options.has_link_delay ? delays : Channel::Delays{});
  }
  for (std::size_t index = 0; index < nodes_.size(); ++index) {
    nodes_[index].host->start_process();
    configure_channels(index);
  }
}

bool Simulator::run_until(UnixTime deadline, const std::function<bool()>& is_done) {
  return environment_.scheduler.run_until(TimePoint(deadline - Environment::kStartTime), is_done);
}

void Simulator::fetch_status(const std::string& router, QueryHandler<StatusView> handler) {
  SimulatedHost& host = get_host(router);
  const auto read_status = [&host](Router& core) {
    StatusView status = core.get_status();
    status.counters.insert(host.get_counters().begin(), host.get_counters().end());
    return status;
  };
  host.submit_query(read_status, std::move(handler));
}

void Simulator::fetch_links(const std::string& router, QueryHandler<std::vector<LinkView>> handler) {
  get_host(router).submit_query(&Router::get_links, std::move(handler));
}

void Simulator::fetch_tunnels(const std::string& router, QueryHandler<std::vector<TunnelView>> handler) {
  get_host(router).submit_query(&Router::get_tunnels, std::move(handler));
}

void Simulator::fetch_database(const std::string& router, QueryHandler<DatabaseView> handler) {
  get_host(router).submit_query(&Router::get_database, std::move(handler));
}

void Simulator::fetch_routes(const std::string& router, QueryHandler<std::vector<RouteView>> handler) {
  get_host(router).submit_query(&Router::get_routes, std::move(handler));
}

void Simulator::fetch_tunnel(const std::string& router, std::string name, QueryHandler<TunnelView> handler) {
  get_host(router).submit_query([name = std::move(name)](Router& core) { return core.get_tunnel(name); },
                                std::move(handler));
}

void Simulator::fetch_events(const std::string& router, std::uint64_t after_number,
                             QueryHandler<EventPage> handler) {
  environment_.scheduler.schedule_handler(
      [page = get_host(router).take_events(after_number), handler = std::move(handler)]() mutable {
        handler(std::move(page));
      });
}

TestbedProperties Simulator::get_properties() const {
  const std::optional<CpuModel>& model = environment_.options.cpu_model;
  return {.is_simulated = true,
          .has_link_delay = environment_.options.has_link_delay,
          .core_count = model ? model->machine_count * model->core_count : 0};
}

ResourceUsage Simulator::measure_resources() {
  ResourceUsage usage;
  for (const Node& node : nodes_) {
    usage.cpu_time += node.host->get_cpu_time();
  }
  return usage;
}

void Simulator::submit_command(const std::string& router, Command command, ReplyHandler handler) {
  get_host(router).submit_command(std::move(command), std::move(handler));
}

void Simulator::submit_batch(const std::string& router, std::vector<PutTunnel> requests,
                             BatchReplyHandler handler) {
  const auto shared_handler = std::make_shared<BatchReplyHandler>(std::move(handler));
  for (std::size_t index = 0; index < requests.size(); ++index) {
    submit_command(router, std::move(requests[index]),
                   [shared_handler, index](Reply reply) { (*shared_handler)(index, std::move(reply)); });
  }
}

void Simulator::apply_action(const WorkloadAction& action, ActionHandler handler) {
  auto result = apply_process_action(action);
  if (result) {
    for (const LinkEndChange& change : faults_.apply_action(action)) {
      links_.at(make_link_id(change.link))->set_emulation_state(get_host(change.router), change.state);
    }
    if (const auto* load = std::get_if<SetLoadAction>(&action)) {
      submit_load(faults_.get_index().find_link(load->link).value(), load->from);
    }
  }
  environment_.scheduler.schedule_handler(
      [handler = std::move(handler), result = std::move(result)] { handler(result); });
}

void Simulator::jump_wall_clock(const std::string& router, Duration amount) {
  get_host(router).jump_wall_clock(amount);
}

void Simulator::set_link_conditions(const std::string& link, const LinkConditions& conditions) {
  links_.at(make_link_id(link))->set_conditions(conditions);
}

void Simulator::set_disk_health(const std::string& router, DiskHealth health) {
  get_host(router).get_disk().set_health(health);
}

void Simulator::partition_management_network(std::set<std::string> side) {
  management_partition_side_ = std::move(side);
  for (const auto& [session, channel] : sessions_) {
    channel->set_partitioned(is_partitioned(session));
  }
}

void Simulator::reset_sessions(const std::string& router) {
  for (Channel* channel : nodes_[get_router_index(router)].channels) {
    if (std::holds_alternative<SessionId>(channel->get_identity())) {
      channel->reset_connection();
    }
  }
}

void Simulator::schedule_handler(Duration delay, Scheduler::Task handler) {
  environment_.scheduler.schedule_after(delay, [this, handler = std::move(handler)]() mutable {
    environment_.scheduler.schedule_handler(std::move(handler));
  });
}

void Simulator::post_input(const std::string& router, SimulatedHost::Input input) {
  get_host(router).post_input(SimulatedHost::kApiSource, std::move(input));
}

bool Simulator::is_running(const std::string& router) const {
  return faults_.get_process_state(get_router_index(router)) == ProcessState::kRunning;
}

const RouterSettings& Simulator::get_settings(const std::string& router) const {
  return get_host(router).get_settings();
}

std::uint64_t Simulator::get_boot_id(const std::string& router) const {
  return get_host(router).get_boot_id();
}

std::size_t Simulator::get_router_index(std::string_view router) const {
  const std::optional<std::size_t> index = faults_.get_index().find_router(router);
  POMONA_CHECK(index.has_value(), "the topology has no router {}", router);
  return *index;
}

SimulatedHost& Simulator::get_host(std::string_view router) const {
  return *nodes_[get_router_index(router)].host;
}

std::unique_ptr<Channel> Simulator::create_channel(Channel::Identity identity, std::string_view initiator,
                                                   std::string_view acceptor, Channel::Delays delays) {
  auto channel = std::make_unique<Channel>(environment_, std::move(identity), get_host(initiator),
                                           get_host(acceptor), delays);
  for (const std::string_view router : {initiator, acceptor}) {
    nodes_[get_router_index(router)].channels.push_back(channel.get());
  }
  return channel;
}

void Simulator::configure_channels(std::size_t router_index) {
  const SimulatedHost& host = *nodes_[router_index].host;
  const RouterSettings& settings = host.get_settings();
  const std::vector<std::string> replicas = host.get_replica_names();
  for (const std::string& replica : replicas) {
    const SessionId session{.owner = settings.name, .replica = replica};
    std::unique_ptr<Channel>& channel = sessions_[session];
    if (!channel) {
      const Duration delay = environment_.draw_latency(environment_.options.management_delay);
      channel = create_channel(session, settings.name, replica, {delay, delay});
      channel->set_configured(get_host(replica), true);
      channel->set_partitioned(is_partitioned(session));
    }
  }
  const auto is_configured = Overloaded{
      [&](LinkId id) {
        return std::ranges::any_of(settings.links,
                                   [id](const LinkSettings& link) { return make_link_id(link.name) == id; });
      },
      [&](const SessionId& session) {
        return session.replica == settings.name || std::ranges::count(replicas, session.replica) > 0;
      }};
  for (Channel* channel : nodes_[router_index].channels) {
    channel->set_configured(host, std::visit(is_configured, channel->get_identity()));
  }
}

void Simulator::send_frames(const SimulatedHost& host, Output& output) {
  for (LinkFrame& frame : output.link_frames) {
    links_.at(frame.link)->send_frame(host, std::move(frame.bytes));
  }
  for (const LinkFrame& datagram : output.link_datagrams) {
    links_.at(datagram.link)->send_datagram(host, datagram.bytes);
  }
  for (const auto& [link, session] : output.liveness_sessions) {
    links_.at(link)->set_liveness_session(host, session);
  }
  for (const LinkId link : output.restarting_links) {
    links_.at(link)->prepare_restart_path(host);
  }
  for (const LinkFrame& datagram : output.restart_datagrams) {
    links_.at(datagram.link)->send_restart_datagram(host, datagram.bytes);
  }
  for (const LinkId link : output.link_closes) {
    links_.at(link)->close_connection(host);
  }
  for (SessionFrame& frame : output.session_frames) {
    sessions_.at(frame.session)->send_frame(host, std::move(frame.bytes));
  }
  for (const SessionId& session : output.session_closes) {
    sessions_.at(session)->close_connection(host);
  }
}

void Simulator::submit_load(std::size_t link_index, const std::string& router) {
  // A dead router receives its loads at its start, and one that lacks the link has no use for the load.
  submit_command(
      router, SetLoads{.loads = {{topology_.links[link_index].name, faults_.get_load(link_index, router)}}},
      [](const Reply& /*reply*/) {});
}

bool Simulator::is_partitioned(const SessionId& session) const {
  return management_partition_side_.contains(session.owner) !=
         management_partition_side_.contains(session.replica);
}

tl::expected<void, std::string> Simulator::apply_process_action(const WorkloadAction& action) {
  tl::expected<void, std::string> result;
  std::visit(
      Overloaded{
          [&](const StartRouterAction& start) { result = start_router(start.router, start.disk); },
          [&](const KillRouterAction& kill) { kill_router(kill.router); },
          [&](const SnapshotDiskAction& snapshot) { get_host(snapshot.router).get_disk().save_snapshot(); },
          [&](const PauseRouterAction& pause) {
            if (SimulatedHost& host = get_host(pause.router); host.get_state() == ProcessState::kRunning) {
              host.pause_process();
            }
          },
          [&](const ResumeRouterAction& resume) { resume_router(resume.router); },
          [](const auto& /*other*/) {}},
      action);
  return result;
}

tl::expected<void, std::string> Simulator::start_router(const std::string& router, DiskChoice disk) {
  SimulatedHost& host = get_host(router);
  if (host.get_state() != ProcessState::kDead) {
    return tl::unexpected(fmt::format("router {} is already running", router));
  }
  if (!host.get_disk().select_content(disk)) {
    return tl::unexpected(fmt::format("router {} has no disk snapshot", router));
  }
  host.start_process();
  configure_channels(get_router_index(router));
  for (const std::size_t link_index : faults_.get_index().get_router_links(router)) {
    if (faults_.get_load(link_index, router) != 0) {
      submit_load(link_index, router);
    }
  }
  return {};
}

void Simulator::kill_router(const std::string& router) {
  Node& node = nodes_[get_router_index(router)];
  if (node.host->get_state() == ProcessState::kDead) {
    return;
  }
  node.host->kill_process();
  close_channels(node, environment_.random.draw_chance(environment_.options.power_loss_probability));
}

void Simulator::close_channels(const Node& node, bool is_power_loss) {
  for (Channel* channel : node.channels) {
    channel->handle_host_killed(*node.host, is_power_loss);
    channel->resume_traffic();
  }
}

void Simulator::resume_router(const std::string& router) {
  Node& node = nodes_[get_router_index(router)];
  if (node.host->get_state() != ProcessState::kPaused) {
    return;
  }
  node.host->resume_process();
  for (Channel* channel : node.channels) {
    channel->resume_traffic();
  }
}

}  // namespace pomona
