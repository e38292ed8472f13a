// Splits a received frame among the modules, and builds one frame for each link in a slice, or the frames of
// a probe.
#include <fmt/core.h>
#include <google/protobuf/arena.h>

#include <algorithm>
#include <array>

#include "core/adjacency/adjacency_table.h"
#include "core/router/router_modules.h"
#include "core/signaling/message_codec.h"

namespace pomona {
namespace {

// A frame whose parts live on the stack unless it is large.
class ScratchFrame {
 public:
  ScratchFrame()
      : arena_(buffer_.data(), buffer_.size()),
        frame_(google::protobuf::Arena::CreateMessage<wire::Frame>(&arena_)) {}

  bool decode(std::string_view bytes) {
    return bytes.size() <= kMaxFrameBytes &&
           frame_->ParseFromArray(bytes.data(), static_cast<int>(bytes.size()));
  }

  wire::Frame& operator*() { return *frame_; }
  wire::Frame* operator->() { return frame_; }

 private:
  alignas(std::max_align_t) std::array<char, std::size_t{16} << 10U> buffer_;
  google::protobuf::Arena arena_;
  wire::Frame* frame_;
};

bool is_keepalive(const wire::Frame& frame) {
  const wire::FloodingBatch& flooding = frame.flooding();
  return !frame.has_signaling() && flooding.repair_window_us() == 0 && frame.failures().empty() &&
         frame.datagrams().empty() && !frame.has_scarcity_reports() && !flooding.has_topology() &&
         !flooding.has_bandwidth() && frame.fragment_case() == wire::Frame::FRAGMENT_NOT_SET;
}

// Received signaling cannot wait for the budget, but it leaves less of the slice to the work that can.
void charge_signaling(const wire::SignalingBatch& batch, WorkBudget& budget) {
  constexpr WorkUnits kMessageUnits = 4;
  budget.switch_class(WorkClass::kRepair);
  budget.charge(kMessageUnits *
                (batch.splices_size() + batch.repair_errors_size() + batch.repair_resvs_size() +
                 batch.segment_tears_size() / 4 + batch.route_updates_size() + batch.limit_updates_size()));
  budget.switch_class(WorkClass::kRequest);
  budget.charge(kMessageUnits * (batch.paths_size() + batch.resvs_size() + batch.path_errors_size() +
                                 batch.path_tears_size() / 3 + batch.notices_size() + batch.probes_size() +
                                 batch.claim_lists_size() + batch.victim_lists_size()));
}

// Returns what `frame` leaves of a send budget, but at least the share of one kind of payload.
std::size_t get_remaining_bytes(std::ptrdiff_t budget_bytes, std::ptrdiff_t share_bytes,
                                const wire::Frame& frame) {
  return std::max(std::min(budget_bytes, share_bytes),
                  budget_bytes - static_cast<std::ptrdiff_t>(frame.ByteSizeLong()));
}

std::ptrdiff_t get_plan_budget(const SendBudgets& budgets, const DatagramForwarder& forwarder, LinkId link) {
  return forwarder.is_next_datagram_signaling(link) ? budgets.signaling_bytes : budgets.plan_bytes;
}

}  // namespace

void Router::Modules::preview_frame(LinkId link, std::string_view bytes, TimePoint now) {
  if (!link_state.is_lease_expiring(link, now)) {
    return;
  }
  if (ScratchFrame frame; frame.decode(bytes)) {
    link_state.extend_lease(link, frame->lease(), now);
  }
}

void Router::Modules::receive_frame(LinkId link, std::string_view bytes, TimePoint arrival_time) {
  ScratchFrame frame;
  const bool is_decoded = frame.decode(bytes);
  if (is_decoded && is_keepalive(*frame) && link_state.is_adjacency_up(link)) {
    // An invalid lease ends the adjacency, a late one is answered at once, and any may open the send window.
    const bool was_blocked = link_state.get_send_budgets(link).is_any_exhausted();
    const bool is_up = link_state.handle_frame(link, *frame, arrival_time);
    if (is_up) {
      update_evidence_link(link);
      receive_ages(link, *frame);
    }
    if (!is_up || was_blocked || link_state.needs_frame(link)) {
      begin_input().propagate_changes();
    }
    return;
  }
  begin_input();
  context.budget.switch_class(WorkClass::kFlooding);
  if (!is_decoded) {
    link_state.close_link(link, "a frame does not decode");
  } else if (const bool is_up = link_state.handle_frame(link, *frame, arrival_time);
             const auto error = find_batch_error(frame->signaling(), link)) {
    link_state.close_link(link, *error);
  } else if (is_up) {
    propagate_changes();  // A detour must know the failures that this frame reports.
    update_evidence_link(link);
    repair_notices.handle_frame(link, *frame);
    restoration.get_notifier().handle_frame(*frame, link);
    if (frame->has_repair_feedback()) {
      restoration.handle_feedback(frame->repair_feedback());
    }
    if (frame->has_scarcity_reports() &&
        reports.handle_reports(link, frame->scarcity_reports(), arrival_time)) {
      head_end.handle_bandwidth_improved();
    }
    if (frame->has_signaling()) {
      context.budget.switch_class(WorkClass::kRequest);
      signaling.handle_batch(link, frame->signaling(),
                             context.now.monotonic - std::min(context.now.monotonic, arrival_time));
      charge_signaling(frame->signaling(), context.budget);
      planning.handle_hops_changed();
      if (!frame->signaling().repair_resvs().empty()) {
        ted.record_repair();
      }
    }
    receive_ages(link, *frame);
    for (wire::Datagram& datagram : *frame->mutable_datagrams()) {
      datagrams.forward_datagram(std::move(datagram));
    }
    head_end.handle_messages();
    return;
  }
  propagate_changes();
}

void Router::Modules::receive_datagram(LinkId link, std::string_view bytes, TimePoint arrival_time) {
  ScratchFrame frame;
  if (!frame.decode(bytes)) {
    begin_input().link_state.close_link(link, "a datagram does not decode");
    propagate_changes();
    return;
  }
  const bool was_blocked = link_state.get_send_budgets(link).is_any_exhausted();
  const bool is_up = link_state.handle_datagram(link, *frame, arrival_time);
  if (is_up) {
    EvidenceTable& evidence = signaling.get_evidence();
    update_evidence_link(link);
    evidence.handle_ages(link, {frame->lsp_ages().data(), static_cast<std::size_t>(frame->lsp_ages_size())},
                         link_state.get_age_origin(link, *frame));
  }
  // An invalid lease ends the adjacency, and any other may open the send window or renew expired evidence.
  if (!is_up || was_blocked || signaling.get_evidence().get_change_time() <= context.now.monotonic) {
    begin_input().propagate_changes();
  } else if (link_state.needs_frame(link)) {
    begin_work();
  }
}

void Router::Modules::update_evidence_link(LinkId link) {
  liveness.update_link(link);
  signaling.get_evidence().set_timing(
      link, link_state.get_adjacencies().find_adjacency(link)->get_evidence_timing());
}

void Router::Modules::receive_ages(LinkId link, const wire::Frame& frame) {
  EvidenceTable& evidence = signaling.get_evidence();
  evidence.handle_ages(link, {frame.lsp_ages().data(), static_cast<std::size_t>(frame.lsp_ages_size())});
  for (const auto& [origin, ages] : link_state.take_early_ages(link)) {
    evidence.handle_ages(link, ages, origin);
  }
  if (evidence.get_change_time() <= context.now.monotonic) {
    begin_input();
  }
}

void Router::Modules::fill_ages(LinkId link, wire::Frame& frame, std::size_t max_bytes) {
  EvidenceTable& evidence = signaling.get_evidence();
  if (restart.is_link_suspended(link) || evidence.is_pacing_list(link, context.now.monotonic)) {
    return;
  }
  // The headers of other frames can fill a small window. A full one admits only one keepalive an interval.
  max_bytes = std::max<std::size_t>(max_bytes, SendWindow::kInitialBytes);
  const std::vector<std::uint32_t> ages =
      evidence.list_ages(link, max_bytes / sizeof(std::uint32_t), context.now.monotonic);
  frame.mutable_lsp_ages()->Add(ages.begin(), ages.end());
  // An extended lease outlasts a silent neighbor, whose missing acknowledgments fill the window of any link.
  if (link_state.is_adjacency_up(link) &&
      link_state.get_timing(link).received_at + kMaxHoldTime < context.now.monotonic) {
    return;
  }
  const std::uint64_t overdue_count = evidence.get_overdue_list_count();
  const bool is_newly_overdue = evidence.take_overdue_list(link, context.now.monotonic);
  if (evidence.get_overdue_list_count() > overdue_count) {
    link_state.get_adjacencies().find_adjacency(link)->record_overdue_ages();
  }
  if (is_newly_overdue) {
    context.raise_alarm("link_too_slow",
                        fmt::format("the evidence for the tunnels on link {} fills it; further ones are set "
                                    "up slowly, and head-ends may report them unconfirmed",
                                    ledger.get_link(link).get_view().name));
  }
}

TimePoint Router::Modules::get_payload_time(LinkId link) const {
  TimePoint time = datagrams.get_send_time(link);
  if (time != kNever && get_plan_budget(link_state.get_send_budgets(link), datagrams, link) <= 0) {
    time = kNever;
  }
  if (signaling.has_messages_for(link) && link_state.get_send_budgets(link).signaling_bytes > 0) {
    const TimePoint due_time = signaling.get_due_time(link);
    time = std::min(time, due_time == kNever ? context.overload.get_flush_time()
                                             : repair_notices.get_send_time(due_time));
  }
  return time;
}

void Router::Modules::send_frames() {
  context.budget.switch_class(WorkClass::kFlooding);  // Only records cost units to send.
  for (const LinkId link : signaling.get_evidence().take_late_links(context.now.monotonic)) {
    link_state.get_adjacencies().request_ages(link);
  }
  for (const LinkLedger& link_ledger : ledger.get_links()) {
    const LinkId link = link_ledger.get_id();
    const bool has_notifications = restoration.get_notifier().has_notifications_for(link) &&
                                   link_state.get_send_budgets(link).signaling_bytes > 0;
    if (has_notifications || get_payload_time(link) <= context.now.monotonic ||
        link_state.needs_frame(link) || repair_notices.needs_frame(link)) {
      send_frame(link, has_notifications);
      // A wait for a core between the frames of a probe would make a fast link seem slow.
      while (link_state.get_adjacencies().find_adjacency(link)->has_partial_probe()) {
        send_frame(link, /*has_notifications=*/false);
      }
    }
  }
}

void Router::Modules::send_frame(LinkId link, bool has_notifications) {
  ScratchFrame frame;
  // Each age counts back from the arrival of the message that this frame echoes, whichever way that came.
  if (link_state.get_adjacencies().find_adjacency(link)->is_up()) {
    update_evidence_link(link);
  }
  const SendBudgets budgets = link_state.get_send_budgets(link);
  // Signaling that is not due joins any frame, which also keeps the messages of one LSP in order.
  const bool has_signaling = budgets.signaling_bytes > 0 && signaling.has_messages_for(link);
  const std::ptrdiff_t plan_bytes = get_plan_budget(budgets, datagrams, link);
  const bool has_plans = plan_bytes > 0 && datagrams.get_send_time(link) <= context.now.monotonic;
  const bool has_payload = has_signaling || has_plans;
  // Ages in every batch cost far less than the early keepalives that they save.
  if (link_state.is_keepalive_due(link) ||
      (context.overload.is_batching() && context.overload.get_flush_time() <= context.now.monotonic)) {
    fill_ages(link, *frame, budgets.age_bytes);
  }
  const bool is_lease_only = link_state.fill_frame(link, *frame, has_payload) && !has_payload &&
                             !has_notifications && !repair_notices.needs_frame(link);
  if (!is_lease_only) {
    repair_notices.fill_frame(link, *frame);
  }
  if (has_notifications) {
    restoration.get_notifier().fill_frame(link, *frame, budgets.signaling_bytes);
  }
  if (has_signaling) {
    scheduler.record_change();
    if (reports.has_reports_for(link)) {
      reports.fill_reports(link, *frame->mutable_scarcity_reports(), budgets.signaling_bytes / 4);
    }
    const std::size_t max_bytes = get_remaining_bytes(budgets.signaling_bytes, budgets.share_bytes, *frame);
    signaling.fill_batch(link, *frame->mutable_signaling(), max_bytes);
    restoration.add_feedback(link, *frame, budgets.share_bytes);
  }
  if (has_plans) {
    datagrams.fill_frame(link, *frame, get_remaining_bytes(plan_bytes, budgets.share_bytes, *frame));
  }
  const bool has_urgent_ages = !frame->lsp_ages().empty() && signaling.get_evidence().is_list_urgent(link) &&
                               link_state.get_adjacencies().needs_redundant_ages(link);
  if (!is_lease_only || has_urgent_ages || !link_state.send_as_datagrams(link, *frame)) {
    link_state.finish_frame(link, *frame);
    context.output.link_frames.push_back({link, frame->SerializeAsString()});
  }
}

}  // namespace pomona
