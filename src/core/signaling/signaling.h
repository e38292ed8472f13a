// Hop-by-hop reservation, in the manner of RSVP-TE (RFC 3209) but with hard state.
//
// A Path reserves each link as it travels downstream, and a Resv returns with the labels. A PathErr travels
// upstream and a PathTear downstream, and each releases what it passes. Hop state ends with either of its
// adjacencies, and a message acts only on a hop that is bound to the adjacency on which it arrived.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "core/ledger/ledger.h"
#include "core/model/context.h"
#include "core/model/move_cause.h"
#include "core/signaling/claim_list_buffer.h"
#include "core/signaling/contention_table.h"
#include "core/signaling/hop_table.h"
#include "core/signaling/link_outbox.h"
#include "core/signaling/transit_router.h"

namespace pomona {

// An established hop whose LSP has lost its way from the head-end, so that it needs a bypass.
struct DetachedHop {
  Label label = 0;
  LspId lsp;
  LinkId lost_link = kNoLink;               // Its own incoming link, if that has failed.
  std::optional<RepairErrMessage> refusal;  // Otherwise: why the last bypass failed.
};

// The hops that wait for a repair, or have started one.
struct RepairChanges {
  std::vector<DetachedHop> detached_hops;
  std::vector<LspId> broken_lsps;  // Their outgoing link has failed.
  std::vector<LspId> merged_lsps;  // This router is their merge point.
};

class Signaling {
 public:
  Signaling(const Context& context, const RouterSettings& settings, Ledger& ledger,
            TransitRouter& transit_router);

  // Head-end calls. Every answer, even an immediate refusal, arrives through take_head_end_messages().
  void start_setup(PathMessage path);
  void tear_down(LspId lsp);
  // For an established LSP whose links have changed their delays, and now take `round_trip`.
  void assign_age_limits(LspId lsp, Duration round_trip);
  void decline_move(LspId lsp, LinkId link);
  void send_probe(LspId lsp, std::uint64_t probe_id);
  [[nodiscard]] std::vector<UpstreamMessage> take_head_end_messages();
  [[nodiscard]] bool has_head_end_messages() const { return !head_end_messages_.empty(); }

  // Link owner calls.
  // A head-end learns of a drain only from its record, so this router refuses the Paths sent before that.
  void set_drains(bool is_router_drained, std::set<LinkId> drained_links);
  void request_move(LinkId link, TunnelId tunnel, MoveCause cause);
  // For the removal of links: the tunnels that arrive on one, and a request that they all avoid `links`.
  [[nodiscard]] std::vector<TunnelName> list_incoming_tunnels(LinkId link) const;
  // Until the next call, this router refuses the Paths that arrive on `links`.
  void request_incoming_moves(std::span<const LinkId> links);
  [[nodiscard]] std::vector<MoveDecline> take_move_declines();
  // Continues the preemptions that have too many victims for one step.
  void notify_further_victims(WorkBudget& budget);
  [[nodiscard]] bool has_unnotified_victims() const { return !unnotified_victims_.empty(); }
  // Returns the own links that had no room for a Path since the last call.
  [[nodiscard]] std::vector<LinkId> take_refusing_links() { return std::exchange(refusing_links_, {}); }

  // Segment repair (RFC 4873), in signaling_repair.cc. The caller ends each wait that it is told of.
  [[nodiscard]] bool has_repair_changes() const {
    return !repairs_.detached_hops.empty() || !repairs_.broken_lsps.empty() || !repairs_.merged_lsps.empty();
  }
  [[nodiscard]] RepairChanges take_repair_changes() { return std::exchange(repairs_, {}); }
  // Returns nullptr unless the hop still needs a bypass.
  [[nodiscard]] Hop* find_detached_hop(const DetachedHop& detached);
  // Continues a detached hop's LSP along splice.route. The merge point is this router or lies downstream.
  void splice_hop(Hop& hop, SpliceMessage splice);
  void abandon_hop(Hop& hop);
  // Returns nullptr unless the hop of `lsp` still waits for a RepairResv.
  [[nodiscard]] Hop* find_broken_hop(LspId lsp);
  void fail_hop(Hop& hop, PlannedRoute planned_route = {});
  // At the merge point: tells the hops downstream their new route.
  void finish_merge(LspId lsp);

  void handle_adjacency_up(LinkId link);
  void handle_adjacency_down(LinkId link);
  // Continues the release of the hops of a lost link that had too many for one slice.
  void release_lost_hops(std::size_t max_count = kMaxLostHopsPerSlice);
  [[nodiscard]] bool has_lost_hops() const { return !lost_hops_.empty(); }
  // Requires an adjacency on `link`, and a batch that find_batch_error accepted.
  void handle_batch(LinkId link, const wire::SignalingBatch& batch);

  [[nodiscard]] bool has_messages_for(LinkId link) const;
  void fill_batch(LinkId link, wire::SignalingBatch& batch, std::size_t max_bytes);

  // Tells the head-end of each LSP whose evidence has expired or returned.
  void report_evidence_changes();
  [[nodiscard]] EvidenceTable& get_evidence() { return evidence_; }

  [[nodiscard]] const HopTable& get_hops() const { return hops_; }
  void fill_status(StatusView& status) const;

 private:
  static constexpr std::size_t kMaxLostHopsPerSlice = 4096;

