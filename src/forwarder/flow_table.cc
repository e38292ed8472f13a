#include "forwarder/flow_table.h"

#include <algorithm>

namespace pomona {
namespace {

using openflow::FlowChange;
using openflow::Instructions;

constexpr std::uint16_t kMinPrefixPriority = 100;

std::uint64_t make_metadata(const TunnelName& tunnel) {
  return to_integer(make_tunnel_id(make_router_id(tunnel.head_end), tunnel.name));
}

void insert_keys(const auto& map, auto& keys) {
  for (const auto& [key, value] : map) {
    keys.insert(key);
  }
}

}  // namespace

openflow::MacAddress make_tunnel_tag(const TunnelName& tunnel) {
  constexpr unsigned kLocalUnicastBits = 0b10;
  openflow::MacAddress tag;
  std::uint64_t id = make_metadata(tunnel);
  for (std::uint8_t& byte : tag) {
    byte = static_cast<std::uint8_t>(std::exchange(id, id >> 8U));
  }
  tag[0] = static_cast<std::uint8_t>((tag[0] & ~0b11U) | kLocalUnicastBits);
  return tag;
}

FlowChange make_lease_flow(std::chrono::seconds duration) {
  return {.table = kLeaseTable,
          .priority = 1,
          .instructions = Instructions{.next_table = kPrefixTable},
          .hard_timeout = duration};
}

void FlowTable::set_entry(ForwardingEntry entry) {
  if (entry.in_label != 0) {
    const LabelKey key{entry.in_label, make_tunnel_tag(entry.tunnel)};
    linger_ends_.erase(key);
    if (ForwardingEntry& old_entry = label_entries_[key]; old_entry != entry) {
      changed_labels_.insert(key);
      old_entry = std::move(entry);
    }
  } else if (ForwardingEntry& old_entry = tunnel_entries_[entry.tunnel]; old_entry != entry) {
    changed_tunnels_.insert(entry.tunnel);
    if (old_entry.prefixes != entry.prefixes || old_entry.action != entry.action) {
      index_prefixes(old_entry, false);
      index_prefixes(entry, true);
    }
    old_entry = std::move(entry);
  }
}

void FlowTable::remove_entry(const ForwardingEntry& entry, TimePoint now) {
  if (entry.in_label != 0) {
    linger_ends_.try_emplace({entry.in_label, make_tunnel_tag(entry.tunnel)}, now + kEntryLingerTime);
  } else if (const auto node = tunnel_entries_.extract(entry.tunnel)) {
    changed_tunnels_.insert(node.key());
    index_prefixes(node.mapped(), false);
  }
}

void FlowTable::replace_entries(std::vector<ForwardingEntry> entries, TimePoint now) {
  for (const auto& [key, entry] : label_entries_) {
    remove_entry(entry, now);
  }
  std::set<TunnelName> removed_tunnels;
  insert_keys(tunnel_entries_, removed_tunnels);
  for (ForwardingEntry& entry : entries) {
    if (entry.in_label == 0) {
      removed_tunnels.erase(entry.tunnel);
    }
    set_entry(std::move(entry));
  }
  for (const TunnelName& tunnel : removed_tunnels) {
    remove_entry({.tunnel = tunnel}, now);
  }
}

void FlowTable::expire_entries(TimePoint now) {
  for (auto lingering = linger_ends_.begin(); lingering != linger_ends_.end();) {
    if (lingering->second <= now) {
      label_entries_.erase(lingering->first);
      changed_labels_.insert(lingering->first);
      lingering = linger_ends_.erase(lingering);
    } else {
      ++lingering;
    }
  }
}

// The router has validated the prefixes.
void FlowTable::index_prefixes(const ForwardingEntry& entry, bool is_present) {
  for (const std::string& text : entry.prefixes) {
    parse_ipv4_prefix(text).map([&](Ipv4Prefix prefix) {
      changed_prefixes_.insert(prefix);
      std::set<TunnelName>& tunnels = tunnels_by_prefix_[prefix];
      if (is_present) {
        tunnels.insert(entry.tunnel);
      } else if (tunnels.erase(entry.tunnel); tunnels.empty()) {
        tunnels_by_prefix_.erase(prefix);
      }
    });
  }
}

std::vector<FlowChange> FlowTable::take_changes(const PortNumbers& ports, bool includes_all) {
  std::vector<FlowChange> changes;
  const std::optional<openflow::PortNumber> host_port = find_port(ports, options_.host_port);
  if (includes_all) {
    insert_keys(label_entries_, changed_labels_);
    insert_keys(tunnel_entries_, changed_tunnels_);
    insert_keys(tunnels_by_prefix_, changed_prefixes_);
    // The first replaces the default flow of a standalone bridge, which would flood once the lease has ended.
    // Its removal shows that the switch has cleared its tables, as a change of fail_mode does.
    changes = {{.table = kLeaseTable, .instructions = Instructions{}, .reports_removal = true},
               {kPrefixTable, 0, {}, Instructions{.next_table = kLabelTable}}};
    if (host_port) {  // A host must not choose a label.
      changes.push_back({kPrefixTable, 1, {.in_port = host_port}, Instructions{}});
    }
  }
  const auto find_instructions = [&](const auto& entries, const auto& key) {
    const auto entry = entries.find(key);
    return entry == entries.end() ? std::nullopt : make_instructions(entry->second, ports);
  };
  for (const LabelKey& key : std::exchange(changed_labels_, {})) {
    changes.push_back({kLabelTable,
                       0,
                       {.label = key.first, .source_mac = key.second},
                       find_instructions(label_entries_, key)});
  }
  for (const TunnelName& tunnel : std::exchange(changed_tunnels_, {})) {
    changes.push_back(
        {kTunnelTable, 0, {.metadata = make_metadata(tunnel)}, find_instructions(tunnel_entries_, tunnel)});
  }
  for (const Ipv4Prefix prefix : std::exchange(changed_prefixes_, {})) {
    if (host_port) {
      changes.push_back({kPrefixTable,
                         static_cast<std::uint16_t>(kMinPrefixPriority + prefix.length),
                         {.in_port = host_port, .destination = prefix},
                         make_prefix_instructions(prefix)});
    }
  }
  return changes;
}

std::optional<openflow::PortNumber> FlowTable::find_port(const PortNumbers& ports, const std::string& name) {
  if (const auto port = ports.find(name); port != ports.end()) {
    return port->second;
  }
  missing_ports_.insert(name);
  return std::nullopt;
}

std::optional<Instructions> FlowTable::make_instructions(const ForwardingEntry& entry,
                                                         const PortNumbers& ports) {
  Instructions instructions;
  switch (entry.action) {
    case ForwardingAction::kDrop:
      return std::nullopt;
    case ForwardingAction::kPop:
      instructions = {.destination_mac = options_.host_mac,
                      .pops_label = true,
                      .out_port = find_port(ports, options_.host_port)};
      break;
    case ForwardingAction::kPush:
    case ForwardingAction::kSwap:
      instructions =
          entry.action == ForwardingAction::kPush
              ? Instructions{.source_mac = make_tunnel_tag(entry.tunnel), .pushed_label = entry.out_label}
              : Instructions{.swapped_label = entry.out_label};
      const auto port = options_.ports_by_link.find(entry.out_link);
      instructions.out_port =
          find_port(ports, port == options_.ports_by_link.end() ? entry.out_link : port->second);
      break;
  }
  return instructions.out_port ? std::optional(instructions) : std::nullopt;
}

// Of several tunnels with one prefix, the first by name that has a path gets the traffic.
std::optional<Instructions> FlowTable::make_prefix_instructions(Ipv4Prefix prefix) const {
  const auto tunnels = tunnels_by_prefix_.find(prefix);
  if (tunnels == tunnels_by_prefix_.end()) {
    return std::nullopt;
  }
  const auto tunnel = std::ranges::find_if(tunnels->second, [this](const TunnelName& name) {
    return tunnel_entries_.at(name).action == ForwardingAction::kPush;
  });
  return tunnel == tunnels->second.end()
             ? Instructions{}
             : Instructions{.metadata = make_metadata(*tunnel), .next_table = kTunnelTable};
}

}  // namespace pomona
