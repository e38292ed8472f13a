// Knows whether the router's switch equals the forwarding table. A router has a switch from its forwarder's
// first report until an operator removes it, also across a crash. See docs/forwarding.md.
#pragma once

#include "core/model/context.h"
#include "core/model/switch_gap.h"

namespace pomona {

namespace wire {
class Handover;
}

class SwitchMonitor {
 public:
  SwitchMonitor(Context& context, const StoredState& stored_state);

  // `error` is empty if the forwarder has just verified the switch.
  void handle_report(std::string error);
  void remove_switch();
  // Follows each change of either version.
  void record_versions(std::uint64_t table_version, std::uint64_t acknowledged_version);

  [[nodiscard]] bool has_switch() const { return switch_.has_value(); }

  // The latest one.
  [[nodiscard]] const std::optional<SwitchGap>& get_gap() const { return gap_; }

  void run_due_work();
  [[nodiscard]] TimePoint get_next_deadline() const;
  void fill_status(StatusView& status) const;

  void export_state(wire::Handover& handover) const;
  void import_state(const wire::Handover& handover);

 private:
  struct Switch {
    std::string error;
    std::optional<UnixTime> verification_time;
    TimePoint report_deadline = kNever;
    // The forwarder acknowledges this version by this deadline.
    std::uint64_t awaited_version = 0;
    TimePoint acknowledgment_deadline = kNever;
  };

  void set_error(std::string error);

  Context& context_;
  std::optional<Switch> switch_;
  std::optional<SwitchGap> gap_;
  UnixTime unverified_since_;  // The start of the next gap.
};

}  // namespace pomona
