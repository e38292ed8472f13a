// Makes the tunnel table equal to the tunnels of the request log, in steps of the work budget.
#pragma once

#include "core/request_log/request_log.h"
#include "core/tunnels/tunnel_lifecycle.h"

namespace pomona {

class SavedTunnelLoader : HeadEndPart {
 public:
  SavedTunnelLoader(const HeadEndPart& part, const RequestLog& log, SetupQueue& queue,
                    TunnelLifecycle& lifecycle, PathHintStore& path_hints)
      : HeadEndPart(part), log_(log), queue_(queue), lifecycle_(lifecycle), path_hints_(path_hints) {}

  // Replaces a load in progress. If the log is ready, the load ends with an event for each tunnel.
  void start_loading();
  void run_due_steps();

  [[nodiscard]] bool is_loading() const { return phase_ != Phase::kIdle; }
  // The entries are incomplete while the log fetches another state.
  [[nodiscard]] bool has_due_step() const { return is_loading() && (is_log_ready_ || !log_.is_fetching()); }

 private:
  enum class Phase : std::uint8_t { kIdle, kRemoving, kLoading, kPublishing };

  // Returns nullptr after the last tunnel, and then starts again.
  const Tunnel* take_next_tunnel();
  void remove_next_tunnel();
  void load_next_entry();
  void load_tunnel(const std::string& name, const LogEntry& entry);
  void publish_next_tunnel();

  const RequestLog& log_;
  SetupQueue& queue_;
  TunnelLifecycle& lifecycle_;
  PathHintStore& path_hints_;
  Phase phase_ = Phase::kIdle;
  bool is_log_ready_ = false;
  std::optional<TunnelId> last_tunnel_;
  std::string last_key_;
};

}  // namespace pomona
