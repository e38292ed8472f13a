#include "core/tunnels/tunnel_previewer.h"

#include <fmt/chrono.h>

namespace pomona {

namespace {

constexpr Duration kReportCheckInterval = std::chrono::milliseconds(10);
constexpr Duration kFailureCheckInterval = std::chrono::milliseconds(100);
// A query confirms only the previews that arrived before it. Those that arrive within this time after one
// start together, and so share the next.
constexpr Duration kBatchInterval = std::chrono::milliseconds(2);

}  // namespace

void TunnelPreviewer::submit_preview(RequestId request, PreviewTunnel command) {
  if (auto message = find_spec_error(settings_.name, command.name, command.spec)) {
    context_.send_reply(request, make_error(ErrorCode::kInvalidRequest, std::move(*message)));
    return;
  }
  const bool adds_partner =
      command.partner && table_.find_saved(command.spec.constraints.diverse_from) == nullptr;
  if (auto error = table_.find_insertion_error(command.name, adds_partner ? 1 : 0)) {
    context_.send_reply(request, tl::unexpected(std::move(*error)));
    return;
  }
  Preview preview{request, {table_.make_id(command.name), command.name}};
  if (command.partner) {
    preview.partner_name = std::exchange(command.spec.constraints.diverse_from, "");
    preview.partner_diversity = std::exchange(command.spec.constraints.diversity, Diversity::kLink);
    if (auto message = find_spec_error(settings_.name, preview.partner_name, *command.partner)) {
      context_.send_reply(request,
                          make_error(ErrorCode::kInvalidRequest, "the partner in diverse_from: " + *message));
      return;
    }
    preview.partner_demand = make_demand(table_.get_own_id(), std::move(*command.partner));
  } else if (auto error = table_.find_partner_error(command.spec, table_.find_saved(command.name))) {
    context_.send_reply(request, tl::unexpected(std::move(*error)));
    return;
  }
  if (command.restore) {
    command.restore->path.clear();  // Only signaling shows whether a suggested route has the bandwidth.
  }
  Setup& setup = preview.setup = {make_request_goal(table_.find_saved(command.name),
                                                    make_demand(table_.get_own_id(), std::move(command.spec)),
                                                    command.restore)};
  setup.is_preview = true;
  setup.started = setup.preempt_from = setup.round.confirmation_start = get_now();
  setup.deadline = get_now() + settings_.timers.request_timeout;
  preview.cursor = setup.make_first_cursor();
  previews_.emplace(std::max(get_now(), next_batch_time_), std::move(preview));
}

void TunnelPreviewer::run_next_step() {
  Preview& preview = previews_.begin()->second;
  if (std::optional<Reply> reply = advance_preview(preview)) {
    context_.send_reply(preview.request, std::move(*reply));
    previews_.erase(previews_.begin());
  } else if (const TimePoint time = preview.setup.search_from; time > get_now()) {
    auto node = previews_.extract(previews_.begin());
    node.key() = time;
    previews_.insert(std::move(node));
  }
}

bool TunnelPreviewer::await_confirmation(Setup& setup, const Selection& selection) {
  const auto* path = std::get_if<SelectedPath>(&selection);
  const bool is_refusal = std::holds_alternative<NoPath>(selection);
  const auto query_reason = is_refusal ? LedgerQueryReason::kRefusal : LedgerQueryReason::kOutage;
  const bool must_be_confirmed = needs_every_report(ted_, setup, query_reason);
  if (!is_refusal && (path == nullptr || path->admission != ReserveMode::kPreempt)) {
    return false;
  }
  if (ted_.has_unproven_failures()) {
    setup.search_from = get_now() + kFailureCheckInterval;
    return true;
  }
  if (!must_be_confirmed && get_now() >= setup.started + kConfirmationTimeout) {
    return false;
  }
  if (request_ledger_reports(ted_, setup, selector_.list_unconfirmed_edges(setup, query_reason), get_now())) {
    setup.state = setup_state::AwaitingLedgerReports{get_now()};
    setup.search_from = get_now() + kReportCheckInterval;
    if (next_batch_time_ <= get_now()) {
      next_batch_time_ = get_now() + kBatchInterval;
    }
  }
  // The reports may already count the head-end's unanswered Paths.
  return !std::exchange(setup.round.ignores_pending, true) || !setup.unconfirmed_edges.empty();
}

Selection TunnelPreviewer::select_path(const Preview& preview) const {
  Selection selection = selector_.select_path(preview.setup, preview.cursor);
  if (!preview.partner_demand || !std::holds_alternative<SelectedPath>(selection)) {
    return selection;
  }
  const Tunnel unsaved{table_.make_id(preview.partner_name), preview.partner_name};
  const Tunnel* saved = table_.find_saved(preview.partner_name);
  return selector_.select_paired_path(preview.setup, saved != nullptr ? *saved : unsaved,
                                      *preview.partner_demand, preview.partner_diversity);
}

std::optional<Reply> TunnelPreviewer::advance_preview(Preview& preview) {
  Setup& setup = preview.setup;
  Tunnel* saved = table_.find_saved(preview.unsaved.name);
  setup.tunnel = saved != nullptr ? saved : &preview.unsaved;
  if (setup.deadline <= get_now()) {
    if (!setup.unconfirmed_edges.empty()) {
      return tl::unexpected(make_confirmation_error(ted_, setup.unconfirmed_edges, setup.started));
    }
    return make_error(
        ErrorCode::kTimeout,
        fmt::format("preview timed out after {}: the head-end is busy with other searches",
                    duration_cast<std::chrono::milliseconds>(settings_.timers.request_timeout)));
  }
  if (auto error = groups_.find_exclusion_error(setup.demand->spec.constraints, saved)) {
    if (!groups_.must_await_records(*error, setup.started)) {
      return tl::unexpected(std::move(*error));
    }
    setup.search_from = get_now() + kGroupRecheckInterval;
    return setup.search_from < setup.deadline
               ? std::nullopt
               : std::optional<Reply>(make_error(
                     ErrorCode::kTimeout, fmt::format("preview timed out: {}", kUnconfirmedGroupMessage)));
  }
  if (is_awaiting_reports(ted_, setup)) {
    setup.search_from = get_now() + kReportCheckInterval;
    return std::nullopt;
  }
  const SearchCounts counts(ted_);
  const Selection selection = select_path(preview);
  counts.record_step(setup, preview.cursor);
  // The TED may have gained a path since the steps that have failed.
  if (await_confirmation(setup, selection) ||
      (std::holds_alternative<NoPath>(selection) && selector_.has_path(setup))) {
    preview.cursor = setup.make_first_cursor();
    setup.has_truncated_search = false;
    return std::nullopt;
  }
  if (const auto* path = std::get_if<SelectedPath>(&selection)) {
    const PathCost cost = ted_.measure_path(path->edges);
    return PathPreview{ted_.get_link_names(path->edges),
                       cost.metric,
                       cost.delay,
                       path->admission == ReserveMode::kPreempt,
                       settings_.max_tunnels,
                       ted_.get_link_names(path->standby_edges)};
  }
  if (const auto* reason = std::get_if<Reason>(&selection)) {
    return tl::unexpected(make_no_path_error(*reason, setup.has_truncated_search));
  }
  const auto* cursor = std::get_if<SearchCursor>(&selection);
  preview.cursor = cursor != nullptr ? *cursor : SearchCursor{SearchStage::kExplanation};
  return std::nullopt;
}

}  // namespace pomona
