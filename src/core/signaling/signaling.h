// Hop-by-hop reservation, in the manner of RSVP-TE (RFC 3209) but with hard state.
//
// A Path reserves each link as it travels downstream, and a Resv returns with the labels. A PathErr travels
// upstream and a PathTear downstream, and each releases what it passes. Hop state ends with either of its
// adjacencies, and a message acts only on a hop that is bound to the adjacency on which it arrived.
#pragma once

#include <deque>
#include <set>

#include "core/model/move_cause.h"
#include "core/signaling/claim_list_buffer.h"
#include "core/signaling/segment_repair.h"

namespace pomona {

namespace wire {
class Handover;
class HandoverHop;
}  // namespace wire

// kOverdue has let a Resv time out, and has not caught up since.
enum class ForwarderState : std::uint8_t { kAbsent, kCurrent, kOverdue };

// A Resv that waits until the forwarder has programmed the entry of its hop.
struct HeldResv {
  LinkId in_link = kNoLink;
  Label in_label = 0;
  ResvMessage message;
};

class Signaling {
 public:
  Signaling(Context& context, const RouterSettings& settings, Ledger& ledger, TransitRouter& transit_router);

  // Head-end calls. Every answer, even an immediate refusal, arrives through take_head_end_messages().
  void start_setup(PathMessage path);
  void tear_down(LspId lsp);
  // For an established LSP whose links have changed their delays, and now take `round_trip`.
  void assign_age_limits(LspId lsp, Duration round_trip);
  void decline_move(LspId lsp, LinkId link);
  void send_probe(LspId lsp, std::uint64_t probe_id);
  [[nodiscard]] std::vector<UpstreamMessage> take_head_end_messages() {
    return lifecycle_.take_head_end_messages();
  }
  [[nodiscard]] bool has_head_end_messages() const { return lifecycle_.has_head_end_messages(); }

  // Link owner calls.
  // A head-end learns of a drain only from its record, so this router refuses the Paths sent before that.
  void set_drains(bool is_router_drained, std::set<LinkId> drained_links);
  void request_move(LinkId link, TunnelId tunnel, MoveCause cause);
  // For the removal of links: the tunnels that arrive on one, and a request that they all avoid `links`.
  [[nodiscard]] std::vector<TunnelName> list_incoming_tunnels(LinkId link) const;
  // Until the next call, this router refuses the Paths that arrive on `links`.
  void request_incoming_moves(std::span<const LinkId> links);
  [[nodiscard]] std::vector<MoveDecline> take_move_declines() { return std::exchange(move_declines_, {}); }
  // Continues the preemptions that have too many victims for one step.
  void notify_further_victims(WorkBudget& budget);
  [[nodiscard]] bool has_unnotified_victims() const { return !unnotified_victims_.empty(); }
  // Returns the own links that have refused a reservation since the last call.
  [[nodiscard]] std::vector<LinkId> take_refusing_links() { return lifecycle_.take_refusing_links(); }

  // Forwarding calls. Only the Resv of a Path with `awaits_forwarder` is held.
  void set_forwarder_state(ForwarderState state) { forwarder_state_ = state; }
  [[nodiscard]] ForwarderState get_forwarder_state() const { return forwarder_state_; }
  [[nodiscard]] std::vector<HeldResv> take_held_resvs() { return std::exchange(held_resvs_, {}); }
  // Has no effect if the hop has ended. The caller then calls resume_waiting_hops.
  void release_resv(HeldResv resv);

  [[nodiscard]] SegmentRepair& get_segment_repair() { return repair_; }
  // Passes released bandwidth on to the claims and the Paths that wait for it.
  void resume_waiting_hops();

  void handle_adjacency_up(LinkId link) { lifecycle_.add_adjacency(link); }
  void handle_adjacency_down(LinkId link);
  // Requires an adjacency on `link`, and a batch that find_batch_error accepted.
  void handle_batch(LinkId link, const wire::SignalingBatch& batch, Duration time_since_arrival = {});

  [[nodiscard]] bool has_messages_for(LinkId link) const { return lifecycle_.has_messages_for(link); }
  // Requires an adjacency on `link`. See LinkOutbox::get_due_time.
  [[nodiscard]] TimePoint get_due_time(LinkId link) const {
    return lifecycle_.get_outbox(link).get_due_time();
  }
  void fill_batch(LinkId link, wire::SignalingBatch& batch, std::size_t max_bytes);

