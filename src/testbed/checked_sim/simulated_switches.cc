#include "testbed/checked_sim/simulated_switches.h"

#include <fmt/format.h>

#include "verify/access/fan_out.h"

namespace pomona {
namespace {

constexpr Duration kForwarderPollInterval = std::chrono::milliseconds(100);

}  // namespace

SimulatedSwitches::SimulatedSwitches(Simulator& simulator, const std::vector<Duration>& delays,
                                     ViolationHandler handle_violation)
    : simulator_(simulator), handle_violation_(std::move(handle_violation)) {
  for (auto delay = delays.begin(); const TopologyRouter& router : simulator.get_topology().routers) {
    switches_[router.name].delay = *delay++;
  }
  poll_routers();
}

SimulatedSwitches::EntryKey SimulatedSwitches::make_key(const ForwardingEntry& entry) {
  return {entry.in_label, entry.in_label == 0 ? entry.tunnel : TunnelName()};
}

bool SimulatedSwitches::is_running(const std::string& router) const {
  const FaultState& faults = simulator_.get_faults();
  return faults.get_process_state(faults.get_index().find_router(router).value()) == ProcessState::kRunning;
}

SimulatedSwitches::RouterLabel SimulatedSwitches::get_next_label(const std::string& router,
                                                                 const ForwardingEntry& entry) const {
  const std::size_t link_index = simulator_.get_faults().get_index().find_link(entry.out_link).value();
  const TopologyLink& link = simulator_.get_topology().links[link_index];
  return {link.a == router ? link.b : link.a, entry.out_label};
}

void SimulatedSwitches::poll_routers() {
  const UnixTime now = simulator_.get_time();
  for (auto& [name, state] : switches_) {
    const std::string& router = name;
    if (is_running(router)) {
      state.lease_end = now + kSwitchLeaseTime;
      if (const std::uint64_t boot_id = simulator_.get_boot_id(router); state.boot_id != boot_id) {
        simulator_.post_input(router, [this, router](Router& core) {
          switches_.at(router).boot_id = core.get_boot_id();
          core.start_label_quarantine();  // As GET /v1/forwarding does for the admin token.
          simulator_.schedule_handler(
              switches_.at(router).delay,
              std::bind_front(&SimulatedSwitches::load_table, this, router, core.get_forwarding_table()));
        });
      }
    } else if (state.lease_end <= now) {
      load_table(router, {});
      state.boot_id.reset();
    }
    for (const auto& [key, end] : std::map(state.linger_ends)) {
      if (end <= now) {
        erase_entry(router, key);
      }
    }
  }
  simulator_.schedule_handler(kForwarderPollInterval, [this] { poll_routers(); });
}

void SimulatedSwitches::load_table(const std::string& router, const ForwardingView& table) {
  for (const auto& entries = switches_.at(router).entries; !entries.empty();) {
    erase_entry(router, EntryKey(entries.begin()->first));
  }
  for (const ForwardingEntry& entry : table.entries) {
    set_entry(router, entry);
  }
  acknowledge_version(router, table.boot_id, table.version);
}

void SimulatedSwitches::handle_event(const std::string& router, const ForwardingEvent& event) {
  last_change_times_[event.entry.tunnel] = simulator_.get_time();
  switches_.at(router).assignments.emplace(event.entry.in_label, event.entry.tunnel);
  simulator_.schedule_handler(
      switches_.at(router).delay, [this, router, event, boot_id = simulator_.get_boot_id(router)] {
        const EntryKey key = make_key(event.entry);
        if (!event.is_removed) {
          set_entry(router, event.entry);
        } else if (event.entry.in_label == 0) {
          erase_entry(router, key);
        } else {
          switches_.at(router).linger_ends[key] = simulator_.get_time() + kEntryLingerTime;
        }
        acknowledge_version(router, boot_id, event.version);
      });
}

void SimulatedSwitches::handle_replaced_disk(const std::string& router) {
  Switch& state = switches_.at(router);
  state.forgotten_assignments = state.assignments;
  state.unknown_quarantine_end = simulator_.get_time() + kLabelQuarantineTime;
}

// The changes of one slice share an acknowledgment.
void SimulatedSwitches::acknowledge_version(const std::string& router, std::uint64_t boot_id,
                                            std::uint64_t version) {
  switches_.at(router).version = version;
  simulator_.schedule_handler({}, [=, this] {
    if (switches_.at(router).version == version && is_running(router)) {
      simulator_.submit_command(router, AcknowledgeForwarding{boot_id, version},
                                [](const Reply& /*reply*/) {});
    }
  });
}

void SimulatedSwitches::set_entry(const std::string& router, const ForwardingEntry& entry) {
  erase_entry(router, make_key(entry));
  switches_.at(router).entries.emplace(make_key(entry), entry);
  if (entry.in_label != 0) {
    switches_.at(router).assignments.emplace(entry.in_label, entry.tunnel);
    check_owner({router, entry.in_label});
  }
  if (entry.out_label != 0) {
    check_owner(senders_.emplace(get_next_label(router, entry), entry.tunnel)->first);
  }
}

void SimulatedSwitches::erase_entry(const std::string& router, const EntryKey& key) {
  Switch& state = switches_.at(router);
  state.linger_ends.erase(key);
  if (const auto node = state.entries.extract(key); node && node.mapped().out_label != 0) {
    const auto [first, last] = senders_.equal_range(get_next_label(router, node.mapped()));
    senders_.erase(
        std::find_if(first, last, [&](const auto& sender) { return sender.second == node.mapped().tunnel; }));
  }
}

void SimulatedSwitches::check_owner(const RouterLabel& label) {
  const Switch& state = switches_.at(label.first);
  // Only the tunnel's tag keeps these apart. Two assignments after the disk's replacement are not exempt.
  const auto is_forgotten = [&](const TunnelName& tunnel) {
    return simulator_.get_time() < state.unknown_quarantine_end &&
           state.forgotten_assignments.contains({label.second, tunnel});
  };
  const auto& entries = state.entries;
  const auto entry = entries.find({label.second, {}});
  for (auto [sender, last] = senders_.equal_range(label); entry != entries.end() && sender != last;
       ++sender) {
    if (const TunnelName& owner = entry->second.tunnel;
        sender->second != owner && !is_forgotten(sender->second) && !is_forgotten(owner)) {
      handle_violation_(fmt::format("packets of {}/{} reach the label {} of {}, which belongs to {}/{}",
                                    sender->second.head_end, sender->second.name, label.second, label.first,
                                    owner.head_end, owner.name));
    }
  }
}

std::optional<std::vector<std::string>> SimulatedSwitches::follow_labels(const TunnelName& tunnel) const {
  return follow_labels(tunnel, {tunnel.head_end, 0});
}

std::optional<std::vector<std::string>> SimulatedSwitches::follow_standby_labels(
    const TunnelName& tunnel) const {
  for (const auto& [router, state] : switches_) {
    for (const auto& [key, entry] : state.entries) {
      if (key.first != 0 && entry.tunnel == tunnel && is_running(router) &&
          !state.linger_ends.contains(key) && !senders_.contains({router, key.first})) {
        return follow_labels(tunnel, {router, key.first});
      }
    }
  }
  return std::nullopt;
}

std::optional<std::vector<std::string>> SimulatedSwitches::follow_labels(const TunnelName& tunnel,
                                                                         RouterLabel position) const {
  std::vector<std::string> links;
  while (links.size() <= kMaxHopCount) {
    const auto& entries = switches_.at(position.first).entries;
    const auto match = entries.find({position.second, position.second == 0 ? tunnel : TunnelName()});
    if (match == entries.end() || match->second.action == ForwardingAction::kDrop ||
        match->second.tunnel != tunnel) {
      break;
    }
    if (match->second.action == ForwardingAction::kPop) {
      return links;
    }
    links.push_back(match->second.out_link);
    position = get_next_label(position.first, match->second);
  }
  return std::nullopt;
}

std::set<TunnelName> SimulatedSwitches::list_changed_tunnels(UnixTime time) const {
  std::set<TunnelName> tunnels;
  for (const auto& [tunnel, change_time] : last_change_times_) {
    if (change_time >= time) {
      tunnels.insert(tunnel);
    }
  }
  return tunnels;
}

std::vector<SimulatedSwitches::Mismatch> SimulatedSwitches::audit_tables() {
  std::vector<Mismatch> mismatches;
  EntryCounts counts;
  for (const auto& [router, state] : switches_) {
    if (!is_running(router)) {
      continue;
    }
    audit_mirror(router, mismatches);
    audit_tunnels(router, mismatches, counts);
    for (const auto& [key, entry] : state.entries) {
      const auto links = key.first == 0 ? follow_labels(entry.tunnel) : std::nullopt;
      auto& [actual, expected] = counts[entry.tunnel];
      expected += links ? links->size() + 1 : 0;
      actual += entry.action == ForwardingAction::kDrop || state.linger_ends.contains(key) ? 0 : 1;
    }
  }
  for (const auto& [tunnel, count] : counts) {
    if (count.first != count.second) {
      mismatches.push_back(
          {{tunnel},
           fmt::format("the forwarding tables have {} entries of {}/{}, but its labels pass {}", count.first,
                       tunnel.head_end, tunnel.name, count.second)});
    }
  }
  return mismatches;
}

void SimulatedSwitches::audit_mirror(const std::string& router, std::vector<Mismatch>& mismatches) {
  std::optional<ForwardingView> table;
  simulator_.post_input(router, [&](Router& core) { table = core.get_forwarding_table(); });
  run_until_done(simulator_, [&] { return table.has_value(); });
  const Switch& state = switches_.at(router);
  std::map<EntryKey, ForwardingEntry> unmatched = state.entries;
  std::erase_if(unmatched, [&](const auto& element) { return state.linger_ends.contains(element.first); });
  std::set<TunnelName> tunnels;
  for (const ForwardingEntry& entry : table->entries) {
    if (const auto match = unmatched.find(make_key(entry));
        match != unmatched.end() && match->second == entry) {
      unmatched.erase(match);
    } else {
      tunnels.insert(entry.tunnel);
    }
  }
  for (const auto& [key, entry] : unmatched) {
    tunnels.insert(entry.tunnel);
  }
  // A removal of an entry that the switch never had leaves only a linger time.
  if (!tunnels.empty() || table->entries.size() != state.entries.size() - state.linger_ends.size()) {
    mismatches.push_back(
        {std::move(tunnels), fmt::format("the events of {} do not add up to its forwarding table", router)});
  }
}

void SimulatedSwitches::audit_tunnels(const std::string& router, std::vector<Mismatch>& mismatches,
                                      EntryCounts& counts) {
  const auto tunnels = query_routers(simulator_, &RouterAccess::fetch_tunnels, {&router, 1}).front();
  const auto& entries = switches_.at(router).entries;
  // A head-end without its quorum signals its tunnels, but does not list them.
  for (const TunnelName& tunnel : protected_tunnels_) {
    const auto links = !tunnels && tunnel.head_end == router ? follow_standby_labels(tunnel) : std::nullopt;
    counts[tunnel].second += links ? links->size() + 1 : 0;
  }
  for (const TunnelView& tunnel : tunnels.value_or(std::vector<TunnelView>())) {
    const std::vector<std::string>& standby = tunnel.standby_path;
    counts[{router, tunnel.name}].second += standby.size();
    if (!standby.empty() &&
        follow_standby_labels({router, tunnel.name}) != std::vector(standby.begin() + 1, standby.end())) {
      mismatches.push_back(
          {{TunnelName{router, tunnel.name}},
           fmt::format("the labels of {}/{} do not follow its standby path", router, tunnel.name)});
    }
    const auto links = follow_labels({router, tunnel.name});
    if (tunnel.is_up && links != tunnel.path) {
      mismatches.push_back({{TunnelName{router, tunnel.name}},
                            fmt::format("{}/{} has the path [{}], but its labels lead over [{}]", router,
                                        tunnel.name, fmt::join(tunnel.path, " "),
                                        fmt::join(links.value_or(std::vector<std::string>()), " "))});
    }
    const auto entry = entries.find({0, {router, tunnel.name}});
    if (entry == entries.end() ? !tunnel.spec.prefixes.empty()
                               : entry->second.prefixes != tunnel.spec.prefixes) {
      mismatches.push_back({{TunnelName{router, tunnel.name}},
                            fmt::format("the switch of {} lacks the prefixes of {}", router, tunnel.name)});
    }
  }
}

}  // namespace pomona
