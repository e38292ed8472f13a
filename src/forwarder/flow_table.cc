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

openflow::FlowKey make_prefix_key(openflow::PortNumber host_port, Ipv4Prefix prefix) {
  return {kPrefixTable,
          static_cast<std::uint16_t>(kMinPrefixPriority + prefix.length),
          {.in_port = host_port, .destination = prefix}};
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
    if (old_entry.prefixes != entry.prefixes || old_entry.action != entry.action ||
        old_entry.is_unconfirmed != entry.is_unconfirmed) {
      index_prefixes(old_entry, false);
      index_prefixes(entry, true);
    }
    old_entry = std::move(entry);
  }
}

void FlowTable::remove_entry(const ForwardingEntry& entry, TimePoint now) {
  if (entry.in_label != 0) {
    const LabelKey key{entry.in_label, make_tunnel_tag(entry.tunnel)};
    if (linger_ends_.try_emplace(key, now + kEntryLingerTime).second) {
      linger_queue_.emplace_back(now + kEntryLingerTime, key);
    }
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

void FlowTable::expire_entries(TimePoint now, std::size_t max_count) {
  for (; max_count > 0 && !linger_queue_.empty() && linger_queue_.front().first <= now;
       linger_queue_.pop_front()) {
    const auto& [end, key] = linger_queue_.front();
    if (const auto lingering = linger_ends_.find(key);
        lingering != linger_ends_.end() && lingering->second == end) {
      linger_ends_.erase(lingering);
      label_entries_.erase(key);
      changed_labels_.insert(key);
      --max_count;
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
    changes = {{.table = kLeaseTable, .instructions = Instructions{}},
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
      const auto [table, priority, match] = make_prefix_key(*host_port, prefix);
      changes.push_back({table, priority, match, make_prefix_instructions(prefix)});
    }
  }
  return changes;
}

std::optional<std::string> FlowTable::find_link(const std::string& name) const {
  for (const auto& [link, port] : options_.ports_by_link) {
    if (port == name) {
      return link;
    }
  }
  return is_valid_name(name) && name != options_.host_port && !options_.ports_by_link.contains(name)
             ? std::optional(name)
             : std::nullopt;
}

bool FlowTable::needs_port(const std::string& name, bool includes_lingering) const {
  const auto uses_port = [&](const auto& element) { return get_port_name(element.second) == name; };
  return (name == options_.host_port && !tunnels_by_prefix_.empty()) ||
         std::ranges::any_of(tunnel_entries_, uses_port) ||
         std::ranges::any_of(label_entries_, [&](const auto& element) {
           return uses_port(element) && (includes_lingering || !linger_ends_.contains(element.first));
         });
}

const std::set<std::string>& FlowTable::update_missing_ports(const PortNumbers& ports) {
  std::erase_if(missing_ports_, [&](const std::string& name) {
    return ports.contains(name) || (name != options_.host_port && !needs_port(name));
  });
  return missing_ports_;
}

const std::string& FlowTable::get_port_name(const ForwardingEntry& entry) const {
  if (entry.action == ForwardingAction::kPop) {
    return options_.host_port;
  }
  const auto port = options_.ports_by_link.find(entry.out_link);
  return port == options_.ports_by_link.end() ? entry.out_link : port->second;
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
      instructions = {.destination_mac = options_.host_mac, .pops_label = true};
      break;
    case ForwardingAction::kPush:
      instructions = {.source_mac = make_tunnel_tag(entry.tunnel), .pushed_label = entry.out_label};
      break;
    case ForwardingAction::kSwap:
      instructions = {.swapped_label = entry.out_label};
      break;
  }
  instructions.out_port = find_port(ports, get_port_name(entry));
  return instructions.out_port ? std::optional(instructions) : std::nullopt;
}

// Of several tunnels with one prefix, the first by name that is up gets the traffic, or else the first that
// is unconfirmed. One without a path has no flow in the tunnel table, so its loss need not change a prefix's
// flow.
std::optional<Instructions> FlowTable::make_prefix_instructions(Ipv4Prefix prefix) const {
  const auto tunnels = tunnels_by_prefix_.find(prefix);
  if (tunnels == tunnels_by_prefix_.end()) {
    return std::nullopt;
  }
  const auto tunnel = std::ranges::min_element(tunnels->second, {}, [this](const TunnelName& name) {
    const ForwardingEntry& entry = tunnel_entries_.at(name);
    return std::pair(entry.action != ForwardingAction::kPush, entry.is_unconfirmed);
  });
  return Instructions{.metadata = make_metadata(*tunnel), .next_table = kTunnelTable};
}

}  // namespace pomona
