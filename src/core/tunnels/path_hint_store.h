// Saves each tunnel's last path in the request log, so that a restarted head-end repeats a packing that fits.
// Nothing waits for a hint, and a stale or missing one costs only a search.
#pragma once

#include <absl/container/btree_set.h>

#include "core/request_log/request_log.h"
#include "core/tunnels/head_end_part.h"

namespace pomona {

namespace wire {
class SavedPath;
}

class PathHintStore : HeadEndPart {
 public:
  PathHintStore(const HeadEndPart& part, RequestLog& log) : HeadEndPart(part), log_(log) {}

  // Returns an empty route if the tunnel has no hint.
  [[nodiscard]] LastPath load_hint(const std::string& name) const;
  [[nodiscard]] Route load_standby_hint(const std::string& name) const;
  // For a tunnel that has had no path since the start.
  [[nodiscard]] EarlierPaths load_earlier_paths(const std::string& name) const;
  // Removes the log's entry `key` if it is a hint that has outlived its tunnel.
  void remove_if_orphan(const std::string& key);
  void remove_hint(const std::string& name);
  // Call it just before appending the request for `name`, whose disk write and commit it then shares. An
  // empty `route` removes the hint.
  void append_hint(const std::string& name, const Route& route, Duration max_write_delay);

  // The path of `tunnel` has changed. After an outage, all hints wait until the restoration has passed.
  void schedule_save(TunnelId tunnel, bool follows_outage);
  void run_due_work();
  [[nodiscard]] TimePoint get_next_deadline() const;

 private:
  [[nodiscard]] wire::SavedPath make_path_hint(const Route& route) const;
  // Returns nothing if `tunnel` has no path to save.
  [[nodiscard]] std::optional<std::string> encode_paths(const Tunnel& tunnel) const;

  RequestLog& log_;
  absl::btree_set<TunnelId> unsaved_;
  TimePoint unsaved_since_;
  TimePoint earliest_save_time_;
};

}  // namespace pomona
