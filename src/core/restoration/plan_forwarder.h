// Carries the messages of SRLG planning, and ledger queries, across the network, as source-routed datagrams.
// Plans are only hints, and queries are repeated, so a message that meets a failed or backlogged link is
// dropped.
#pragma once

#include <functional>
#include <map>

#include "core/feedback/te_database.h"
#include "core/wire/frame.pb.h"

namespace pomona {

// Senders leave out the smallest tunnels rather than pass this size.
inline constexpr std::size_t kMaxPlanPayloadBytes = std::size_t{512} << 10U;

class PlanForwarder {
 public:
  // Receives each encoded PlanPayload whose destination is this router.
  using PayloadHandler = std::function<void(std::string)>;

  PlanForwarder(Context& context, TeDatabase& network, PayloadHandler payload_handler)
      : context_(context), network_(network), payload_handler_(std::move(payload_handler)) {}

  // Returns false if the database has no path to `destination`, which may be this router.
  bool send_payload(RouterId destination, const wire::PlanPayload& payload);
  void forward_message(wire::PlanMessage message);

  void handle_adjacency_up(LinkId link) { next_send_times_.try_emplace(link); }
  void handle_adjacency_down(LinkId link);

  // When `link` next wants to send, or kNever.
  [[nodiscard]] TimePoint get_send_time(LinkId link) const;
  // See counts_as_signaling.
  [[nodiscard]] bool is_next_message_signaling(LinkId link) const;
  // Adds either only messages that count as signaling, or none.
  void fill_frame(LinkId link, wire::Frame& frame, std::size_t max_bytes);
  [[nodiscard]] std::uint64_t get_sent_byte_count() const { return sent_byte_count_; }

 private:
  struct Outbox {
    std::vector<wire::PlanMessage> messages;
    std::size_t byte_count = 0;
    bool is_urgent = false;
  };

  Context& context_;
  TeDatabase& network_;
  PayloadHandler payload_handler_;
  std::map<LinkId, TimePoint> next_send_times_;  // One for each adjacency that is up.
  std::map<LinkId, Outbox> outboxes_;            // None is empty.
  std::uint64_t sent_byte_count_ = 0;
};

}  // namespace pomona
