// A lab of real processes as a Testbed: queries and commands go over the routers' HTTP APIs.
#pragma once

#include "testbed/interface/testbed.h"
#include "testbed/lab/lab.h"
#include "verify/api_access/api_router_access.h"

namespace pomona {

class LabTestbed final : public Testbed, public ApiRouterAccess {
 public:
  // `lab` must be running, and outlive the testbed.
  explicit LabTestbed(const Lab& lab, Duration max_clock_skew = {});
  ~LabTestbed() override;

  // A cut leaves without a handshake if it was prepared before open_connections.
  void prepare_action(const WorkloadAction& action);
  void open_connections();
  // Notes the kill or the start of a router on another host.
  void record_remote_action(const WorkloadAction& action);
  // Waits for the unfinished actions, and writes the cuts and loads to the lab's files.
  void finish_actions();
  // Returns a message, with the end of its log, for each router that ended although the lab did not kill it.
  std::vector<std::string> list_unexpected_exits();

  [[nodiscard]] TestbedProperties get_properties() const override;
  void submit_command(const std::string& router, Command command, ReplyHandler handler) override;
  void submit_batch(const std::string& router, std::vector<PutTunnel> requests,
                    BatchReplyHandler handler) override;
  [[nodiscard]] Duration get_client_delay() const override;
  void apply_action(const WorkloadAction& action, ActionHandler handler) override;
  bool announce_action(const WorkloadAction& action, UnixTime time) override;
  [[nodiscard]] bool was_action_armed() const override;
  [[nodiscard]] std::map<std::string, UnixTime> get_applied_times() const override;
  [[nodiscard]] ResourceUsage measure_resources() override;

 private:
  void wait_until_idle();

  struct State;  // Keeps Asio out of this header.
  std::unique_ptr<State> state_;
};

}  // namespace pomona
