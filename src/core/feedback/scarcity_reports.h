// Reports that a link has filled up, at the speed of signaling and without a frame of its own.
//
// A report crosses each link about once, in frames that carry signaling anyway. So it reaches the routers
// that are choosing paths right now, and wakes nobody else. Without it, each head-end finds the full links
// around a cut one refusal at a time. See journal/full-cuts.md.
#pragma once

#include <deque>
#include <map>
#include <optional>

#include "core/feedback/te_database.h"
#include "core/wire/signaling.pb.h"

namespace pomona {

class ScarcityReports {
 public:
  ScarcityReports(Context& context, const RouterSettings& settings, TeDatabase& ted);

  // A refusal starts the reports of a link. The links that a plan fills need none.
  void handle_refusal(const LinkLedger& link);
  // Corrects a report of an own link that other routers still remember. No plan covers the loss of a region,
  // so a link that becomes scarce then counts as having refused a setup.
  void handle_link_changed(const LinkLedger& link);
  // `reports` have arrived on `link` at `arrival_time`. Returns whether one showed more free bandwidth than
  // this router had assumed.
  bool handle_reports(LinkId link, const wire::ScarcityReports& reports, TimePoint arrival_time);

  [[nodiscard]] bool has_reports_for(LinkId link);
  // If they exceed `max_bytes`, the oldest reports are never sent on `link`.
  void fill_reports(LinkId link, wire::ScarcityReports& reports, std::size_t max_bytes);

 private:
  // A set of own links, by LinkCursor::mask.
  using LinkMask = std::uint32_t;
  using Direction = std::pair<RouterId, LinkId>;

  struct Report {
    Direction direction;
    std::uint64_t sequence = 0;
    TimePoint origin_time;  // On the own clock.
    std::uint32_t free_mbps = 0;
    LinkMask arrival_links = 0;  // The neighbors on these links need no copy.
    bool is_superseded = false;
  };

  struct LinkCursor {
    std::uint64_t unsent_index = 0;  // Of the log.
    LinkMask mask = 0;               // 0 for the links beyond the width of LinkMask.
  };

  // The latest report of an own link.
  struct OwnReport {
    TimePoint time;
    Mbps free_mbps = 0;
    std::optional<Mbps> increased_mbps;  // The free bandwidth, while its increase waits to be reported.
  };

  void originate_report(LinkId link, Mbps free_mbps);
  void report_due_increases();
  void drop_old_reports();
  void append_report(const Report& report);
  [[nodiscard]] LinkCursor& get_cursor(LinkId link);
  [[nodiscard]] Report* find_latest(Direction direction);
  [[nodiscard]] Duration get_max_accepted_age() const;
  [[nodiscard]] TimePoint get_now() const { return context_.now.monotonic; }
  [[nodiscard]] std::uint64_t get_end_index() const { return first_index_ + log_.size(); }

  Context& context_;
  const RouterSettings& settings_;
  TeDatabase& ted_;
  const RouterId own_id_;
  std::deque<Report> log_;         // In the order of arrival.
  std::uint64_t first_index_ = 0;  // The index of log_.front().
  absl::flat_hash_map<Direction, std::uint64_t> latest_indexes_;
  absl::flat_hash_map<LinkId, LinkCursor> cursors_;
  std::map<LinkId, OwnReport> own_reports_;
  std::uint64_t last_sequence_ = 0;
};

}  // namespace pomona
