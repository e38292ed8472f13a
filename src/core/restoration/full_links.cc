#include "core/restoration/full_links.h"

#include <algorithm>

namespace pomona {
namespace {

// From the first report on. Later, the teardowns of the repaired LSPs have freed bandwidth.
constexpr Duration kFullLinksLifetime = std::chrono::milliseconds(150);
constexpr std::size_t kFullLinkBytes = 20;

}  // namespace

void FullLinks::drop_if_expired() {
  if (!log_.empty() && expiry_ <= context_.now.monotonic) {
    entries_.clear();
    log_.clear();
    unapplied_index_ = 0;
    unsent_indexes_.clear();
  }
}

void FullLinks::record_link(RouterId owner, LinkId link, Mbps free_mbps) {
  drop_if_expired();
  if (log_.empty()) {
    expiry_ = context_.now.monotonic + kFullLinksLifetime;
  }
  const auto [match, is_new] = entries_.try_emplace({owner, link});
  Entry& entry = match->second;
  entry.free_mbps = std::min(entry.free_mbps, free_mbps);
  if (!is_new) {
    // Halving bounds the number of reports for one direction.
    if (2 * free_mbps >= log_[entry.log_index].free_mbps) {
      return;
    }
    log_[entry.log_index].is_outdated = true;
  }
  entry.log_index = log_.size();
  log_.push_back({owner, link, free_mbps});
}

Mbps FullLinks::get_max_free_mbps(RouterId owner, LinkId link) {
  drop_if_expired();
  const auto entry = entries_.find({owner, link});
  return entry == entries_.end() ? kMaxMbps : entry->second.free_mbps;
}

void FullLinks::update_ted(TeDatabase& ted) {
  drop_if_expired();
  const Graph& graph = ted.get_graph();
  const BandwidthView& view = ted.get_bandwidth();
  for (; unapplied_index_ < log_.size(); ++unapplied_index_) {
    const Report& report = log_[unapplied_index_];
    const EdgeIndex edge =
        report.is_outdated ? kNoEdge : graph.find_edge(graph.find_node(report.owner), report.link);
    if (edge != kNoEdge && report.free_mbps < view.get_free_mbps(edge)) {
      ted.record_report(report.owner, report.link, report.free_mbps);
    }
  }
}

void FullLinks::handle_feedback(const wire::RepairFeedback& feedback) {
  const int count = std::min({feedback.owners_size(), feedback.links_size(), feedback.free_mbps_size()});
  for (int index = 0; index < count; ++index) {
    record_link(RouterId{feedback.owners(index)}, LinkId{feedback.links(index)}, feedback.free_mbps(index));
  }
  context_.budget.charge(count / 4);
}

void FullLinks::fill_feedback(LinkId link, wire::RepairFeedback& feedback, std::size_t max_bytes) {
  drop_if_expired();
  if (log_.empty()) {
    return;
  }
  for (std::size_t& index = unsent_indexes_[link];
       index < log_.size() && (feedback.links_size() + 1) * kFullLinkBytes <= max_bytes; ++index) {
    if (const Report& report = log_[index]; !report.is_outdated) {
      feedback.add_owners(to_integer(report.owner));
      feedback.add_links(to_integer(report.link));
      feedback.add_free_mbps(static_cast<std::uint32_t>(report.free_mbps));
    }
  }
}

}  // namespace pomona
