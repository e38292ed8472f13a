// Derives the forwarding table from the hops and the tunnels, and publishes its changes. Until a client first
// reads the table of a router without a switch, it keeps no entry, and the hops record no change. See
// docs/forwarding.md.
#pragma once

#include <absl/container/btree_map.h>

#include "core/forwarding/label_range.h"
#include "core/forwarding/switch_monitor.h"
#include "core/forwarding/unverified_time_recorder.h"
#include "core/signaling/signaling.h"
#include "core/tunnels/tunnel_table.h"

namespace pomona {

class ForwardingTable {
 public:
  // Requires that `signaling` has no hop yet.
  ForwardingTable(Context& context, const RouterSettings& settings, const StoredState& stored_state,
                  std::uint64_t boot_id, const Ledger& ledger, Signaling& signaling, TunnelTable& tunnels);

  // `check` says whether the head-end has every committed request, although the request log is not ready.
  void set_current_tunnels_check(std::function<bool()> check) { has_current_tunnels_ = std::move(check); }

  // From the first call on, each change is a ForwardingEvent.
  [[nodiscard]] ForwardingView get_view();
  void start_label_quarantine() { hops_.get_allocator().enter_range(); }
  [[nodiscard]] Reply handle_acknowledgment(const AcknowledgeForwarding& acknowledgment);
  [[nodiscard]] Reply handle_report(ReportSwitch report);
  void remove_switch();
  [[nodiscard]] const std::optional<SwitchGap>& get_switch_gap() const { return switch_monitor_.get_gap(); }
  [[nodiscard]] UnverifiedTimeRecorder& get_unverified_time() { return unverified_time_; }

  [[nodiscard]] bool is_awaiting_forwarder() const {
    return !pending_changes_.empty() || !delayed_resvs_.empty();
  }
  void export_state(wire::Handover& handover) const;
  // Follows the import of a restart's hops and tunnels.
  void import_state(const wire::Handover& handover);

  // Ends every slice that has changed a hop or a tunnel.
  void finish_slice();
  // Releases the Resvs whose entries were already programmed, and all if the forwarder is late.
  void run_due_work();
  [[nodiscard]] TimePoint get_next_deadline() const;
  void fill_status(StatusView& status) const;

 private:
  // A change that the switch must have within kForwarderTimeout, or else a move loses packets.
  struct PendingChange {
    std::optional<HeldResv> resv;  // Of the changed hop, if it waits.
    std::uint64_t version = 0;     // The table has had the change since this version.
    TimePoint deadline;
  };

  void start_publishing();
  void publish_changes();
  void hold_resv(HeldResv resv, TimePoint deadline);
  void publish_prefixes();
  // Returns whether a new path needs the entry.
  bool update_label_entry(Label label);
  // Returns whether the tunnel's packets have moved from one path to another.
  bool update_tunnel_entry(TunnelId id);
  void record_route(TunnelId id, UnixTime start);
  [[nodiscard]] TimePoint get_release_time() const;
  [[nodiscard]] std::optional<ForwardingEntry> make_label_entry(Label label) const;
  [[nodiscard]] std::optional<ForwardingEntry> make_tunnel_entry(TunnelId id) const;
  [[nodiscard]] std::string get_link_name(LinkId link) const;
  template <typename Key>
  void update_entry(absl::btree_map<Key, ForwardingEntry>& entries, Key key,
                    std::optional<ForwardingEntry> entry);
  void release_resvs(std::uint64_t max_version);

  Context& context_;
  const RouterSettings& settings_;
  const std::uint64_t boot_id_;
  const UnixTime start_time_;
  const Ledger& ledger_;
  Signaling& signaling_;
  HopTable& hops_;
  TunnelTable& tunnels_;
  LabelRange label_range_;
  SwitchMonitor switch_monitor_;
  UnverifiedTimeRecorder unverified_time_{context_};

  bool is_publishing_ = false;
  std::function<bool()> has_current_tunnels_;
  // Until the request log has read its quorum, any tunnel may have lost or gained a prefix, so no entry has
  // one.
  bool has_current_prefixes_ = false;
  std::uint64_t version_ = 0;
  absl::btree_map<Label, ForwardingEntry> label_entries_;
  absl::btree_map<TunnelId, ForwardingEntry> tunnel_entries_;

  std::deque<PendingChange> pending_changes_;
  std::multimap<TimePoint, HeldResv> delayed_resvs_;  // These wait for a time, not for the forwarder.
  std::uint64_t acknowledged_version_ = 0;
  // After a timeout, no Resv is held until the forwarder has acknowledged this version.
  std::uint64_t overdue_version_ = 0;
  std::uint64_t acknowledgment_count_ = 0;
  std::uint64_t timeout_count_ = 0;
};

}  // namespace pomona
