#include "test_network.h"

#include <fmt/core.h>

#include <utility>

#include "core/model/invariant.h"

namespace pomona {
namespace {

constexpr Duration kReconnectInterval = 250ms;
constexpr Duration kWakeUpLatency = 50us;
constexpr std::ptrdiff_t kHeaderBytes = 80;
constexpr UnixTime kWallClockOrigin{24h * 365 * 50};

}  // namespace

LinkId get_test_link(int index) {
  return make_link_id(fmt::format("l{}", index));
}

TestTopology::TestTopology(int router_count) {
  for (int router = 0; router < router_count; ++router) {
    routers.push_back({.name = fmt::format("r{}", router)});
  }
}

TestTopology TestTopology::make_line(int router_count) {
  TestTopology topology(router_count);
  for (int router = 1; router < router_count; ++router) {
    topology.add_link(router - 1, router);
  }
  return topology;
}

TestTopology TestTopology::make_ring(int router_count) {
  TestTopology topology = make_line(router_count);
  topology.add_link(router_count - 1, 0);
  return topology;
}

TestTopology TestTopology::make_mesh(int column_count, int row_count) {
  TestTopology topology(column_count * row_count);
  std::mt19937_64 random(1);
  for (int router = 0; router < column_count * row_count; ++router) {
    for (const auto& [columns, rows] : {std::pair(1, 0), std::pair(0, 1), std::pair(2, 1), std::pair(1, 3)}) {
      const int column = (router + columns) % column_count;
      const int row = (router / column_count + rows) % row_count;
      topology.add_link(router, row * column_count + column, Duration(random() % 3000));
    }
  }
  return topology;
}

void TestTopology::add_link(int first_router, int second_router, Duration delay) {
  LinkSettings link{.name = fmt::format("l{}", link_count++),
                    .capacity_mbps = kTestCapacityMbps,
                    .reservable_mbps = kTestCapacityMbps,
                    .delay = delay};
  link.neighbor = routers[second_router].name;
  routers[first_router].links.push_back(link);
  link.neighbor = routers[first_router].name;
  routers[second_router].links.push_back(link);
}

TestNetwork::TestNetwork(const TestTopology& topology, Duration start_spread)
    : routers_(topology.routers.size()) {
  for (int index = 0; index < std::ssize(routers_); ++index) {
    routers_[index].settings = topology.routers[index];
    routers_[index].context.random.seed(index);
    for (const LinkSettings& settings : topology.routers[index].links) {
      Link& link = links_[make_link_id(settings.name)];
      link.ends[link.ends[0].router < 0 ? 0 : 1].router = index;
      link.delay = settings.delay;
    }
    schedule_task(now_ + start_spread * index / std::ssize(routers_), [this, index] { start_router(index); });
  }
  run_for(start_spread);
}

void TestNetwork::run_for(Duration duration) {
  const TimePoint end_time = now_ + duration;
  while (!tasks_.empty() && tasks_.top().time <= end_time) {
    now_ = tasks_.top().time;
    const auto run = std::move(const_cast<Task&>(tasks_.top()).run);
    tasks_.pop();
    run();
  }
  now_ = end_time;
}

bool TestNetwork::run_until_converged(Duration timeout) {
  const TimePoint deadline = now_ + timeout;
  do {
    run_for(10ms);
  } while (!is_converged() && now_ < deadline);
  return is_converged();
}

void TestNetwork::call_router(int router, std::function<void(LinkState&)> input) {
  routers_[router].inputs.push_back(std::move(input));
  run_slice(router);
}

void TestNetwork::start_router(int index) {
  TestRouter& router = routers_[index];
  set_clock(router);
  const auto get_local_state = [&router](LinkId link) {
    const auto settings = std::ranges::find(
        router.settings.links, link, [](const LinkSettings& entry) { return make_link_id(entry.name); });
    LocalLinkState state{.reservable_mbps = settings->reservable_mbps};
    state.unreserved_mbps.fill(state.reservable_mbps);
    if (const auto entry = router.bandwidths.find(link); entry != router.bandwidths.end()) {
      state.unreserved_mbps = entry->second.unreserved_mbps;
      state.load_mbps = entry->second.load_mbps;
    }
    return state;
  };
  router.link_state =
      std::make_unique<LinkState>(router.context, router.settings, router.disk, get_local_state);
  for (const LinkSettings& link : router.settings.links) {
    connect_link(make_link_id(link.name));
  }
  schedule_slice(index, now_);
}

void TestNetwork::stop_router(int index, bool is_signaled) {
  TestRouter& router = routers_[index];
  router.link_state.reset();
  router.inputs.clear();
  router.bandwidths.clear();
  router.is_paused = false;
  for (const LinkSettings& link : router.settings.links) {
    close_end(index, make_link_id(link.name), is_signaled);
  }
}

void TestNetwork::set_paused(int router, bool is_paused) {
  routers_[router].is_paused = is_paused;
  run_slice(router);
}

void TestNetwork::set_free_bandwidth(int router, LinkId link, Mbps free_mbps) {
  LinkBandwidth& bandwidth = routers_[router].bandwidths[link];
  bandwidth.unreserved_mbps.fill(free_mbps);
  queue_input(router, &LinkState::handle_bandwidth_changed);
}

void TestNetwork::cut_link(LinkId link) {
  links_.at(link).is_cut = true;
  for (LinkEnd& end : links_.at(link).ends) {
    report_close(end, link);
  }
}

void TestNetwork::silence_link(LinkId link, int router) {
  get_end(router, link).is_silenced = true;
}

void TestNetwork::repair_link(LinkId link) {
  links_.at(link).is_cut = false;
  for (LinkEnd& end : links_.at(link).ends) {
    end.is_silenced = false;
  }
}

StatusView TestNetwork::get_status(int router) {
  StatusView status;
  get_link_state(router).fill_status(status);
  return status;
}

std::uint64_t TestNetwork::sum_counter(const std::string& name) {
  std::uint64_t sum = 0;
  for (int router = 0; router < std::ssize(routers_); ++router) {
    sum += routers_[router].link_state ? get_status(router).counters.at(name) : 0;
  }
  return sum;
}

bool TestNetwork::is_converged() {
  for (const auto& [id, link] : links_) {
    const auto is_intact = [this](const LinkEnd& end) {
      return routers_[end.router].link_state && !end.is_silenced;
    };
    const bool is_expected_up = !link.is_cut && std::ranges::all_of(link.ends, is_intact);
    for (const LinkEnd& end : link.ends) {
      const auto& link_state = routers_[end.router].link_state;
      if (link_state && link_state->is_adjacency_up(id) != is_expected_up) {
        return false;
      }
    }
  }
  std::optional<std::uint64_t> digest;
  for (int router = 0; router < std::ssize(routers_); ++router) {
    if (routers_[router].link_state) {
      const StatusView status = get_status(router);
      if (status.has_unadvertised_changes ||
          status.database_digest != digest.value_or(status.database_digest)) {
        return false;
      }
      digest = status.database_digest;
    }
  }
  return true;
}

EdgeIndex TestNetwork::find_edge(int observer, int owner, LinkId link) {
  const Graph& graph = get_link_state(observer).get_graph();
  return graph.find_edge(graph.find_node(make_router_id(routers_[owner].settings.name)), link);
}

void TestNetwork::schedule_task(TimePoint time, std::function<void()> run) {
  tasks_.push({.time = time, .order = ++task_count_, .run = std::move(run)});
}

void TestNetwork::schedule_slice(int router, TimePoint time) {
  if (time < routers_[router].wakes_at) {
    routers_[router].wakes_at = time;
    schedule_task(time, [this, router, time] {
      if (routers_[router].wakes_at == time) {
        run_slice(router);
      }
    });
  }
}

void TestNetwork::queue_input(int router, std::function<void(LinkState&)> input) {
  routers_[router].inputs.push_back(std::move(input));
  schedule_slice(router, now_ + kWakeUpLatency);
}

void TestNetwork::run_slice(int index) {
  TestRouter& router = routers_[index];
  router.wakes_at = kNever;
  if (!router.link_state || router.is_paused) {
    return;
  }
  ++slice_count;
  set_clock(router);
  LinkState& link_state = *router.link_state;
  router.context.budget.begin_slice();
  link_state.expire_leases();
  for (const auto& input : std::exchange(router.inputs, {})) {
    input(link_state);
  }
  link_state.run_keepalive_timer();
  link_state.apply_record_backlog();
  link_state.run_flooding_timers();
  std::ranges::copy(link_state.take_adjacency_changes(), std::back_inserter(router.adjacency_changes));
  link_state.take_graph_changes();
  for (const LinkSettings& link : router.settings.links) {
    if (link_state.needs_frame(make_link_id(link.name))) {
      send_frame(index, make_link_id(link.name));
    }
  }
  apply_output(index);
  router.total_units += router.context.budget.get_spent_units();
  router.max_slice_units = std::max(router.max_slice_units, router.context.budget.get_spent_units());
  const TimePoint deadline = std::min(link_state.get_liveness_deadline(), link_state.get_flooding_deadline());
  schedule_slice(index, std::max(deadline, now_) + kWakeUpLatency);
}

void TestNetwork::send_frame(int router, LinkId id) {
  frame_.Clear();
  get_link_state(router).fill_frame(id, frame_);
  get_link_state(router).finish_frame(id, frame_);
  if (frame_hook) {
    frame_hook(router, id, frame_);
  }
  std::string bytes = frame_.SerializeAsString();
  sent_byte_count += bytes.size();
  if (const std::int64_t kbit_per_s = links_.at(id).kbit_per_s; kbit_per_s != 0) {
    TimePoint& idle_at = get_end(router, id).idle_at;
    idle_at = std::max(idle_at, now_) + Duration((std::ssize(bytes) + kHeaderBytes) * 8000 / kbit_per_s);
  }
  auto input = [this, id, bytes = std::move(bytes),
                is_from_up_end = get_link_state(router).is_adjacency_up(id)](LinkState& receiver) {
    POMONA_CHECK(frame_.ParseFromString(bytes), "a frame of {} bytes does not parse", bytes.size());
    const bool is_accepted = receiver.handle_frame(id, frame_);
    const bool is_connected = receiver.is_lease_expiring(id, kNever - Duration(1));
    unaccepted_payload_count += is_from_up_end && !is_accepted && is_connected ? 1 : 0;
  };
  transmit(router, id, [this, input = std::move(input)](LinkEnd& end) mutable {
    queue_input(end.router, std::move(input));
  });
}

// Calls `deliver` with the far end after the link's delay, if the same connection is still open there.
void TestNetwork::transmit(int router, LinkId id, std::function<void(LinkEnd&)> deliver) {
  Link& link = links_.at(id);
  LinkEnd& near_end = get_end(router, id);
  near_end.has_dropped |= near_end.is_silenced;
  if (near_end.has_dropped || !near_end.is_connected) {
    return;
  }
  LinkEnd& far_end = link.ends[link.ends[0].router == router ? 1 : 0];
  schedule_task(std::max(now_, near_end.idle_at) + link.delay,
                [&link, &far_end, connection = link.connection, deliver = std::move(deliver)] {
                  if (link.connection == connection && far_end.is_connected) {
                    deliver(far_end);
                  }
                });
}

void TestNetwork::apply_output(int index) {
  TestRouter& router = routers_[index];
  const Output output = std::exchange(router.context.output, {});
  for (const LinkId link : output.link_closes) {
    close_end(index, link, true);
  }
  for (const StorageWrite& write : output.storage_writes) {
    for (const StorageMutation& mutation : write.mutations) {
      router.disk[mutation.table][*mutation.key] = *mutation.value;
    }
  }
  for (const Event& event : output.events) {
    if (const auto* alarm = std::get_if<AlarmEvent>(&event)) {
      router.alarms.push_back(*alarm);
    }
  }
}

void TestNetwork::close_end(int router, LinkId id, bool is_signaled) {
  if (is_signaled) {
    transmit(router, id, [this, id](LinkEnd& end) { report_close(end, id); });
  }
  get_end(router, id).is_connected = false;
  schedule_reconnect(id);
}

void TestNetwork::report_close(LinkEnd& end, LinkId id) {
  if (std::exchange(end.is_connected, false)) {
    queue_input(end.router, [id](LinkState& link_state) { link_state.handle_closed(id, "closed"); });
  }
  schedule_reconnect(id);
}

void TestNetwork::connect_link(LinkId id) {
  Link& link = links_.at(id);
  const auto can_connect = [this](const LinkEnd& end) {
    return routers_[end.router].link_state && !routers_[end.router].is_paused && !end.is_silenced;
  };
  if (std::ranges::all_of(link.ends, &LinkEnd::is_connected)) {
    return;
  }
  if (link.is_cut || !std::ranges::all_of(link.ends, can_connect)) {
    schedule_reconnect(id);
    return;
  }
  ++link.connection;
  for (LinkEnd& end : link.ends) {
    end = {.router = end.router, .is_connected = true};
    queue_input(end.router, [id](LinkState& link_state) { link_state.handle_connected(id); });
  }
}

void TestNetwork::schedule_reconnect(LinkId id) {
  if (!std::exchange(links_.at(id).is_reconnect_scheduled, true)) {
    schedule_task(now_ + kReconnectInterval, [this, id] {
      links_.at(id).is_reconnect_scheduled = false;
      connect_link(id);
    });
  }
}

TestNetwork::LinkEnd& TestNetwork::get_end(int router, LinkId id) {
  Link& link = links_.at(id);
  return link.ends[link.ends[0].router == router ? 0 : 1];
}

void TestNetwork::set_clock(TestRouter& router) const {
  router.context.now = {.monotonic = now_,
                        .wall = kWallClockOrigin + now_.time_since_epoch() + router.clock_offset};
}

}  // namespace pomona
