// A forwarder and a switch for each simulated router. A switch lags behind its router's table, and keeps its
// entries while the router is dead or paused. It drops a packet whose label leads into the entry of another
// tunnel, and reports that as a broken quarantine unless the router has just lost its stored label range.
#pragma once

#include <set>

#include "testbed/sim/simulator.h"

namespace pomona {

class SimulatedSwitches {
 public:
  using ViolationHandler = std::function<void(std::string message)>;

  struct Mismatch {
    std::set<TunnelName> tunnels;  // Those whose entries differ.
    std::string message;
  };

  // `delays` has, for each router of the topology, the time that its forwarder needs to program a change.
  SimulatedSwitches(Simulator& simulator, const std::vector<Duration>& delays,
                    ViolationHandler handle_violation);

  void handle_event(const std::string& router, const ForwardingEvent& event);
  // A client has asked for a standby path for `tunnel`.
  void record_protected_tunnel(TunnelName tunnel) { protected_tunnels_.insert(std::move(tunnel)); }
  // `router` starts with an old or an empty disk.
  void handle_replaced_disk(const std::string& router);

  // Returns the links over which a packet of `tunnel` reaches its pop entry now, or nullopt if it is dropped.
  [[nodiscard]] std::optional<std::vector<std::string>> follow_labels(const TunnelName& tunnel) const;
  // Requires a settled network. Each up tunnel's labels must follow its paths, each switch must equal its
  // router's table, and each entry must belong to such a path. The queries take time, so a concurrent move
  // also causes mismatches.
  [[nodiscard]] std::vector<Mismatch> audit_tables();
  // Returns the tunnels for which a router has published a change at or after `time`.
  [[nodiscard]] std::set<TunnelName> list_changed_tunnels(UnixTime time) const;

 private:
  using EntryKey = std::pair<Label, TunnelName>;
  using RouterLabel = std::pair<std::string, Label>;

  struct Switch {
    Duration delay{};
    std::optional<std::uint64_t> boot_id;  // Of the table that its forwarder has read.
    std::uint64_t version = 0;
    UnixTime lease_end;
    std::set<EntryKey> assignments;            // Each label that the router has assigned, with its tunnel.
    std::set<EntryKey> forgotten_assignments;  // Those from before its last start with an old or empty disk.
    UnixTime unknown_quarantine_end;           // Of the forgotten assignments.
    std::map<EntryKey, ForwardingEntry> entries;
    std::map<EntryKey, UnixTime> linger_ends;  // Of the entries that the table no longer has.
  };

  static EntryKey make_key(const ForwardingEntry& entry);
  [[nodiscard]] bool is_running(const std::string& router) const;
  [[nodiscard]] RouterLabel get_next_label(const std::string& router, const ForwardingEntry& entry) const;
  [[nodiscard]] std::optional<std::vector<std::string>> follow_labels(const TunnelName& tunnel,
                                                                      RouterLabel position) const;
  // A standby has no entry at its head-end, so this returns its links but the first.
  [[nodiscard]] std::optional<std::vector<std::string>> follow_standby_labels(const TunnelName& tunnel) const;
  void poll_routers();
  void load_table(const std::string& router, const ForwardingView& table);
  void acknowledge_version(const std::string& router, std::uint64_t boot_id, std::uint64_t version);
  void set_entry(const std::string& router, const ForwardingEntry& entry);
  void erase_entry(const std::string& router, const EntryKey& key);
  void check_owner(const RouterLabel& label);
  using EntryCounts = std::map<TunnelName, std::pair<std::size_t, std::size_t>>;  // Actual and expected.

  void audit_mirror(const std::string& router, std::vector<Mismatch>& mismatches);
  void audit_tunnels(const std::string& router, std::vector<Mismatch>& mismatches, EntryCounts& counts);

  Simulator& simulator_;
  ViolationHandler handle_violation_;
  std::map<std::string, Switch> switches_;
  std::map<TunnelName, UnixTime> last_change_times_;
  std::set<TunnelName> protected_tunnels_;
  std::multimap<RouterLabel, TunnelName>
      senders_;  // The tunnel of each entry that sends a label to a router.
};

}  // namespace pomona
