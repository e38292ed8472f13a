// Carries source-routed datagrams across the network: inventories, plans, lists of abandoned LSPs and ledger
// queries. Each is a hint or is repeated, so a datagram that meets a failed or backlogged link is dropped.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <span>

#include "core/model/context.h"
#include "core/wire/frame.pb.h"

namespace pomona {

// Senders leave out the smallest tunnels rather than pass this size.
inline constexpr std::size_t kMaxDatagramPayloadBytes = std::size_t{512} << 10U;

// Whether a failure or a request waits for `payload`, so that it overtakes the plans in each queue.
bool is_urgent(const wire::DatagramPayload& payload);

class DatagramForwarder {
 public:
  // Receives a payload whose destination is this router, and its encoded form.
  using Handler = std::function<void(const wire::DatagramPayload&, std::string&& bytes)>;

  explicit DatagramForwarder(Context& context) : context_(context) {}

  // Requires that `type` has no handler yet. A payload without a handler is dropped.
  void add_handler(wire::DatagramPayload::ContentCase type, Handler handler);

  // With an empty `route`, the destination is this router, and its handler runs at once.
  void send_payload(std::span<const LinkId> route, const wire::DatagramPayload& payload);
  void forward_datagram(wire::Datagram datagram);

  void handle_adjacency_up(LinkId link) { next_send_times_.try_emplace(link); }
  void handle_adjacency_down(LinkId link);

  // When `link` next wants to send, or kNever.
  [[nodiscard]] TimePoint get_send_time(LinkId link) const;
  // See counts_as_signaling.
  [[nodiscard]] bool is_next_datagram_signaling(LinkId link) const;
  // Adds either only datagrams that count as signaling, or none.
  void fill_frame(LinkId link, wire::Frame& frame, std::size_t max_bytes);
  [[nodiscard]] std::uint64_t get_sent_byte_count() const { return sent_byte_count_; }

 private:
  struct Outbox {
    // Urgent datagrams enter at the front, so a backlog delays only those that their senders repeat anyway.
    std::deque<wire::Datagram> signaling_datagrams;  // They leave first.
    std::deque<wire::Datagram> other_datagrams;
    std::size_t byte_count = 0;
    bool is_urgent = false;
  };

  void deliver_payload(std::string bytes);

  Context& context_;
  std::map<wire::DatagramPayload::ContentCase, Handler> handlers_;
  std::map<LinkId, TimePoint> next_send_times_;  // One for each adjacency that is up.
  std::map<LinkId, Outbox> outboxes_;            // None is empty.
  std::uint64_t sent_byte_count_ = 0;
};

}  // namespace pomona
