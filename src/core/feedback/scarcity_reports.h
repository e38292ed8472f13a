// Reports that a link has filled up, at the speed of signaling and without a frame of its own.
//
// A report travels once on each link, in frames that carry signaling anyway. So it reaches the routers that
// are choosing paths right now, and wakes nobody else. Without it, each head-end finds the full links around
// a cut one refusal at a time.
#pragma once

#include <deque>

#include "core/feedback/te_database.h"
#include "core/wire/signaling.pb.h"

namespace pomona {

class ScarcityReports {
 public:
  ScarcityReports(Context& context, const RouterSettings& settings, TeDatabase& ted);

  // Only a refusal starts the reports of a link: the links that a plan fills need none.
  void handle_refusal(const LinkLedger& link);
  // Corrects a report of an own link that other routers still remember.
  void handle_link_changed(const LinkLedger& link);
  // Returns whether a report showed more free bandwidth than this router had assumed.
  bool handle_reports(const wire::ScarcityReports& reports);

  [[nodiscard]] bool has_reports_for(LinkId link);
  // If they exceed `max_bytes`, the oldest reports are never sent on `link`.
  void fill_reports(LinkId link, wire::ScarcityReports& reports, std::size_t max_bytes);

 private:
  struct Report {
    RouterId owner;
    LinkId link;
    std::uint64_t sequence;
    Mbps free_mbps;
    TimePoint origin_time;  // On the own clock.
  };

  using Direction = std::pair<RouterId, LinkId>;

  // Reports an own link if it is scarce, and far from what other routers believe.
  void report_if_changed(const LinkLedger& link);
  void drop_old_reports();
  void append_report(const Report& report);
  [[nodiscard]] const Report* find_latest(Direction direction) const;
  [[nodiscard]] std::uint64_t get_end_index() const { return first_index_ + log_.size(); }

  Context& context_;
  const RouterSettings& settings_;
  TeDatabase& ted_;
  const RouterId own_id_;
  std::deque<Report> log_;         // In the order of arrival.
  std::uint64_t first_index_ = 0;  // The index of log_.front().
  absl::flat_hash_map<Direction, std::uint64_t> latest_indexes_;
  absl::flat_hash_map<LinkId, std::uint64_t> unsent_indexes_;  // By own link.
  std::uint64_t last_sequence_ = 0;
};

}  // namespace pomona
