#include "core/restart/restart_control.h"

#include <fmt/core.h>

#include "core/adjacency/adjacency_table.h"
#include "core/restart/takeover_check.h"

namespace pomona {
namespace {

using std::chrono::milliseconds;

// Each check reads every hop, so it runs on a timer and adds nothing to the handling of messages.
constexpr Duration kCheckInterval = milliseconds(5);
constexpr Duration kCheckIntervalPerHop{1};
// A repair or a new LSP has the usual age limits.
constexpr Duration kRefreshInterval = milliseconds(250);
// Beyond two round trips: for the Resvs that wait for the forwarder, and for the host's last calls.
constexpr Duration kAnnouncementTimeout = kForwarderTimeout + milliseconds(200);
// After a withdrawn announcement. It separates two neighbors that have announced together.
constexpr Duration kMaxAnnouncementBackoff = milliseconds(200);

// The other commands change nothing that a handover lacks.
bool is_write(const Command& command) {
  return std::holds_alternative<PutTunnel>(command) || std::holds_alternative<PatchTunnel>(command) ||
         std::holds_alternative<DeleteTunnel>(command) || std::holds_alternative<SetDrain>(command) ||
         std::holds_alternative<SwitchTunnel>(command);
}

}  // namespace

Reply RestartControl::begin_restart() {
  if (phase_ != Phase::kIdle) {
    return Done{};
  }
  // A write that waits for its quorum or its disk could not be handed over.
  if (auto error = modules_.log.find_write_error()) {
    return tl::unexpected(std::move(*error));
  }
  if (modules_.log.is_changing_replicas()) {
    return make_error(
        ErrorCode::kRefused,
        fmt::format("{} is changing its replicas; start the new ones, or reload the previous file",
                    modules_.settings.name));
  }
  if (auto cause = find_too_long_path(modules_)) {
    return make_error(ErrorCode::kRefused, std::move(*cause));
  }
  phase_ = Phase::kRefreshing;
  error_.clear();
  next_check_time_ = get_now();
  next_refresh_time_ = get_now() + kRefreshInterval;
  deadline_ = get_now() + kRestartPreparationTimeout;
  modules_.signaling.lower_age_limits(/*only_old_evidence=*/false);
  return Done{};
}

std::optional<CommandError> RestartControl::find_command_error(const Command& command) const {
  if (auto error = is_write(command) && is_taking_over() ? modules_.log.find_write_error() : std::nullopt) {
    error->is_postponed = true;  // The sessions with the replicas are about to return.
    return error;
  }
  const bool is_refused =
      std::holds_alternative<Reconfigure>(command) || (phase_ != Phase::kRefreshing && is_write(command));
  if (phase_ == Phase::kIdle || !is_refused) {
    return std::nullopt;
  }
  return CommandError{.code = ErrorCode::kNotReady,
                      .message = fmt::format("{} is restarting", modules_.settings.name),
                      .is_postponed = true};
}

void RestartControl::detect_peer_restart(LinkId link) {
  const Adjacency* adjacency = modules_.link_state.get_adjacencies().find_adjacency(link);
  if (adjacency != nullptr && adjacency->is_up() && adjacency->is_peer_restarting()) {
    modules_.context.output.restarting_links.push_back(link);
    relay_.add_link(link);
  }
}

void RestartControl::run_due_work() {
  relay_.run_due_work();
  if (get_now() < next_check_time_) {
    return;
  }
  next_check_time_ = get_now() + kCheckInterval +
                     kCheckIntervalPerHop * static_cast<Duration::rep>(modules_.signaling.get_hops().size());
  const std::optional<std::string> obstacle =
      phase_ == Phase::kRefreshing ? modules_.signaling.find_handover_obstacle() : find_obstacle();
  if (obstacle) {
    last_obstacle_ = *obstacle;
  }
  if (get_now() >= deadline_) {
    give_up();
  } else if (phase_ == Phase::kAnnounced) {
    const bool is_withdrawn = obstacle || get_now() >= announcement_deadline_;
    set_announced(!is_withdrawn);  // Also on a link that has come up since.
    if (is_withdrawn) {
      phase_ = Phase::kFinishing;
      next_check_time_ += modules_.context.draw_jitter(kMaxAnnouncementBackoff);
    }
  } else if (obstacle) {
    if (get_now() >= next_refresh_time_) {
      next_refresh_time_ = get_now() + kRefreshInterval;
      modules_.signaling.lower_age_limits(/*only_old_evidence=*/true);
    }
  } else if (phase_ == Phase::kRefreshing) {
    phase_ = Phase::kFinishing;
  } else {
    begin_announcement();
  }
}

std::optional<std::string> RestartControl::find_obstacle() const {
  if (const auto error = modules_.log.find_write_error()) {
    return error->message;
  }
  // Later entries are path hints, which commit without the links.
  if (phase_ != Phase::kAnnounced && !modules_.log.is_settled()) {
    return "a write waits for a disk or a replica";
  }
  for (const LinkLedger& link : modules_.ledger.get_links()) {
    if (const Adjacency& adjacency = get_adjacency(link); adjacency.is_peer_restarting()) {
      return fmt::format("its neighbor {} is restarting", adjacency.get_neighbor());
    }
  }
  auto obstacle = modules_.head_end.find_handover_obstacle();
  return obstacle ? obstacle : modules_.signaling.find_handover_obstacle();
}

void RestartControl::begin_announcement() {
  phase_ = Phase::kAnnounced;
  last_obstacle_ = "a neighbor has not answered, or signaling or a disk write is unfinished";
  Duration round_trip{};
  for (const LinkLedger& link : modules_.ledger.get_links()) {
    if (Adjacency& adjacency = get_adjacency(link); adjacency.is_up()) {
      round_trip = std::max(round_trip, adjacency.get_timing().round_trip);
      modules_.link_state.request_keepalive(link.get_id());  // It takes the fresh evidence upstream.
    }
  }
  announcement_deadline_ = get_now() + kAnnouncementTimeout + 2 * round_trip;
  set_announced(true);
}

void RestartControl::set_announced(bool is_announced) {
  for (const LinkLedger& link : modules_.ledger.get_links()) {
    get_adjacency(link).announce_restart(is_announced);
  }
}

void RestartControl::give_up() {
  ++given_up_count_;
  phase_ = Phase::kIdle;
  next_check_time_ = kNever;
  error_ =
      fmt::format("after {} s, {}", kRestartPreparationTimeout / std::chrono::seconds(1), last_obstacle_);
  set_announced(false);
  modules_.signaling.restore_age_limits();
}

bool RestartControl::is_ready() const {
  const auto is_link_ready = [this](const LinkLedger& link) {
    return get_adjacency(link).get_id() == 0 || get_adjacency(link).is_restart_acknowledged();
  };
  return phase_ == Phase::kAnnounced && synced_sequence_ == modules_.context.last_storage_sequence &&
         modules_.log.is_settled() && std::ranges::all_of(modules_.ledger.get_links(), is_link_ready) &&
         !modules_.forwarding.is_awaiting_forwarder() && !modules_.signaling.has_unsent_state() &&
         !find_obstacle();
}

void RestartControl::fill_status(StatusView& status) const {
  status.is_restarting = is_preparing() || (is_taking_over() && !status.is_ready) ||
                         std::ranges::any_of(modules_.ledger.get_links(), [this](const LinkLedger& link) {
                           const std::optional<RetainedAdjacency>& retained =
                               get_adjacency(link).get_retained();
                           return retained && retained->is_imported;
                         });
  status.restart_error = error_;
  status.counters["restarts_given_up"] = given_up_count_;
  status.counters["handovers_imported"] = takeover_end_ == TimePoint::min() ? 0 : 1;
}

void RestartControl::handle_import() {
  takeover_end_ = get_now() + kRestartTimeout;
}

bool RestartControl::is_link_suspended(LinkId link) const {
  return modules_.link_state.get_adjacencies().find_adjacency(link)->get_retained().has_value();
}

Adjacency& RestartControl::get_adjacency(const LinkLedger& link) const {
  return *modules_.link_state.get_adjacencies().find_adjacency(link.get_id());
}

}  // namespace pomona
