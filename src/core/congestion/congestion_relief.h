// Moves tunnels off congested link directions.
//
// A round of requests starts from an external trigger, or from the retry timer of a link that stays
// congested. After kMaxRoundDuration it goes on only while answers arrive, and it asks no tunnel more than
// twice. Each move lowers the network's total excess, so under a constant load the moves stop (promise P4).
#pragma once

#include <map>

#include "core/congestion/link_move_request.h"
#include "core/congestion/move_round.h"
#include "core/ledger/ledger.h"

namespace pomona {

// Leaves time for the last request to reach its head-end within 3 s of the trigger.
inline constexpr Duration kMaxRoundDuration = std::chrono::milliseconds(2500);

// What a restart keeps of the relief of one link. A round that is running begins again.
struct ReliefState {
  Mbps load_level_mbps = 0;
  TimePoint retry_time = kNever;
};

class CongestionRelief {
 public:
  CongestionRelief(Context& context, const Ledger& ledger) : context_(context), ledger_(ledger) {}

  // A trigger. If the load changed only by noise, the tunnels that have declined are not asked again.
  void handle_load_changed(LinkId link);
  void handle_load_expired(LinkId link);
  // A trigger for every congested link.
  // With `has_link_returned`, down tunnels go first: the round starts only with its repeat.
  void restart_rounds(bool has_link_returned = false);
  void handle_link_changed(LinkId link);
  // Some link of the TED has more unreserved bandwidth.
  void handle_bandwidth_increase();
  void handle_decline(LinkId link, TunnelId tunnel);

  void run_timers(std::vector<LinkMoveRequest>& requests);
  [[nodiscard]] TimePoint get_next_deadline() const;
  // The periodic round can start at any time in a quiet network, so it counts only after kMoveTimeout.
  [[nodiscard]] bool has_open_requests() const;

  [[nodiscard]] ReliefState export_state(LinkId link) const;
  // Follows the import of the load and the reservations.
  void import_state(LinkId link, const ReliefState& state);

 private:
  enum class Trigger : std::uint8_t { kRetry, kNoise, kLoadStep, kExternalEvent, kReturnedLink };

  struct CongestedLink {
    Mbps excess_mbps = 0;  // As in the last CongestionEvent.
    TimePoint retry_time;  // When the next round starts, unless a trigger asks every tunnel earlier.
    // One more round. Each further change postpones it, so continuous churn costs only those of `retry_time`.
    TimePoint early_retry_time = kNever;
  };

  struct LinkState {
    MoveRound round;
    bool is_postponed = false;  // The round starts at `repeat_time`.
    bool is_active = false;     // The round may still ask tunnels.
    bool needs_update = false;
    TimePoint postponement_end;  // The latest `repeat_time` while `is_postponed`.
    Mbps retry_load_mbps = 0;    // The load when the tunnels that had declined were last asked again.
    MoveCause cause = MoveCause::kCongestion;   // Of the round's requests.
    TimePoint pending_from = TimePoint::min();  // Before this time, has_open_requests omits the round.
    TimePoint repeat_time = kNever;  // When the round asks the tunnels that have declined once more.

    [[nodiscard]] TimePoint get_next_timer() const { return std::min(round.get_next_timeout(), repeat_time); }
  };

  [[nodiscard]] TimePoint get_round_deadline(const LinkState& state) const;
  void update_excess(LinkId link);
  void schedule_retry(LinkId link);
  void start_round(const LinkLedger& link, Trigger trigger);
  void advance_round(const LinkLedger& link, LinkState& state, std::vector<LinkMoveRequest>& requests) const;

  Context& context_;
  const Ledger& ledger_;
  std::map<LinkId, LinkState> links_;
  std::map<LinkId, Mbps> load_levels_mbps_;  // The load after its last change beyond noise.
  std::map<LinkId, CongestedLink> congested_links_;
};

}  // namespace pomona
