// The cuts, loads and process faults that are in force. The lab, the simulator and the checkers share it, so
// they agree on what overlapping cuts mean.
#pragma once

#include <map>

#include "core/model/emulation_state.h"
#include "formats/workload/workload.h"

namespace pomona {

struct LinkEndChange {
  std::string router;
  std::string link;
  EmulationState state = EmulationState::kUp;

  bool operator==(const LinkEndChange&) const = default;
};

enum class ProcessState : std::uint8_t { kRunning, kPaused, kDead };

// Indices refer to Topology::routers and Topology::links.
class FaultState {
 public:
  // `topology` must outlive this object. Every router starts as running.
  explicit FaultState(const Topology& topology);

  // Records `action`, and returns the link ends whose state it changes. A second cut of one target replaces
  // the first. An action without an effect, such as resuming a dead router, is ignored.
  std::vector<LinkEndChange> apply_action(const WorkloadAction& action);

  [[nodiscard]] EmulationState get_link_end_state(std::size_t link_index, std::string_view router) const;
  [[nodiscard]] Mbps get_load(std::size_t link_index, std::string_view from) const;
  [[nodiscard]] ProcessState get_process_state(std::size_t router_index) const;

  // Returns whether the link has no cut and both its routers are running.
  [[nodiscard]] bool is_link_live(std::size_t link_index) const;

  // Returns actions that rebuild the cuts and loads in a new FaultState.
  [[nodiscard]] std::vector<WorkloadAction> list_link_actions() const;

  [[nodiscard]] const TopologyIndex& get_index() const { return index_; }

 private:
  struct LinkFaults {
    std::map<CutTarget, CutMode> cuts;
    std::array<std::size_t, 2> routers{};  // Ends a and b.
    std::array<Mbps, 2> loads_mbps{};
  };

  std::vector<LinkEndChange> set_cut(const CutTarget& target, std::optional<CutMode> mode);
  void set_load(const SetLoadAction& action);
  void change_process_state(std::string_view router, std::optional<ProcessState> required, ProcessState next);
  [[nodiscard]] std::size_t get_end_index(std::size_t link_index, std::string_view router) const;

  const Topology* topology_;
  TopologyIndex index_;
  std::vector<LinkFaults> links_;
  std::vector<ProcessState> processes_;
};

// Returns the links whose liveness `action` can change.
std::vector<std::size_t> find_fault_links(const WorkloadAction& action, const TopologyIndex& index);

std::vector<std::size_t> find_drain_links(const Drain& drain, const TopologyIndex& index);

// Returns the routers that own a link which `drain` names, in ascending order. Each needs the SetDrain
// command.
std::vector<std::string> find_drain_routers(const Drain& drain, const Topology& topology,
                                            const TopologyIndex& index);

}  // namespace pomona
