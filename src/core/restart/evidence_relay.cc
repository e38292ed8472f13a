#include "core/restart/evidence_relay.h"

#include "core/adjacency/adjacency_table.h"

namespace pomona {
namespace {

constexpr std::size_t kAgesPerRestartDatagram = 256;
// A longer list could overflow the peer's socket, so it takes turns.
constexpr std::size_t kMaxAgesPerTurn = 32 * kAgesPerRestartDatagram;

}  // namespace

void EvidenceRelay::add_link(LinkId link) {
  const TimePoint now = modules_.context.now.monotonic;
  exchanges_.insert_or_assign(link, Exchange{Lease(now, {})});
  next_send_time_ = std::min(next_send_time_, is_retained(link) ? now : now + kSendInterval);
}

void EvidenceRelay::handle_link_closed(LinkId link) {
  next_send_time_ = exchanges_.contains(link) ? modules_.context.now.monotonic : next_send_time_;
}

bool EvidenceRelay::is_retained(LinkId link) const {
  const Adjacency* adjacency = modules_.link_state.get_adjacencies().find_adjacency(link);
  return adjacency != nullptr && adjacency->get_retained();
}

void EvidenceRelay::handle_datagram(LinkId link, std::string_view bytes) {
  const TimePoint now = modules_.context.now.monotonic;
  const auto entry = exchanges_.find(link);
  wire::Frame frame;
  if (entry == exchanges_.end() || !is_retained(link) ||
      !frame.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) ||
      !entry->second.lease.handle_message(frame.lease(), now, {})) {
    return;
  }
  Exchange& exchange = entry->second;
  // The first timestamp is echoed at once, and the first ages are passed on at once.
  bool is_first = !std::exchange(exchange.has_received_timestamp, true);
  if (frame.lease().echo_timestamp_us() != 0 && !frame.lsp_ages().empty()) {
    is_first |= !std::exchange(exchange.has_received_ages, true);
    modules_.signaling.get_evidence().handle_ages(
        link, {frame.lsp_ages().data(), static_cast<std::size_t>(frame.lsp_ages_size())},
        AgeOrigin{exchange.lease.get_echoed_time(frame.lease()), /*signaling_count=*/UINT64_MAX});
  }
  next_send_time_ = is_first ? now : next_send_time_;
}

void EvidenceRelay::run_due_work() {
  const TimePoint now = modules_.context.now.monotonic;
  if (now < next_send_time_) {
    return;
  }
  std::erase_if(exchanges_, [this](const auto& entry) {
    const Adjacency* adjacency = modules_.link_state.get_adjacencies().find_adjacency(entry.first);
    return adjacency == nullptr || !adjacency->is_peer_restarting();
  });
  for (auto& [link, exchange] : exchanges_) {
    if (is_retained(link)) {
      send_datagrams(link, exchange);
    }
  }
  next_send_time_ = exchanges_.empty() ? kNever : now + kSendInterval;
}

void EvidenceRelay::send_datagrams(LinkId link, Exchange& exchange) {
  const TimePoint now = modules_.context.now.monotonic;
  std::vector<std::uint32_t> ages;
  if (exchange.has_received_timestamp) {
    // An age counts back from the arrival of the timestamp that its datagram echoes.
    EvidenceTable& evidence = modules_.signaling.get_evidence();
    evidence.set_timing(link, {.received_at = exchange.lease.get_timing().received_at,
                               .round_trip = evidence.get_round_trip(link)});
    ages = evidence.list_ages(link, kMaxAgesPerTurn, now);
  }
  wire::Frame frame;
  exchange.lease.fill_message(*frame.mutable_lease(), now);
  for (std::size_t first = 0; first == 0 || first < ages.size(); first += kAgesPerRestartDatagram) {
    const std::span part =
        std::span(ages).subspan(first, std::min(kAgesPerRestartDatagram, ages.size() - first));
    frame.mutable_lsp_ages()->Assign(part.begin(), part.end());
    modules_.context.output.restart_datagrams.push_back({link, frame.SerializeAsString()});
  }
}

}  // namespace pomona
