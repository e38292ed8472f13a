#include "verify/access/fault_state.h"

#include <set>

#include "core/model/overloaded.h"

namespace pomona {

FaultState::FaultState(const Topology& topology)
    : topology_(&topology), index_(topology), processes_(topology.routers.size(), ProcessState::kRunning) {
  links_.reserve(topology.links.size());
  for (const TopologyLink& link : topology.links) {
    links_.push_back({.routers = {index_.find_router(link.a).value(), index_.find_router(link.b).value()}});
  }
}

std::vector<LinkEndChange> FaultState::apply_action(const WorkloadAction& action) {
  using enum ProcessState;
  std::vector<LinkEndChange> changes;
  std::visit(
      Overloaded{
          [&](const CutAction& cut) { changes = set_cut(cut.target, cut.mode); },
          [&](const RepairAction& repair) { changes = set_cut(repair.target, std::nullopt); },
          [&](const SetLoadAction& load) { set_load(load); },
          [&](const KillRouterAction& kill) { change_process_state(kill.router, std::nullopt, kDead); },
          [&](const StartRouterAction& start) { change_process_state(start.router, kDead, kRunning); },
          [&](const PauseRouterAction& pause) { change_process_state(pause.router, kRunning, kPaused); },
          [&](const ResumeRouterAction& resume) { change_process_state(resume.router, kPaused, kRunning); },
          [](const auto& /*other*/) {},
      },
      action);
  return changes;
}

EmulationState FaultState::get_link_end_state(std::size_t link_index, std::string_view router) const {
  const bool is_end_a = get_end_index(link_index, router) == 0;
  EmulationState state = EmulationState::kUp;
  for (const auto& [target, mode] : links_[link_index].cuts) {
    if (mode == CutMode::kSignal) {
      return EmulationState::kSignal;
    }
    if (mode == CutMode::kSilent || is_end_a) {
      state = EmulationState::kSilent;
    }
  }
  return state;
}

Mbps FaultState::get_load(std::size_t link_index, std::string_view from) const {
  return links_[link_index].loads_mbps.at(get_end_index(link_index, from));
}

ProcessState FaultState::get_process_state(std::size_t router_index) const {
  return processes_[router_index];
}

bool FaultState::is_link_live(std::size_t link_index) const {
  const LinkFaults& link = links_[link_index];
  return link.cuts.empty() && processes_[link.routers[0]] == ProcessState::kRunning &&
         processes_[link.routers[1]] == ProcessState::kRunning;
}

std::vector<WorkloadAction> FaultState::list_link_actions() const {
  std::vector<WorkloadAction> actions;
  std::set<CutTarget> listed_targets;
  for (std::size_t link_index = 0; link_index < links_.size(); ++link_index) {
    for (const auto& [target, mode] : links_[link_index].cuts) {
      if (listed_targets.insert(target).second) {
        actions.emplace_back(CutAction{target, mode});
      }
    }
    const TopologyLink& link = topology_->links[link_index];
    for (const std::string* from : {&link.a, &link.b}) {
      if (const Mbps load_mbps = get_load(link_index, *from); load_mbps != 0) {
        actions.emplace_back(SetLoadAction{link.name, *from, load_mbps});
      }
    }
  }
  return actions;
}

std::vector<LinkEndChange> FaultState::set_cut(const CutTarget& target, std::optional<CutMode> mode) {
  std::vector<LinkEndChange> changes;
  for (const std::size_t link_index : index_.get_target_links(target)) {
    const TopologyLink& link = topology_->links[link_index];
    const std::array previous_states{get_link_end_state(link_index, link.a),
                                     get_link_end_state(link_index, link.b)};
    if (mode) {
      links_[link_index].cuts[target] = *mode;
    } else {
      links_[link_index].cuts.erase(target);
    }
    for (const std::string* router : {&link.a, &link.b}) {
      const EmulationState state = get_link_end_state(link_index, *router);
      if (state != previous_states.at(get_end_index(link_index, *router))) {
        changes.push_back({*router, link.name, state});
      }
    }
  }
  return changes;
}

void FaultState::set_load(const SetLoadAction& action) {
  if (const auto link_index = index_.find_link(action.link)) {
    links_[*link_index].loads_mbps.at(get_end_index(*link_index, action.from)) = action.load_mbps;
  }
}

void FaultState::change_process_state(std::string_view router, std::optional<ProcessState> required,
                                      ProcessState next) {
  const auto router_index = index_.find_router(router);
  if (router_index && (!required || processes_[*router_index] == *required)) {
    processes_[*router_index] = next;
  }
}

std::size_t FaultState::get_end_index(std::size_t link_index, std::string_view router) const {
  return topology_->links[link_index].a == router ? 0 : 1;
}

std::vector<std::size_t> find_fault_links(const WorkloadAction& action, const TopologyIndex& index) {
  if (const auto* cut = std::get_if<CutAction>(&action)) {
    return index.get_target_links(cut->target);
  }
  if (const auto* repair = std::get_if<RepairAction>(&action)) {
    return index.get_target_links(repair->target);
  }
  const auto links = index.get_router_links(get_action_router(action).value_or(""));
  return {links.begin(), links.end()};
}

std::vector<std::size_t> find_drain_links(const Drain& drain, const TopologyIndex& index) {
  if (drain.kind == DrainKind::kRouter) {
    const auto links = index.get_router_links(drain.name);
    return {links.begin(), links.end()};
  }
  const CutTargetKind kind = drain.kind == DrainKind::kLink ? CutTargetKind::kLink : CutTargetKind::kSrlg;
  return index.get_target_links({kind, drain.name});
}

std::vector<std::string> find_drain_routers(const Drain& drain, const Topology& topology,
                                            const TopologyIndex& index) {
  if (drain.kind == DrainKind::kRouter) {
    return {drain.name};
  }
  std::set<std::string> routers;
  for (const std::size_t link_index : find_drain_links(drain, index)) {
    routers.insert({topology.links[link_index].a, topology.links[link_index].b});
  }
  return {routers.begin(), routers.end()};
}

}  // namespace pomona
