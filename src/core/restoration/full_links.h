// The link directions that have had no room for a repair. A router passes them on in the frames that carry
// repairs, so the routers that reroute one failure's repairs do not each find every full link by themselves.
// Most routers only relay them, so they enter the TED only before a search.
#pragma once

#include "core/feedback/te_database.h"
#include "core/wire/signaling.pb.h"

namespace pomona {

class FullLinks {
 public:
  explicit FullLinks(Context& context) : context_(context) {}

  void record_link(RouterId owner, LinkId link, Mbps free_mbps);
  // Returns kMaxMbps unless the direction has been recorded recently.
  [[nodiscard]] Mbps get_max_free_mbps(RouterId owner, LinkId link);
  // Lowers the free bandwidth in `ted` of the directions that have been recorded since the last call.
  void update_ted(TeDatabase& ted);

  void handle_feedback(const wire::RepairFeedback& feedback);
  // Adds what has not been sent on `link` yet, up to about `max_bytes`.
  void fill_feedback(LinkId link, wire::RepairFeedback& feedback, std::size_t max_bytes);

 private:
  struct Report {
    RouterId owner{};
    LinkId link{};
    Mbps free_mbps = 0;
    bool is_outdated = false;  // A later report has the same direction.
  };

  struct Entry {
    Mbps free_mbps = kMaxMbps;
    std::size_t log_index = 0;  // Of its latest report.
  };

  void drop_if_expired();

  Context& context_;
  TimePoint expiry_;
  absl::flat_hash_map<std::pair<RouterId, LinkId>, Entry> entries_;
  std::vector<Report> log_;
  // In `log_`: the first report that the TED lacks, and that each own link has not carried.
  std::size_t unapplied_index_ = 0;
  absl::flat_hash_map<LinkId, std::size_t> unsent_indexes_;
};

}  // namespace pomona