  void handle_path(PathMessage path, LinkId in_link);
  void handle_message(ResvMessage resv, LinkId link);
  void handle_message(VictimListMessage list, LinkId link);
  void handle_message(PathErrMessage error, LinkId link);
  void handle_message(NoticeMessage notice, LinkId link);
  void handle_message(ProbeMessage probe, LinkId link);

  void handle_message(SpliceMessage splice, LinkId link);
  void handle_message(const RepairErrMessage& error, LinkId link);
  void handle_message(RouteUpdateMessage update, LinkId link);
  void handle_message(const LimitUpdateMessage& update, LinkId link);
  void handle_repair_resv(const wire::RepairResv& resv, LinkId link);
  void extend_bypass(const wire::RepairResv& resv, LinkId link);
  void join_bypass(const wire::RepairResv& resv, LinkId link);
  [[nodiscard]] bool admit_repair(const PathMessage& path, const wire::RepairResv& resv, LinkId link);
  void refuse_repair(const wire::RepairResv& resv, LinkId link, ReasonCode reason,
                     LinkId refusing_link = kNoLink);
  void send_repair_resv(Hop& hop);
  void report_repair(const Hop& hop, TimePoint evidence_time);
  // Takes the evidence of `resv`, which has arrived on the out_link of `hop`.
  void renew_evidence(const Hop& hop, const wire::RepairResv& resv);
  void send_route_update(const Hop& hop);
  void correct_age_limits(const Hop& hop, const AgeLimit& next_limit);
  void send_limit_update(const Hop& hop);
  // Returns the limit of the next hop downstream.
  [[nodiscard]] AgeLimit compute_next_limit(const Hop& hop) const;
  [[nodiscard]] bool is_repairable(const Hop& hop) const;
  void detach_hop(Hop& hop, DetachedHop detached);
  void break_hop(Hop& hop);
  void release_out_link(Hop& hop);

  void terminate_path(PathMessage path, LinkId in_link);
  void refuse_path(const PathMessage& path, LinkId in_link, ReasonCode reason);
  [[nodiscard]] tl::expected<Admission, ReasonCode> reserve_next_link(const PathMessage& path);
  [[nodiscard]] static ReserveRequest make_reserve_request(const PathMessage& path,
                                                           std::size_t upstream_victim_count);
  [[nodiscard]] std::optional<ReasonCode> find_in_link_refusal(const PathMessage& path, LinkId in_link) const;
  void record_refusal(LinkId link);
  [[nodiscard]] bool must_wait(const PathMessage& path) const;
  void record_claim(Hop& hop);
  void decide_claim(Hop& hop);
  void review_deferred_claims();
  void notify_victims(Hop& hop, std::size_t first_index);
  // The claim has become a reservation, so a Resv that it holds goes on.
  void finish_claim(Hop& hop);
  void confirm_hop(Hop& hop, ResvMessage resv);
  // Passes released bandwidth on to the claims and the Paths that wait for it.
  void resume_waiting_hops();
  void tear_down_hop(Hop& hop);
  void release_hop(Hop& hop);
  [[nodiscard]] TimePoint find_evidence_time(const Hop& hop) const;
  void send_notice(Hop& hop, NoticeMessage notice);
  void resend_notice(const Hop& hop);
  void forward_decline(Hop& hop, NoticeMessage notice);
  void forward_probe(const Hop& hop, ProbeMessage probe);

  [[nodiscard]] Hop* find_hop_by_out_link(LspId lsp, LinkId link);
  // An LSP keeps its ID through a repair, so a `label` other than 0 must match too.
  [[nodiscard]] Hop* find_hop_by_in_link(LspId lsp, LinkId link, Label label = 0);
  void append_sample(BandwidthSamples& samples, LinkId link) const;

  // Sends `message` on `in_link`, or to the local head-end if that is kNoLink.
  template <typename Message>
  void send_upstream(LinkId in_link, Message message) {
    if (in_link == kNoLink) {
      head_end_messages_.emplace_back(std::move(message));
    } else if (in_link != kLostLink) {
      outboxes_.at(in_link).add(std::move(message));
    }
  }

  const Context& context_;
  const RouterSettings& settings_;
  const RouterId own_id_;
  Ledger& ledger_;
  TransitRouter& transit_router_;
  HopTable hops_;
  ContentionTable contention_;
  EvidenceTable evidence_;
  absl::flat_hash_map<LinkId, LinkOutbox> outboxes_;  // One for each adjacency that is up.
  std::vector<UpstreamMessage> head_end_messages_;
  std::deque<std::pair<LspId, std::size_t>> unnotified_victims_;  // A claimant, and the next victim's index.
  absl::flat_hash_map<LinkId, std::vector<LspId>> deferred_claims_;
  std::vector<LspId> due_claims_;  // Deferred claims on whose link something has been released.
  absl::flat_hash_map<LinkId, ClaimListBuffer> claim_lists_;
  RepairChanges repairs_;
  std::deque<std::pair<LinkId, LspId>>
      lost_hops_;  // The ledger of a link without an adjacency still has them.
  std::vector<MoveDecline> move_declines_;
  std::vector<LinkId> refusing_links_;
  std::vector<LinkId> closing_links_;
  std::set<LinkId> drained_links_;
  bool is_router_drained_ = false;

  std::uint64_t sent_message_count_ = 0;
  std::uint64_t refused_path_count_ = 0;
  std::uint64_t detour_count_ = 0;
  std::uint64_t refused_repair_count_ = 0;
};

}  // namespace pomona
