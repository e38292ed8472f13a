#include "core/feedback/scarcity_reports.h"

#include <algorithm>

namespace pomona {
namespace {

using std::chrono::milliseconds;

// A report travels for kMaxForwardingAge, in which signaling crosses a saturated network. It is remembered
// for longer, so it cannot come around again.
constexpr Duration kMaxForwardingAge = milliseconds(400);
constexpr Duration kMemoryTime = milliseconds(700);
// Reports grow with the network, and so does the number of routers that each reaches. So the age that a
// router accepts falls to 0 as its log grows to this size, which drops the reports of distant links first.
constexpr std::size_t kMaxLogSize = 4096;

// A link is scarce below 1/kScarceFraction of its reservable bandwidth, or if it has refused a setup. It is
// reported again when its free bandwidth has changed by kChangeFactor, and by more than 1/kNegligibleFraction
// of the reservable bandwidth.
constexpr Mbps kScarceFraction = 16;
constexpr Mbps kChangeFactor = 2;
constexpr Mbps kNegligibleFraction = 500;
// Setups that fail further on keep taking and releasing the last bandwidth of a link. So an increase is
// reported no sooner than this after the link's last report, unless it frees half of the link.
constexpr Duration kMinIncreaseInterval = milliseconds(150);

bool is_significant_change(Mbps assumed_mbps, const LinkLedger& link) {
  const auto [low_mbps, high_mbps] = std::minmax({assumed_mbps, link.get_free_mbps()});
  return high_mbps > kChangeFactor * low_mbps + link.get_reservable_mbps() / kNegligibleFraction;
}

}  // namespace

ScarcityReports::ScarcityReports(Context& context, const RouterSettings& settings, TeDatabase& ted)
    : context_(context), settings_(settings), ted_(ted), own_id_(make_router_id(settings.name)) {}

void ScarcityReports::handle_link_changed(const LinkLedger& link) {
  const auto entry = own_reports_.find(link.get_id());
  if (entry == own_reports_.end() || entry->second.time + ted_.get_scarcity_lifetime() <= get_now()) {
    if (link.get_free_mbps() < link.get_reservable_mbps() / kScarceFraction &&
        ted_.get_diagnosis().is_region_loss) {
      handle_refusal(link);
    }
    return;
  }
  OwnReport& latest = entry->second;
  const Mbps free_mbps = link.get_free_mbps();
  latest.increased_mbps.reset();
  if (!is_significant_change(latest.free_mbps, link)) {
    return;
  }
  const bool is_increase = free_mbps > latest.free_mbps;
  if (is_increase && 2 * free_mbps < link.get_reservable_mbps()) {
    latest.increased_mbps = free_mbps;
  } else if (is_increase || free_mbps < link.get_reservable_mbps() / kScarceFraction) {
    originate_report(link.get_id(), free_mbps);
  }
}

void ScarcityReports::handle_refusal(const LinkLedger& link) {
  const Graph& graph = ted_.get_graph();
  const EdgeIndex edge = graph.find_edge(ted_.get_own_node(), link.get_id());
  if (!settings_.restoration.feedback || edge == kNoEdge || !graph.get_edge(edge).is_usable) {
    return;
  }
  // The sender of the setup may have missed a report that no longer travels.
  const auto latest = own_reports_.find(link.get_id());
  const bool has_recent_report =
      latest != own_reports_.end() && get_now() < latest->second.time + kMaxForwardingAge;
  const Mbps assumed_mbps = has_recent_report ? latest->second.free_mbps : graph.get_edge(edge).free_mbps;
  if (link.get_free_mbps() < assumed_mbps && is_significant_change(assumed_mbps, link)) {
    originate_report(link.get_id(), link.get_free_mbps());
  }
}

void ScarcityReports::originate_report(LinkId link, Mbps free_mbps) {
  own_reports_[link] = {get_now(), free_mbps};
  append_report({{own_id_, link}, ++last_sequence_, get_now(), static_cast<std::uint32_t>(free_mbps)});
  drop_old_reports();
}

void ScarcityReports::report_due_increases() {
  std::erase_if(own_reports_, [this](const auto& entry) {
    return entry.second.time + ted_.get_scarcity_lifetime() <= get_now();
  });
  for (const auto& [link, latest] : own_reports_) {
    if (latest.increased_mbps && latest.time + kMinIncreaseInterval <= get_now()) {
      originate_report(link, *latest.increased_mbps);
    }
  }
}

bool ScarcityReports::handle_reports(LinkId link, const wire::ScarcityReports& reports,
                                     TimePoint arrival_time) {
  drop_old_reports();
  bool has_more_capacity = false;
  const LinkMask mask = get_cursor(link).mask;
  const int count = std::min({reports.owners_size(), reports.links_size(), reports.sequences_size(),
                              reports.free_mbps_size(), reports.ages_ms_size()});
  for (int index = 0; index < count; ++index) {
    const Report report{{RouterId{reports.owners(index)}, LinkId{reports.links(index)}},
                        reports.sequences(index),
                        std::min(arrival_time, get_now()) - milliseconds(reports.ages_ms(index)),
                        reports.free_mbps(index),
                        mask};
    Report* latest = find_latest(report.direction);
    if (latest != nullptr && latest->sequence >= report.sequence) {
      latest->arrival_links |= latest->sequence == report.sequence ? mask : 0;
    } else if (const auto [owner, owner_link] = report.direction;
               owner != own_id_ && get_now() - report.origin_time < get_max_accepted_age()) {
      append_report(report);
      has_more_capacity |= ted_.record_scarcity(owner, owner_link, report.free_mbps, report.origin_time);
    }
  }
  return has_more_capacity;
}

Duration ScarcityReports::get_max_accepted_age() const {
  return kMemoryTime * static_cast<Duration::rep>(kMaxLogSize - log_.size()) / Duration::rep{kMaxLogSize};
}

bool ScarcityReports::has_reports_for(LinkId link) {
  report_due_increases();
  drop_old_reports();
  return !log_.empty() && get_cursor(link).unsent_index < get_end_index();
}

void ScarcityReports::fill_reports(LinkId link, wire::ScarcityReports& reports, std::size_t max_bytes) {
  constexpr std::size_t kReportBytes = 24;
  LinkCursor& cursor = get_cursor(link);
  const std::uint64_t max_count = std::min<std::uint64_t>(log_.size(), max_bytes / kReportBytes);
  const std::uint64_t start_index =
      std::max(get_end_index() - max_count, std::exchange(cursor.unsent_index, get_end_index()));
  for (std::uint64_t index = start_index; index < get_end_index(); ++index) {
    const Report& report = log_[index - first_index_];
    const Duration age = get_now() - report.origin_time;
    if (age < kMaxForwardingAge && !report.is_superseded && (report.arrival_links & cursor.mask) == 0) {
      reports.add_owners(to_integer(report.direction.first));
      reports.add_links(to_integer(report.direction.second));
      reports.add_sequences(report.sequence);
      reports.add_free_mbps(report.free_mbps);
      // Rounding up makes the age grow on every hop.
      reports.add_ages_ms(static_cast<std::uint32_t>(duration_cast<milliseconds>(age).count() + 1));
    }
  }
}

void ScarcityReports::drop_old_reports() {
  while (!log_.empty() &&
         (log_.size() > kMaxLogSize || log_.front().origin_time + kMemoryTime <= get_now())) {
    if (!log_.front().is_superseded) {
      latest_indexes_.erase(log_.front().direction);
    }
    log_.pop_front();
    ++first_index_;
  }
}

void ScarcityReports::append_report(const Report& report) {
  if (const auto [latest, is_new] = latest_indexes_.try_emplace(report.direction, get_end_index()); !is_new) {
    log_[std::exchange(latest->second, get_end_index()) - first_index_].is_superseded = true;
  }
  log_.push_back(report);
}

ScarcityReports::LinkCursor& ScarcityReports::get_cursor(LinkId link) {
  const std::size_t count = cursors_.size();
  const LinkMask mask = count < std::numeric_limits<LinkMask>::digits ? LinkMask{1} << count : 0;
  return cursors_.try_emplace(link, LinkCursor{.mask = mask}).first->second;
}

ScarcityReports::Report* ScarcityReports::find_latest(Direction direction) {
  const auto latest = latest_indexes_.find(direction);
  return latest == latest_indexes_.end() ? nullptr : &log_[latest->second - first_index_];
}

}  // namespace pomona
