// A readable log of one simulation: a line for each action, call, reply and event.
#pragma once

#include "testbed/sim/simulator.h"

namespace pomona {

struct TraceOptions {
  std::function<void(std::string_view)> write_line;  // Empty: nothing is traced.
  bool includes_frames = false;                      // In hexadecimal, for `protoc --decode`.
};

class Trace {
 public:
  Trace(const Simulator& simulator, TraceOptions options)
      : simulator_(simulator), options_(std::move(options)) {}

  void write_note(std::string_view text) const;
  void write_network() const;
  void write_action(const WorkloadAction& action) const;
  void write_call(const std::string& router, std::uint64_t number, const Command& command);
  void write_reply(const std::string& router, std::uint64_t number, const Reply& reply) const;
  void write_event(const std::string& router, const Event& event) const;
  void write_frames(const std::string& router, const Output& output) const;

 private:
  void write_line(std::string_view router, std::string_view text) const;
  [[nodiscard]] std::string_view get_link_name(LinkId link) const;

  const Simulator& simulator_;
  TraceOptions options_;
  std::map<TunnelId, std::string> tunnel_names_;  // Ledger events carry only the ID.
};

}  // namespace pomona
