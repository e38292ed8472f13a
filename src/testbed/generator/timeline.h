// The events of a workload while it is generated, and the source of the requests among them.
#pragma once

#include <set>

#include "formats/workload/workload.h"
#include "testbed/sim/random.h"

namespace pomona {

class Timeline {
 public:
  // `initial_tunnels` must not be empty. Both arguments must outlive the timeline.
  Timeline(std::span<const TunnelRequest> initial_tunnels, Random& random);

  // Events of the same time keep their order.
  void add_event(Duration at, WorkloadAction action);
  void add_cut(Duration at, Duration length, const CutTarget& target, CutMode mode);
  void add_restart(Duration at, Duration downtime, const std::string& router, DiskChoice disk);

  // Returns a request with a new name, and the ends, bandwidth and priority of a random initial tunnel. New
  // tunnels thus follow the traffic matrix, whether it was generated or measured.
  TunnelRequest draw_request();
  TunnelRequest draw_request_from(const std::string& head_end);

  // Resizes up to `count` initial tunnels at even intervals. Every wave takes the same ones, which the churn
  // leaves alone.
  void add_resize_wave(Duration start, Duration length, std::size_t count);

  // Adds requests from time 0 to `end`, as a Poisson process: 40% adds, 40% deletes and 20% resizes.
  void add_churn(Duration end, double requests_per_s);

  // Once this holds, further events are dropped.
  [[nodiscard]] bool exceeds_limit() const;
  // Returns the events, sorted by time.
  std::vector<WorkloadEvent> take_events();

 private:
  WorkloadAction draw_churn_action(std::vector<TunnelRequest>& live_tunnels);
  ResizeTunnelAction draw_resize(const TunnelRequest& tunnel);

  std::span<const TunnelRequest> initial_tunnels_;
  Random& random_;
  std::set<std::string_view> initial_names_;
  std::vector<TunnelRequest> churn_tunnels_;
  std::vector<TunnelRequest> wave_tunnels_;
  std::size_t next_name_index_ = 0;
  std::vector<WorkloadEvent> events_;
};

}  // namespace pomona
