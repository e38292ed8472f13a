// All that a router's event loop and its liveness thread share. Neither ever waits for the other, and each
// frees only what it has allocated. See docs/protocol/liveness.md.
#pragma once

#include <memory>
#include <variant>
#include <vector>

#include "core/liveness/received_evidence.h"
#include "core/liveness/spsc_queue.h"
#include "core/model/output.h"

namespace pomona {

// What the send window has measured. The thread's datagrams bypass that window.
enum class LinkRate : std::uint8_t {
  kBlocked,  // Those of the loop get no answer. The thread sends nothing, unless its own do.
  kSlow,     // The thread sends no ages, and renews the lease only while a loop is late.
  kUnknown,  // A loop that waits for a core cannot measure it. The thread sends short lists.
  kFast,
};

// The exchange of two liveness threads during one connection of a link.
struct LivenessSession {
  const LivenessSessionId id{};
  const TimePoint start_time;

  // The loop writes these.
  std::atomic<Duration> keepalive_interval;
  std::atomic<Duration> hold_time;
  std::atomic<Duration> announced_hold_time;  // If it exceeds `hold_time`.
  std::atomic<LinkRate> link_rate = LinkRate::kSlow;

  // The thread writes these.
  std::atomic<Duration> max_grace;  // These are those of ThreadLease.
  std::atomic<Duration> round_trip;
  std::atomic<TimePoint> expiry;
  std::atomic<TimePoint> silence_expiry = kNever;
  std::atomic<TimePoint> echo_time;
  std::atomic<std::uint64_t> peer_timestamp_us;  // It is written after `arrival_time`, and read before it.
  std::atomic<TimePoint> arrival_time;
  std::atomic<bool> holds_lease = false;
  std::atomic<bool> relays_ages = false;  // They arrive, so the loop need not send any.
  std::atomic<bool> is_released = false;  // The thread has seen the session's end.
  ReceivedEvidence evidence;
};

// The downstream neighbor's name for an LSP.
struct EvidenceSource {
  LivenessSessionId session{};
  Label label = 0;
  LabelTag tag = 0;
};

// An established hop, as far as the thread needs it.
struct Listing {
  Label label = 0;
  LabelTag tag = 0;
  bool is_head_end = false;
  LivenessSessionId in_session{};  // Without one, the thread only reads the evidence in time for the loop.
  EvidenceSource source;
  TimePoint confirmed_at;
  TimePoint listed_evidence;  // The time that the upstream neighbor was last given.
  AgeLimit limit;

  // When the evidence that was last passed on reaches its limit.
  [[nodiscard]] TimePoint get_due_time() const { return listed_evidence + limit.age; }
};

namespace liveness_command {

struct OpenSession {
  LivenessSession* session = nullptr;
};
struct CloseSession {
  LivenessSessionId id{};
};
struct RemoveListing {
  Label label = 0;
};

// A Listing replaces that of its label.
using Variant = std::variant<OpenSession, CloseSession, Listing, RemoveListing>;

}  // namespace liveness_command

class LivenessChannel {
 public:
  // For the loop. The result is valid until close_session.
  LivenessSession& open_session(TimePoint now, Duration keepalive_interval, Duration hold_time);
  void close_session(LivenessSessionId id);
  // The thread applies it in its next pass. See request_pass.
  void set_listing(const Listing& listing) { commands_.push_value(listing); }
  void remove_listing(Label label) { commands_.push_value(liveness_command::RemoveListing{label}); }
  // Returns TimePoint::min() if there is none, or the session is closed.
  [[nodiscard]] TimePoint find_evidence(const EvidenceSource& source) const;
  void prefetch_evidence(const EvidenceSource& source) const;
  // Makes the thread run by `time`.
  void request_pass(TimePoint time) { requested_time_ = std::min(requested_time_, time); }
  // Follows each slice: the next one must run by `time`, when the evidence of a tunnel may expire.
  void set_report_deadline(TimePoint time) { report_deadline_.store(time, std::memory_order_relaxed); }
  // Returns whether the calls since the last one need the host to wake the thread.
  [[nodiscard]] bool take_wakeup();
  // Whether the thread has changed a session's flags, or has found evidence that is late or has returned.
  [[nodiscard]] bool has_notification() const { return has_notification_; }
  bool take_notification() { return has_notification() && has_notification_.exchange(false); }
  // The start of the thread's last complete pass.
  [[nodiscard]] TimePoint get_pass_time() const { return pass_time_; }

  // For the thread.
  const liveness_command::Variant* pop_command() { return commands_.pop_value(); }
  [[nodiscard]] TimePoint get_report_deadline() const {
    return report_deadline_.load(std::memory_order_relaxed);
  }
  // Precedes the last pop_command before a sleep, so that no wake-up is lost.
  void set_wakeup_time(TimePoint time) { wakeup_time_ = time; }
  // Follows the pass's changes of the sessions.
  void set_pass_time(TimePoint time) { pass_time_ = time; }
  // Returns whether the host must wake the loop.
  [[nodiscard]] bool post_notification() { return !has_notification_.exchange(true); }

 private:
  // Returns nullptr if there is none, or the session is closed.
  [[nodiscard]] const ReceivedEvidence::Word* find_word(const EvidenceSource& source) const;

  SpscQueue<liveness_command::Variant> commands_;
  std::atomic<TimePoint> wakeup_time_ = kNever;
  std::atomic<TimePoint> report_deadline_ = kNever;
  std::atomic<TimePoint> pass_time_;
  std::atomic<bool> has_notification_ = false;

  // Only the loop uses these.
  std::vector<LivenessSessionId> open_ids_;  // In ascending order, like `open_sessions_`.
  std::vector<std::unique_ptr<LivenessSession>> open_sessions_;
  std::vector<std::unique_ptr<LivenessSession>> closed_sessions_;
  std::uint32_t last_session_number_ = 0;
  TimePoint requested_time_ = kNever;
};

}  // namespace pomona
