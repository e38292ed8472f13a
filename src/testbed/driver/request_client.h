// Sends tunnel requests, enters each call and reply in the history, and times them.
#pragma once

#include "testbed/driver/replay_worker.h"
#include "testbed/interface/testbed.h"

namespace pomona {

// For a request with an unknown outcome.
inline constexpr std::size_t kMaxAttemptCount = 5;
inline constexpr Duration kRetryDelay = std::chrono::seconds(1);

struct RequestSample {
  verify::RouterIndex head_end = 0;
  UnixTime sent;
  Duration latency{};
  std::optional<Duration> path_delay;  // Of an acknowledged add or resize.
  std::optional<ErrorCode> error;
  std::optional<ReasonCode> reason;
  std::size_t retry_count = 0;  // `sent` and `latency` include the earlier attempts.
};

RequestReport summarize_requests(std::span<const RequestSample> samples);

class RequestClient {
 public:
  // Receives the sample of the request with this index in the call's arguments.
  using SampleHandler = std::function<void(std::size_t, const RequestSample&)>;

  // All arguments must outlive the client and its handlers.
  RequestClient(Testbed& testbed, const verify::NetworkGraph& graph, ReplayWorker& replay)
      : testbed_(testbed), graph_(graph), replay_(replay) {}

  void send_command(const std::string& head_end, Command command, SampleHandler handler);

  // Sends one batch to each head-end, keeping the order of its requests.
  void send_tunnels(std::span<const TunnelRequest* const> requests, const SampleHandler& handler);

  [[nodiscard]] std::size_t get_pending_count() const { return pending_count_; }
  [[nodiscard]] UnixTime get_last_reply_time() const { return last_reply_time_; }
  [[nodiscard]] Duration get_max_client_delay() const { return max_client_delay_; }

 private:
  void send_batch(const std::string& head_end, std::span<const TunnelRequest* const> requests,
                  std::vector<std::size_t> indices, const SampleHandler& handler);
  std::uint64_t record_call(UnixTime sent, verify::RouterIndex head_end, const Command& command);
  RequestSample record_reply(UnixTime sent, verify::RouterIndex head_end, std::uint64_t number,
                             const Reply& reply);

  Testbed& testbed_;
  const verify::NetworkGraph& graph_;
  ReplayWorker& replay_;
  std::uint64_t call_count_ = 0;
  std::size_t pending_count_ = 0;
  UnixTime last_reply_time_;
  Duration max_client_delay_{};
};

}  // namespace pomona
