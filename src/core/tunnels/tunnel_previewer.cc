#include "core/tunnels/tunnel_previewer.h"

#include <fmt/chrono.h>

#include "core/tunnels/request_preferences.h"

namespace pomona {

namespace {

constexpr Duration kReportCheckInterval = std::chrono::milliseconds(10);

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
  Preview preview{.request = request, .name = std::move(command.name)};
  if (command.partner) {
    preview.partner_name = std::exchange(command.spec.constraints.diverse_from, "");
    if (auto message = find_spec_error(settings_.name, preview.partner_name, *command.partner)) {
      context_.send_reply(request,
                          make_error(ErrorCode::kInvalidRequest, "the partner in diverse_from: " + *message));
      return;
    }
    preview.partner_demand = make_demand(table_.get_own_id(), std::move(*command.partner));
  } else if (auto error = table_.find_partner_error(command.spec, table_.find_saved(preview.name))) {
    context_.send_reply(request, tl::unexpected(std::move(*error)));
    return;
  }
  const TimePoint now = get_now();
  SetupGoal goal{.purpose = SetupPurpose::kRequest,
                 .demand = make_demand(table_.get_own_id(), std::move(command.spec)),
                 .preempt_from = now,
                 .deadline = now + settings_.timers.request_timeout,
                 .is_preview = true};
  if (command.restore) {
    command.restore->path.clear();  // Only signaling shows whether a suggested route has the bandwidth.
  }
  set_request_preferences(goal, table_.find_saved(preview.name), command.restore);
  preview.setup = Setup{std::move(goal)};
  preview.setup.cursor = make_first_cursor(preview.setup);
  preview.setup.started = preview.setup.confirmation_start = now;
  previews_.emplace(now, std::move(preview));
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

bool TunnelPreviewer::await_ledger_reports(Preview& preview, const Selection& selection) {
  Setup& setup = preview.setup;
  const TimePoint now = get_now();
  const auto* path = std::get_if<SelectedPath>(&selection);
  const bool is_refusal = std::holds_alternative<NoPath>(selection);
  if (!is_refusal && (path == nullptr || path->admission != ReserveMode::kPreempt)) {
    return false;
  }
  if (now >= setup.started + kConfirmationTimeout && (!is_refusal || setup.allows_drained)) {
    return false;
  }
  const Tunnel unsaved{.id = table_.make_id(preview.name), .name = preview.name};
  setup.unconfirmed_edges = selector_.list_unconfirmed_edges(
      *choose_saved(unsaved), setup, is_refusal ? LedgerQueryReason::kRefusal : LedgerQueryReason::kOutage);
  // The reports may already count the head-end's unanswered Paths.
  if (std::exchange(setup.ignores_pending, true) && setup.unconfirmed_edges.empty()) {
    return false;
  }
  if (!setup.unconfirmed_edges.empty()) {
    request_owner_reports(ted_, setup, now);
    setup.search_from = now + kReportCheckInterval;
  }
  setup.cursor = make_first_cursor(setup);
  setup.has_truncated_search = false;
  return true;
}

const Tunnel* TunnelPreviewer::choose_saved(const Tunnel& unsaved) const {
  const Tunnel* saved = table_.find_saved(unsaved.name);
  return saved != nullptr ? saved : &unsaved;
}

Selection TunnelPreviewer::select_path(const Preview& preview) const {
  const Tunnel unsaved{.id = table_.make_id(preview.name), .name = preview.name};
  Selection selection = selector_.select_path(*choose_saved(unsaved), preview.setup);
  if (!preview.partner_demand || !std::holds_alternative<SelectedPath>(selection)) {
    return selection;
  }
  const Tunnel unsaved_partner{.id = table_.make_id(preview.partner_name), .name = preview.partner_name};
  return selector_.select_paired_path(*choose_saved(unsaved), preview.setup, *choose_saved(unsaved_partner),
                                      *preview.partner_demand);
}

std::optional<Reply> TunnelPreviewer::advance_preview(Preview& preview) {
  Setup& setup = preview.setup;
  if (setup.deadline <= get_now()) {
    if (!setup.unconfirmed_edges.empty()) {
      return tl::unexpected(make_confirmation_error(ted_, setup.unconfirmed_edges, setup.started));
    }
    return make_error(
        ErrorCode::kTimeout,
        fmt::format("preview timed out after {}: the head-end is busy with other searches",
                    duration_cast<std::chrono::milliseconds>(settings_.timers.request_timeout)));
  }
  if (auto error =
          groups_.find_exclusion_error(setup.demand->spec.constraints, table_.find_saved(preview.name))) {
    // The record that has a new group may still be on its way.
    setup.search_from = std::min(setup.started + get_max_ted_lag(settings_.timers), setup.deadline);
    return get_now() < setup.search_from ? std::nullopt
                                         : std::optional<Reply>(tl::unexpected(std::move(*error)));
  }
  if (is_awaiting_reports(ted_, setup)) {
    setup.search_from = get_now() + kReportCheckInterval;
    return std::nullopt;
  }
  const std::uint64_t truncation_count = ted_.get_finder().get_truncation_count();
  const Selection selection = select_path(preview);
  record_truncation(ted_, setup, truncation_count);
  if (await_ledger_reports(preview, selection)) {
    return std::nullopt;
  }
  if (std::holds_alternative<NoPath>(selection) && !setup.allows_drained) {
    const Tunnel unsaved{.id = table_.make_id(preview.name), .name = preview.name};
    setup.search_from = std::min(selector_.get_refusal_time(*choose_saved(unsaved), setup),
                                 setup.started + get_refusal_delay(settings_.timers));
    if (get_now() < setup.search_from) {
      setup.cursor = make_first_cursor(setup);
      return std::nullopt;
    }
  }
  if (const auto* path = std::get_if<SelectedPath>(&selection)) {
    const PathCost cost = ted_.measure_path(path->edges);
    return PathPreview{ted_.get_link_names(path->edges), cost.metric, cost.delay,
                       path->admission == ReserveMode::kPreempt, settings_.max_tunnels};
  }
  if (const auto* reason = std::get_if<Reason>(&selection)) {
    return tl::unexpected(make_no_path_error(*reason, setup.has_truncated_search));
  }
  const auto* cursor = std::get_if<SearchCursor>(&selection);
  preview.setup.cursor = cursor != nullptr ? *cursor : SearchCursor{SearchStage::kExplanation};
  return std::nullopt;
}

}  // namespace pomona
