#include "core/router/repair_notices.h"

#include <algorithm>
#include "core/signaling/messages.h"

namespace pomona {
namespace {

// Each link shortens the window by at least this, so no notice circles forever.
constexpr Duration kMinTransitTime = std::chrono::microseconds(500);

// In a quiet network the notices would cost more than the work that they defer.
constexpr Duration kBusyTime = std::chrono::milliseconds(100);

// A repair in this last part of the window renews it, for twice as long.
constexpr Duration kRenewalTime = kRepairWindow * 2 / 5;

// A frame that waits this long for a router without work shows that the cores are busy.
constexpr Duration kMinCoreWait = std::chrono::microseconds(300);
constexpr Duration kMaxTimePerWorkUnit = std::chrono::microseconds(1);
// A shorter wait is not worth its wake-up.
constexpr Duration kMinHoldTime = std::chrono::milliseconds(1);

}  // namespace

void RepairNotices::record_slice() {
  const WorkBudget& budget = context_.budget;
  const WorkUnits units = budget.get_total_units(WorkClass::kRequest) +
                          budget.get_total_units(WorkClass::kMove) +
                          budget.get_total_units(WorkClass::kPlanning);
  if (std::exchange(deferrable_units_, units) != units) {
    busy_until_ = context_.now.monotonic + kBusyTime;
  }
  slice_end_ =
      context_.now.monotonic + kMaxTimePerWorkUnit * static_cast<Duration::rep>(budget.get_spent_units());
}

void RepairNotices::handle_frame(LinkId link, const wire::Frame& frame) {
  if (frame.flooding().repair_window_us() != 0) {
    const LinkTiming timing = link_state_.get_timing(link);
    const Duration transit_time = timing.round_trip / 2 + (context_.now.monotonic - timing.received_at);
    const Duration length =
        Duration(frame.flooding().repair_window_us()) - std::max(transit_time, kMinTransitTime);
    open_window(length);
    if (2 * length > get_remaining_time()) {
      std::erase(unnotified_links_, link);
    }
  }
  if (!frame.signaling().splices().empty() || !frame.signaling().repair_resvs().empty()) {
    handle_repairs(link_state_.get_timing(link).received_at);
  }
}

void RepairNotices::handle_repairs(TimePoint arrival_time) {
  const TimePoint now = context_.now.monotonic;
  if (now - std::max(arrival_time, slice_end_) < kMinCoreWait) {
    return;
  }
  contended_until_ = now + kMaxRepairSlack;
  if (const Duration time = get_remaining_time(); time > Duration{} && time < kRenewalTime) {
    open_window(2 * kRenewalTime);
  }
}

TimePoint RepairNotices::get_send_time(TimePoint due_time) const {
  const TimePoint now = context_.now.monotonic;
  return now < contended_until_ && now + kMinHoldTime <= due_time ? due_time : now;
}

bool RepairNotices::needs_frame(LinkId link) const {
  return starts_frames_ && get_remaining_time() > Duration{} &&
         std::ranges::count(unnotified_links_, link) > 0 && link_state_.is_in_flooding_topology(link) &&
         link_state_.get_send_budgets(link).signaling_bytes > 0;
}

void RepairNotices::fill_frame(LinkId link, wire::Frame& frame) {
  if (const Duration time = get_remaining_time();
      time > Duration{} && std::erase(unnotified_links_, link) > 0) {
    frame.mutable_flooding()->set_repair_window_us(static_cast<std::uint32_t>(time.count()));
  }
}

void RepairNotices::open_window(Duration length) {
  const bool is_renewal = get_remaining_time() > Duration{};
  if (context_.overload.open_repair_window(context_.now.monotonic, length)) {
    starts_frames_ = (is_renewal && starts_frames_) || context_.now.monotonic < busy_until_;
    unnotified_links_.clear();
    for (const LinkLedger& link : ledger_.get_links()) {
      unnotified_links_.push_back(link.get_id());
    }
  }
}

Duration RepairNotices::get_remaining_time() const {
  const TimePoint now = context_.now.monotonic;
  return std::max(context_.overload.get_repair_window_end(), now) - now;
}

}  // namespace pomona
