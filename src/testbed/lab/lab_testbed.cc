#include "testbed/lab/lab_testbed.h"

#include <sched.h>

#include "testbed/lab/action_runner.h"
#include "testbed/lab/lab_error.h"

namespace pomona {
namespace {

using namespace std::chrono_literals;

// A router answers within Timers::request_timeout; the rest is slack for an overloaded machine. The
// connection limit leaves room in HostLimits::max_api_connections for other clients.
constexpr ClientOptions kClientOptions{.timeout = 15s, .max_connections_per_router = 128};

std::size_t count_usable_cores() {
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof(cores), &cores) == 0 ? CPU_COUNT(&cores) : 0;
}

}  // namespace

struct LabTestbed::State {
  State(const Lab& lab, Duration max_clock_skew)
      : properties{.has_link_delay = lab.settings.has_link_delay,
                   .core_count = count_usable_cores(),
                   .max_clock_skew = max_clock_skew},
        client(get_or_throw(ApiClient::create(io, lab.inventory, kClientOptions))),
        actions(io, lab) {}

  TestbedProperties properties;
  boost::asio::io_context io;
  boost::asio::executor_work_guard<boost::asio::io_context::executor_type> work{io.get_executor()};
  std::unique_ptr<ApiClient> client;
  ActionRunner actions;
};

LabTestbed::LabTestbed(const Lab& lab, Duration max_clock_skew)
    : state_(std::make_unique<State>(lab, max_clock_skew)) {}

LabTestbed::~LabTestbed() = default;

void LabTestbed::prepare_action(const WorkloadAction& action) {
  state_->actions.prepare_action(action);
}

void LabTestbed::open_connections() {
  state_->actions.open_connections();
  wait_until_idle();
}

void LabTestbed::record_remote_action(const WorkloadAction& action) {
  state_->actions.record_remote_action(action);
}

void LabTestbed::finish_actions() {
  wait_until_idle();
  state_->actions.save_changes();
  wait_until_idle();
  if (const auto& error = state_->actions.get_background_error()) {
    throw LabError(*error);
  }
}

std::vector<std::string> LabTestbed::list_unexpected_exits() {
  wait_until_idle();
  return state_->actions.get_processes().list_unexpected_exits();
}

UnixTime LabTestbed::get_time() const {
  return std::chrono::floor<Duration>(std::chrono::system_clock::now());
}

bool LabTestbed::run_until(UnixTime deadline, const std::function<bool()>& is_done) {
  while (!is_done()) {
    const Duration remaining = deadline - get_time();
    if (remaining <= Duration::zero()) {
      return false;
    }
    state_->io.run_one_for(std::min<Duration>(remaining, 100ms));  // `is_done` may depend on a signal.
  }
  return true;
}

void LabTestbed::fetch_status(const std::string& router, QueryHandler<StatusView> handler) {
  state_->client->send_call(router, make_status_call(), std::move(handler));
}

void LabTestbed::fetch_links(const std::string& router, QueryHandler<std::vector<LinkView>> handler) {
  state_->client->send_call(router, make_links_call(), std::move(handler));
}

void LabTestbed::fetch_tunnels(const std::string& router, QueryHandler<std::vector<TunnelView>> handler) {
  state_->client->send_call(router, make_tunnels_call(), std::move(handler));
}

void LabTestbed::fetch_database(const std::string& router, QueryHandler<DatabaseView> handler) {
  state_->client->send_call(router, make_database_call(), std::move(handler));
}

void LabTestbed::fetch_routes(const std::string& router, QueryHandler<std::vector<RouteView>> handler) {
  state_->client->send_call(router, make_routes_call(), std::move(handler));
}

void LabTestbed::fetch_events(const std::string& router, std::uint64_t after_number,
                              QueryHandler<EventPage> handler) {
  state_->client->send_call(router, make_events_call({.after = after_number}), std::move(handler));
}

TestbedProperties LabTestbed::get_properties() const {
  return state_->properties;
}

void LabTestbed::submit_command(const std::string& router, Command command, ReplyHandler handler) {
  state_->client->submit_command(router, command, std::move(handler));
}

void LabTestbed::submit_batch(const std::string& router, std::vector<PutTunnel> requests,
                              BatchReplyHandler handler) {
  state_->client->submit_batch(router, requests, std::move(handler));
}

void LabTestbed::apply_action(const WorkloadAction& action, ActionHandler handler) {
  state_->actions.apply_action(action, std::move(handler));
}

ResourceUsage LabTestbed::measure_resources() {
  wait_until_idle();
  return state_->actions.get_processes().measure_resources();
}

void LabTestbed::wait_until_idle() {
  run_until_done(*this, [this] { return state_->actions.is_idle(); });
}

}  // namespace pomona
