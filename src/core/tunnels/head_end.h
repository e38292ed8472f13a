// The head-end role of a router: it connects the table, the setups, the moves and the clients' requests.
#pragma once

#include "core/tunnels/move_scheduler.h"
#include "core/tunnels/path_recovery.h"
#include "core/tunnels/request_handler.h"
#include "core/tunnels/saved_tunnel_loader.h"
#include "core/tunnels/tunnel_previewer.h"
#include "core/tunnels/tunnel_tracer.h"

namespace pomona {

namespace wire {
class HandoverTunnel;
}

// Returns the body of a router's topology record, or an empty one.
using TopologyRecordSource = std::function<const std::string&(RouterId)>;

class HeadEnd {
 public:
  HeadEnd(Context& context, const RouterSettings& settings, TeDatabase& ted, Signaling& signaling,
          RequestLog& log, std::uint64_t boot_id, TopologyRecordSource get_topology_record);

  // Takes on the tunnels of the request log, and drops all others. Called with the own disk's entries if
  // catch-up is slow, and again when it has finished.
  void load_saved_tunnels() {
    loader_.start_loading();
    recover_loaded_tunnels();
  }
  [[nodiscard]] bool is_loading() const { return loader_.is_loading(); }

  // These require that the request log is ready, and that its tunnels are loaded.
  void submit_write(RequestId request, TunnelWrite write) {
    requests_.submit_write(request, std::move(write));
  }
  void trace_tunnel(RequestId request, const std::string& name);
  [[nodiscard]] Reply switch_tunnel(const std::string& name);
  void preview_tunnel(RequestId request, PreviewTunnel command) {
    previewer_.submit_preview(request, std::move(command));
  }
  [[nodiscard]] std::vector<TunnelView> get_tunnels(std::string_view after_name,
                                                    std::size_t max_count) const {
    return table_.make_sorted_views(after_name, max_count);
  }
  [[nodiscard]] tl::expected<TunnelView, CommandError> get_tunnel(std::string_view name) const;

  [[nodiscard]] const TunnelTable& get_table() const { return table_; }
  [[nodiscard]] OutageRecorder& get_outages() { return lifecycle_.get_outages(); }
  [[nodiscard]] TunnelTable& get_table() { return table_; }

  void reoptimize_tunnels();
  void handle_graph_changes(const GraphChanges& changes);
  void handle_bandwidth_improved() { queue_.handle_bandwidth_improved(); }
  // Reacts to what signaling has delivered, and to commits. This alone changes what tunnels report.
  void handle_messages();

  // Starts the searches and moves that are due.
  void run_due_work();
  [[nodiscard]] TimePoint get_next_deadline() const;
  [[nodiscard]] Mbps find_needed_mbps() const { return queue_.find_needed_mbps(); }
  void fill_status(StatusView& status) const;

  // In head_end_handover.cc. The first names a write or a setup that a restart would lose.
  [[nodiscard]] std::optional<std::string> find_handover_obstacle() const;
  void export_tunnels(wire::Handover& handover) const;
  // Requires the hops and the graph of `handover`, and no tunnel.
  [[nodiscard]] tl::expected<void, std::string> import_tunnels(const wire::Handover& handover);

 private:
  // `tunnel` is null for an unknown LSP.
  struct LspOwner {
    Tunnel* tunnel = nullptr;
    LspRole role = LspRole::kActive;
  };

  [[nodiscard]] std::optional<Lsp> import_lsp(LspId id) const;
  void export_tunnel(const Tunnel& tunnel, wire::HandoverTunnel& encoded) const;
  void import_tunnel(const wire::HandoverTunnel& encoded, TunnelSpec spec);
  void import_active_lsp(Tunnel& tunnel, const wire::HandoverTunnel& encoded, Lsp active,
                         std::optional<Lsp> standby);
  void import_restoration(Tunnel& tunnel, const wire::HandoverTunnel& encoded);
  // The load after a restart finds every tunnel as it was.
  void recover_loaded_tunnels() {
    if (!has_imported_tunnels_) {
      recovery_.start_recovery();
    }
  }
  // May erase the tunnel of `result`.
  void run_setup_steps();
  void finish_setup(std::optional<SetupResult> result);

  [[nodiscard]] LspOwner find_owner(LspId lsp);
  void handle_message(ResvMessage resv);
  void handle_message(const VictimListMessage& list);
  void handle_message(const PathErrMessage& error);
  void handle_message(const NoticeMessage& notice);
  void handle_message(const EvidenceMessage& evidence);
  void handle_message(RepairedMessage repaired);
  void handle_message(const ProbeMessage& probe) { tracer_.handle_probe(probe); }
  void handle_lost_edges(std::vector<EdgeIndex> lost_edges);
  void handle_lsp_lost(Tunnel& tunnel, LspRole role, LspLoss loss);
  [[nodiscard]] LspLoss make_link_loss(EdgeIndex edge) const;
  void expire_repairs();
  void fail_repairs_of_removed_edges();
  void update_suspicion(const Tunnel& tunnel);
  void fail_repair(Tunnel& tunnel);
  [[nodiscard]] bool has_recent_repair() const { return context_.now.monotonic < recent_repair_expiry_; }

  Context& context_;
  const RouterSettings& settings_;
  TeDatabase& ted_;
  Signaling& signaling_;
  TunnelTable table_;
  NetworkDiameter diameter_;
  const HeadEndPart part_;
  GroupCatalog groups_;
  SetupQueue queue_;
  ReviewQueue reviews_;
  LinkClaims link_claims_;
  LinkUpHoldDown hold_down_;
  DiversityCoordinator diversity_;
  PathSelector selector_;
  SetupSignaler signaler_;
  SetupEngine engine_;
  PathHintStore path_hints_;
  TunnelLifecycle lifecycle_;
  SavedTunnelLoader loader_;
  MoveScheduler moves_;
  PathRecovery recovery_;
  RequestHandler requests_;
  TunnelPreviewer previewer_;
  TunnelTracer tracer_;
  absl::btree_multimap<TimePoint, TunnelId> repair_deadlines_;
  TimePoint recent_repair_expiry_;
  std::uint64_t structure_version_ = 0;
  bool has_imported_tunnels_ = false;
};

}  // namespace pomona
