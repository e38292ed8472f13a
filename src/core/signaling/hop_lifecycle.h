// Keeps everything that is bound to a hop in step with its states: its reservation, its evidence, the setups
// that wait for its bandwidth, and its messages. Setups and repairs share these transitions.
#pragma once

#include <map>

#include "core/ledger/ledger.h"
#include "core/signaling/contention_table.h"
#include "core/signaling/link_outbox.h"

namespace pomona {

class HopLifecycle {
 public:
  HopLifecycle(Ledger& ledger, HopTable& hops, EvidenceTable& evidence, ContentionTable& contention)
      : ledger_(ledger), hops_(hops), evidence_(evidence), contention_(contention) {}

  void add_adjacency(LinkId link);
  // Requires that no hop is bound to `link` any more.
  void remove_adjacency(LinkId link);
  [[nodiscard]] bool has_adjacency(LinkId link) const { return outboxes_.contains(link); }
  // Requires an adjacency on `link`.
  [[nodiscard]] LinkOutbox& get_outbox(LinkId link) { return outboxes_.at(link); }
  [[nodiscard]] const LinkOutbox& get_outbox(LinkId link) const { return outboxes_.at(link); }
  [[nodiscard]] bool has_messages_for(LinkId link) const;

  // Sends `message` on `in_link`, or to the own head-end if that is kNoLink.
  template <typename Message>
  void send_upstream(LinkId in_link, Message message) {
    in_link == kNoLink ? send_to_head_end(std::move(message)) : get_outbox(in_link).add(std::move(message));
  }
  // Drops `message` if `hop` is Detached.
  template <typename Message>
  void send_upstream(const Hop& hop, Message message) {
    if (!hop.has_state<upstream::Detached>()) {
      send_upstream(hop.get_in_link(), std::move(message));
    }
  }
  // Addresses `message` to the next hop's label. Drops it if `hop` has no outgoing link.
  template <typename Message>
  void send_downstream(const Hop& hop, Message message) {
    if (hop.get_out_link() != kNoLink) {
      message.label = hop.get_out_label();
      get_outbox(hop.get_out_link()).add(std::move(message));
    }
  }
  void send_limit_update(const Hop& hop);
  void send_to_head_end(UpstreamMessage message) { head_end_messages_.push_back(std::move(message)); }
  [[nodiscard]] std::vector<UpstreamMessage> take_head_end_messages() {
    return std::exchange(head_end_messages_, {});
  }
  [[nodiscard]] bool has_head_end_messages() const { return !head_end_messages_.empty(); }

  // Admits the LSP of `path` on `link`.
  [[nodiscard]] tl::expected<Admission, ReasonCode> reserve_link(LinkId link, const PathMessage& path,
                                                                 ReserveMode mode);
  // Returns those of `victims`, which `path` has on other links, that lose their LSP on `link` anyway. The
  // victim there may be the other path of a protected tunnel.
  [[nodiscard]] std::vector<TunnelId> list_lost_victims(LinkId link, const PathMessage& path,
                                                        std::span<const TunnelId> victims) const;
  // Makes room on `link` for a tunnel that is down, if the setups that it may displace hold enough.
  void displace_setups(LinkId link, const PathMessage& path);
  [[nodiscard]] const ContentionTable& get_contention() const { return contention_; }
  [[nodiscard]] std::uint64_t get_displaced_count() const { return displaced_count_; }
  // Returns the links that have refused a reservation since the last call.
  [[nodiscard]] std::vector<LinkId> take_refusing_links() { return std::exchange(refusing_links_, {}); }
  void append_sample(BandwidthSamples& samples, LinkId link) const;
  // Own links without room for `bandwidth_mbps`. A head-end need not ask for them before it preempts.
  [[nodiscard]] std::vector<LinkSample> list_full_links(Mbps bandwidth_mbps) const;

  // Aborts unless the ledger of state.link has a reservation for the LSP of `hop`.
  void bind_downstream(Hop& hop, downstream::Bound state);
  // Releases what `hop` holds on its outgoing link, if it has one. The caller changes its state.
  void release_out_link(const Hop& hop);
  // Makes a Bound hop Broken. Nothing waits for the bandwidth of a failed link, so its release is queued.
  void break_hop(Hop& hop, TimePoint now);
  [[nodiscard]] bool has_lost_reservations() const { return !lost_reservations_.empty(); }
  void release_lost_reservation();

  // These end `hop`: with no message, with a PathTear, with `error`, or with a PathErr for its outgoing link.
  void release_hop(Hop& hop);
  void tear_down_hop(Hop& hop);
  void forward_error(Hop& hop, PathErrMessage error);
  void fail_hop(Hop& hop, PlannedRoute planned_route = {});

 private:
  void erase_hop(Hop& hop);

  Ledger& ledger_;
  HopTable& hops_;
  EvidenceTable& evidence_;
  ContentionTable& contention_;
  absl::flat_hash_map<LinkId, LinkOutbox> outboxes_;  // One for each adjacency that is up.
  std::vector<UpstreamMessage> head_end_messages_;
  std::vector<LinkId> refusing_links_;
  std::uint64_t displaced_count_ = 0;
  std::map<LinkId, std::vector<LspId>>
      lost_reservations_;  // On links without an adjacency. No list is empty.
};

// Only the first `upstream_victim_count` of path.victims count.
ReserveRequest make_reserve_request(const PathMessage& path, std::size_t upstream_victim_count);

}  // namespace pomona
