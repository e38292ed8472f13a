#include "core/feedback/scarcity_reports.h"

#include <algorithm>

namespace pomona {
namespace {

using std::chrono::milliseconds;

// A report travels for kMaxForwardingAge, and is remembered for longer, so it cannot come around again.
constexpr Duration kMaxForwardingAge = milliseconds(150);
constexpr Duration kMemoryTime = milliseconds(500);
constexpr std::size_t kMaxLogSize = 2048;
// Reports grow with the network, and so does the number of routers that each reaches. A router that remembers
// this many takes no more, because one that it had to forget early would come around again.
constexpr std::size_t kMaxAcceptingLogSize = 1024;

// A link is scarce below 1/kScarceFraction of its reservable bandwidth. It is reported again when its free
// bandwidth has changed by kChangeFactor, and by more than 1/kNegligibleFraction of the reservable bandwidth.
constexpr Mbps kScarceFraction = 16;
constexpr Mbps kChangeFactor = 3;
constexpr Mbps kNegligibleFraction = 5000;

}  // namespace

ScarcityReports::ScarcityReports(Context& context, const RouterSettings& settings, TeDatabase& ted)
    : context_(context), settings_(settings), ted_(ted), own_id_(make_router_id(settings.name)) {}

void ScarcityReports::handle_link_changed(const LinkLedger& link) {
  drop_old_reports();
  if (find_latest({own_id_, link.get_id()}) != nullptr) {
    report_if_changed(link);
  }
}

void ScarcityReports::handle_refusal(const LinkLedger& link) {
  drop_old_reports();
  report_if_changed(link);
}

void ScarcityReports::report_if_changed(const LinkLedger& link) {
  const Graph& graph = ted_.get_graph();
  const EdgeIndex edge = graph.find_edge(ted_.get_own_node(), link.get_id());
  if (!settings_.restoration.feedback || edge == kNoEdge || !graph.get_edge(edge).is_usable) {
    return;
  }
  const Report* latest = find_latest({own_id_, link.get_id()});
  const Mbps advertised_mbps = latest != nullptr ? latest->free_mbps : graph.get_edge(edge).free_mbps;
  const auto [low_mbps, high_mbps] = std::minmax({advertised_mbps, link.get_free_mbps()});
  const Mbps reservable_mbps = link.get_reservable_mbps();
  if (low_mbps < reservable_mbps / kScarceFraction &&
      high_mbps > kChangeFactor * low_mbps + reservable_mbps / kNegligibleFraction) {
    append_report({own_id_, link.get_id(), ++last_sequence_, link.get_free_mbps(), context_.now.monotonic});
  }
}

bool ScarcityReports::handle_reports(const wire::ScarcityReports& reports) {
  drop_old_reports();
  bool has_more_capacity = false;
  const int count = std::min({reports.owners_size(), reports.links_size(), reports.sequences_size(),
                              reports.free_mbps_size(), reports.ages_ms_size()});
  for (int index = 0; index < count && log_.size() < kMaxAcceptingLogSize; ++index) {
    const Report report{RouterId{reports.owners(index)}, LinkId{reports.links(index)},
                        reports.sequences(index), reports.free_mbps(index),
                        context_.now.monotonic - milliseconds(reports.ages_ms(index))};
    const Report* latest = find_latest({report.owner, report.link});
    if (report.owner == own_id_ || (latest != nullptr && latest->sequence >= report.sequence)) {
      continue;
    }
    append_report(report);
    has_more_capacity |= ted_.record_report(report.owner, report.link, report.free_mbps);
  }
  return has_more_capacity;
}

bool ScarcityReports::has_reports_for(LinkId link) {
  drop_old_reports();
  return !log_.empty() && unsent_indexes_[link] < get_end_index();
}

void ScarcityReports::fill_reports(LinkId link, wire::ScarcityReports& reports, std::size_t max_bytes) {
  constexpr std::size_t kReportBytes = 24;
  const std::uint64_t max_count = std::min<std::uint64_t>(log_.size(), max_bytes / kReportBytes);
  const std::uint64_t start_index =
      std::max(get_end_index() - max_count, std::exchange(unsent_indexes_[link], get_end_index()));
  for (std::uint64_t index = start_index; index < get_end_index(); ++index) {
    const Report& report = log_[index - first_index_];
    const Duration age = context_.now.monotonic - report.origin_time;
    if (age < kMaxForwardingAge && find_latest({report.owner, report.link}) == &report) {
      reports.add_owners(to_integer(report.owner));
      reports.add_links(to_integer(report.link));
      reports.add_sequences(report.sequence);
      reports.add_free_mbps(static_cast<std::uint32_t>(report.free_mbps));
      // Rounding up makes the age grow on every hop.
      reports.add_ages_ms(static_cast<std::uint32_t>(duration_cast<milliseconds>(age).count() + 1));
    }
  }
}

void ScarcityReports::drop_old_reports() {
  while (!log_.empty() &&
         (log_.size() > kMaxLogSize || log_.front().origin_time + kMemoryTime <= context_.now.monotonic)) {
    const Direction direction{log_.front().owner, log_.front().link};
    if (latest_indexes_.at(direction) == first_index_) {
      latest_indexes_.erase(direction);
    }
    log_.pop_front();
    ++first_index_;
  }
}

void ScarcityReports::append_report(const Report& report) {
  latest_indexes_[{report.owner, report.link}] = get_end_index();
  log_.push_back(report);
}

const ScarcityReports::Report* ScarcityReports::find_latest(Direction direction) const {
  const auto latest = latest_indexes_.find(direction);
  return latest == latest_indexes_.end() ? nullptr : &log_[latest->second - first_index_];
}

}  // namespace pomona