  // Tells the head-end of each LSP whose evidence has expired or returned.
  void report_evidence_changes();
  // For an LSP of this head-end whose evidence has expired: returns since when it has not advanced. Evidence
  // for a broken path never passes the time of the loss, whereas late evidence keeps advancing.
  TimePoint update_stall_start(LspId lsp);
  void restart_stall(LspId lsp);
  // Whether a Resv or a RepairResv has completed `lsp`, and its report waits for newer evidence.
  [[nodiscard]] bool awaits_evidence(LspId lsp) const;
  [[nodiscard]] EvidenceTable& get_evidence() { return evidence_; }

  // Restart calls, in signaling_handover.cc. Lower limits make the routers downstream send fresher evidence.
  void lower_age_limits(bool only_old_evidence);
  void restore_age_limits();
  // Names a hop that cannot pass to another process before a neighbor has sent something.
  [[nodiscard]] std::optional<std::string> find_handover_obstacle() const;
  // Whether anything but hops remains, which export_hops would lose.
  [[nodiscard]] bool has_unsent_state() const;
  [[nodiscard]] Duration estimate_round_trip(const Hop& hop) const;  // Of its whole path.
  void export_hops(wire::Handover& handover);
  // Requires the adjacencies of `handover`, and no hop.
  [[nodiscard]] tl::expected<void, std::string> import_hops(const wire::Handover& handover);

  [[nodiscard]] const HopTable& get_hops() const { return hops_; }
  [[nodiscard]] HopTable& get_hops() { return hops_; }
  void fill_status(StatusView& status) const;

 private:
  void handle_path(PathMessage path, LinkId in_link);
  void handle_message(ResvMessage resv, LinkId link);
  void handle_message(VictimListMessage list, LinkId link);
  void handle_message(PathErrMessage error, LinkId link);
  void handle_message(NoticeMessage notice, LinkId link);
  void handle_message(ProbeMessage probe, LinkId link);
  void handle_message(const LimitUpdateMessage& update, LinkId link);

  void terminate_path(PathMessage path, LinkId in_link);
  void confirm_tail_end(Hop& hop);
  void refuse_path(const PathMessage& path, LinkId in_link, ReasonCode reason,
                   RouterLimit limit = RouterLimit::kNone);
  [[nodiscard]] bool exceeds_victim_limit(const PathMessage& path) const;
  [[nodiscard]] tl::expected<Admission, ReasonCode> reserve_next_link(const PathMessage& path);
  [[nodiscard]] std::optional<ReasonCode> find_in_link_refusal(const PathMessage& path, LinkId in_link) const;
  [[nodiscard]] bool must_wait(const PathMessage& path) const;
  [[nodiscard]] std::unique_ptr<Claim> record_claim(PathMessage& path) const;
  void decide_claim(Hop& hop);
  void notify_victims(Hop& hop, std::size_t first_index);
  // The claim has become a reservation, so a Resv that it holds goes on.
  void finish_claim(Hop& hop);
  void confirm_hop(Hop& hop, ResvMessage resv);
  void pass_resv(Hop& hop, ResvMessage resv);
  void send_notice(Hop& hop, NoticeMessage notice);
  void forward_decline(Hop& hop, NoticeMessage notice);
  void forward_probe(const Hop& hop, ProbeMessage probe);

  [[nodiscard]] Duration compute_restart_age_limit(const Hop& hop) const;
  [[nodiscard]] bool has_old_evidence(const Hop& hop) const;
  [[nodiscard]] tl::expected<void, std::string> import_hop(const wire::HandoverHop& encoded);
  void import_evidence(const Hop& hop, TimePoint evidence_time, const AgeLimit& limit);

  const Context& context_;
  const RouterSettings& settings_;
  const RouterId own_id_;
  Ledger& ledger_;
  TransitRouter& transit_router_;
  HopTable hops_;
  ContentionTable contention_;
  EvidenceTable evidence_;
  HopLifecycle lifecycle_;
  SegmentRepair repair_;
  std::deque<std::pair<LspId, std::size_t>> unnotified_victims_;  // A claimant, and the next victim's index.
  absl::flat_hash_map<LinkId, ClaimListBuffer> claim_lists_;
  std::vector<MoveDecline> move_declines_;
  std::vector<LinkId> closing_links_;
  std::set<LinkId> drained_links_;
  bool is_router_drained_ = false;
  ForwarderState forwarder_state_ = ForwarderState::kAbsent;
  std::vector<HeldResv> held_resvs_;

  std::uint64_t sent_message_count_ = 0;
  std::uint64_t refused_path_count_ = 0;
  std::uint64_t detour_count_ = 0;
};

}  // namespace pomona
