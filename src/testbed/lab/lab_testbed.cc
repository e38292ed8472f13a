#include "testbed/lab/lab_testbed.h"

#include <sched.h>

#include "testbed/lab/action_runner.h"
#include "testbed/lab/lab_error.h"

namespace pomona {
namespace {

using namespace std::chrono_literals;

// A router answers within Timers::request_timeout; the rest is slack for an overloaded machine. The
// connection limit leaves room in HostLimits::max_api_connections for other clients.
// The driver records each attempt of a write.
constexpr ClientOptions kClientOptions{
    .timeout = 15s, .max_connections_per_router = 128, .repeats_postponed_writes = false};

std::size_t count_usable_cores() {
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof(cores), &cores) == 0 ? CPU_COUNT(&cores) : 0;
}

}  // namespace

struct LabTestbed::State {
  State(const Lab& lab, Duration max_clock_skew, boost::asio::io_context& io)
      : properties{.has_link_delay = lab.settings.has_link_delay,
                   .has_remote_routers = lab.plan.hosts.size() > 1,
                   .core_count = count_usable_cores(),
                   .max_clock_skew = max_clock_skew},
        actions(io, lab, max_clock_skew) {}

  TestbedProperties properties;
  ActionRunner actions;
};

LabTestbed::LabTestbed(const Lab& lab, Duration max_clock_skew)
    : ApiRouterAccess(get_or_throw(create_api_session(lab.inventory, kClientOptions))),
      state_(std::make_unique<State>(lab, max_clock_skew, *get_session().io)) {}

// The worker thread finishes these writes without the event loop, which must not run after an interrupt.
LabTestbed::~LabTestbed() {
  state_->actions.revert_armed_ends();
  state_->actions.save_changes();
}

void LabTestbed::prepare_action(const WorkloadAction& action) {
  state_->actions.prepare_action(action);
}

void LabTestbed::open_connections() {
  state_->actions.open_connections();
  wait_until_idle();
}

void LabTestbed::record_remote_action(const WorkloadAction& action) {
  get_session().client->close_idle_connections(get_action_router(action).value());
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

TestbedProperties LabTestbed::get_properties() const {
  return state_->properties;
}

void LabTestbed::submit_command(const std::string& router, Command command, ReplyHandler handler) {
  get_session().client->submit_command(router, command, std::move(handler));
}

void LabTestbed::submit_batch(const std::string& router, std::vector<PutTunnel> requests,
                              BatchReplyHandler handler) {
  get_session().client->submit_batch(router, requests, std::move(handler));
}

Duration LabTestbed::get_client_delay() const {
  return get_session().client->get_client_delay();
}

void LabTestbed::apply_action(const WorkloadAction& action, ActionHandler handler) {
  state_->actions.apply_action(action, std::move(handler));
}

bool LabTestbed::announce_action(const WorkloadAction& action, UnixTime time) {
  return state_->actions.announce_action(action, time);
}

bool LabTestbed::was_action_armed() const {
  return state_->actions.was_action_armed();
}

std::map<std::string, UnixTime> LabTestbed::get_applied_times() const {
  return state_->actions.get_applied_times();
}

ResourceUsage LabTestbed::measure_resources() {
  wait_until_idle();
  return state_->actions.get_processes().measure_resources();
}

void LabTestbed::wait_until_idle() {
  run_until_done(*this, [this] { return state_->actions.is_idle(); });
}

}  // namespace pomona
