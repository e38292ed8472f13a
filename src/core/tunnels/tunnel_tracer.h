// Sends probes through the label tables, and turns the returning ones into replies.
#pragma once

#include "core/signaling/signaling.h"
#include "core/tunnels/head_end_part.h"

namespace pomona {

class TunnelTracer : HeadEndPart {
 public:
  TunnelTracer(const HeadEndPart& part, Signaling& signaling) : HeadEndPart(part), signaling_(signaling) {}

  void start_trace(RequestId request, const Tunnel& tunnel);
  void handle_probe(const ProbeMessage& probe);

  void expire_probes();
  [[nodiscard]] TimePoint get_next_deadline() const;

 private:
  struct PendingProbe {
    RequestId request;
    TimePoint deadline;
  };

  Signaling& signaling_;
  std::map<std::uint64_t, PendingProbe> probes_;  // By probe ID, which is the order of their deadlines.
  std::uint64_t last_probe_id_ = 0;
};

}  // namespace pomona
