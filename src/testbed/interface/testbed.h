// A running network that a workload can act on: real processes in the lab, or virtual time in the simulator.
// The driver knows only this interface, so both produce the same report by the same method.
#pragma once

#include "formats/workload/workload.h"
#include "verify/access/router_access.h"

namespace pomona {

using ReplyHandler = std::function<void(Reply)>;

// Receives the index of a request in its batch, and its reply.
using BatchReplyHandler = std::function<void(std::size_t, Reply)>;

// Receives an error message if the action could not be applied.
using ActionHandler = std::function<void(tl::expected<void, std::string>)>;

struct TestbedProperties {
  bool is_simulated = false;   // Queries take no time and disturb no measurement.
  bool has_link_delay = true;  // false: the emulation ignores the links' declared delay.
  bool has_remote_routers = false;
  std::size_t core_count = 0;
  Duration max_clock_skew{};  // Between any router's event timestamps and RouterAccess::get_time.
};

// Of the routers on this machine. A simulator reports only the CPU time of its CPU model.
struct ResourceUsage {
  Duration cpu_time{};  // Since the testbed started, including processes that have exited.
  std::size_t process_count = 0;
  std::uint64_t pss_bytes = 0;  // Summed over `process_count` processes.
  std::uint64_t disk_bytes = 0;
};

class Testbed : public virtual RouterAccess {
 public:
  [[nodiscard]] virtual TestbedProperties get_properties() const = 0;

  // Sends the command now, however many are outstanding. If the router is dead, dies or stays silent until
  // the implementation's timeout, the reply is kUnavailable. That timeout exceeds Timers::request_timeout.
  virtual void submit_command(const std::string& router, Command command, ReplyHandler handler) = 0;

  // Submits the requests in order, as one call. `handler` runs once for each.
  virtual void submit_batch(const std::string& router, std::vector<PutTunnel> requests,
                            BatchReplyHandler handler) = 0;

  // Inside the handler of a reply: the time for which its call provably waited for the caller's own process,
  // and not for the router or the network.
  [[nodiscard]] virtual Duration get_client_delay() const { return {}; }

  // Starts a cut, a repair, a load or a process action; tunnel requests and drains are commands. Actions on
  // one router take effect in the order of the calls, and cuts and loads outlast a router's restart or pause.
  // `handler` runs once this one has: every link end has its new state, or the process has exited or spawned.
  virtual void apply_action(const WorkloadAction& action, ActionHandler handler) = 0;

  // Announces that apply_action will get `action` at `time`. A caller announces every action or none, in the
  // order of those calls. Returns whether the testbed arms it: then it strikes at `time`, even if that call
  // comes late.
  virtual bool announce_action(const WorkloadAction& /*action*/, UnixTime /*time*/) { return false; }

  // Inside the handler of an action: whether all that it changes was armed in time.
  [[nodiscard]] virtual bool was_action_armed() const { return true; }

  // Inside the handler of a cut or a repair: when each router that reports it set its link ends.
  [[nodiscard]] virtual std::map<std::string, UnixTime> get_applied_times() const { return {}; }

  // May block for a long time, so the driver calls it outside its measurements.
  [[nodiscard]] virtual ResourceUsage measure_resources() = 0;
};

}  // namespace pomona
