// Answers previews in the order of arrival, with the selection steps that a request would take.
#pragma once

#include <deque>

#include "core/tunnels/group_catalog.h"
#include "core/tunnels/path_selector.h"

namespace pomona {

class TunnelPreviewer {
 public:
  TunnelPreviewer(Context& context, const RouterSettings& settings, const TeDatabase& network,
                  const TunnelTable& table, GroupCatalog& groups, const PathSelector& selector);

  void submit_preview(RequestId request, PreviewTunnel command);
  [[nodiscard]] bool has_pending_work() const { return !previews_.empty(); }
  // Runs one bounded search. Requires has_pending_work().
  void run_next_step();

 private:
  struct Preview {
    RequestId request{};
    std::string name;
    Setup setup;
    // For an assumed partner. `setup` then lacks diverse_from, and shows whether the tunnel fits alone.
    std::string partner_name;
    std::shared_ptr<const Demand> partner_demand;
  };

  [[nodiscard]] Selection select_path(const Preview& preview) const;
  // Returns the reply once there is one.
  [[nodiscard]] std::optional<Reply> advance_preview(Preview& preview) const;

  Context& context_;
  const RouterSettings& settings_;
  const TeDatabase& network_;
  const TunnelTable& table_;
  GroupCatalog& groups_;
  const PathSelector& selector_;
  std::deque<Preview> previews_;
};

}  // namespace pomona
