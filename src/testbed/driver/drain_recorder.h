// Measures drains. It follows the tunnels on the drained links until the undrain, and counts every tunnel
// that goes down until the moves back have ended, so that an outage shows even if the final state hides it.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "testbed/driver/report.h"
#include "verify/checks/history_checker.h"

namespace pomona {

class DrainRecorder {
 public:
  // `checker` must outlive the recorder.
  explicit DrainRecorder(const verify::HistoryChecker& checker)
      : mirror_(checker.get_mirror()), graph_(mirror_.get_graph()), topology_index_(graph_.get_topology()) {}

  // Call it before the checker processes the item.
  void process_item(UnixTime time, const verify::HistoryItem& item);

  [[nodiscard]] const std::vector<DrainReport>& get_reports() const { return reports_; }

 private:
  struct OpenDrain {
    std::size_t report_index = 0;
    UnixTime start;
    UnixTime end = verify::kEndOfTime;  // kEndOfTime until the undrain.
    std::vector<std::size_t> links;
    std::optional<verify::RouterIndex> router;  // Of a router drain.
    absl::flat_hash_set<TunnelId> remaining_tunnels;
  };

  void handle_drain_action(UnixTime time, Duration at, const DrainAction& action);
  void handle_tunnel_event(UnixTime time, OpenDrain& drain, verify::RouterIndex head_end,
                           const TunnelEvent& event);
  void record_remaining_tunnels(UnixTime time, const OpenDrain& drain);
  [[nodiscard]] bool must_leave(const OpenDrain& drain, const verify::Path& path) const;

  const verify::NetworkMirror& mirror_;
  const verify::NetworkGraph& graph_;
  TopologyIndex topology_index_;
  std::vector<DrainReport> reports_;
  std::vector<OpenDrain> open_drains_;
};

}  // namespace pomona
