#include "testbed/driver/request_client.h"

namespace pomona {

RequestReport summarize_requests(std::span<const RequestSample> samples) {
  RequestReport report{.sent = samples.size()};
  std::vector<Duration> latencies;
  std::vector<Duration> refusal_latencies;
  for (const RequestSample& sample : samples) {
    report.retries += sample.retry_count;
    if (!sample.error) {
      latencies.push_back(sample.latency);
      continue;
    }
    if (sample.error == ErrorCode::kRefused) {
      refusal_latencies.push_back(sample.latency);
    }
    ++report
          .errors[std::string(sample.reason ? get_enum_name(*sample.reason) : get_enum_name(*sample.error))];
  }
  report.acknowledged = latencies.size();
  report.refused = refusal_latencies.size();
  report.failed = report.sent - report.acknowledged - report.refused;
  report.latency = compute_percentiles(std::move(latencies));
  report.refusal_latency = compute_percentiles(std::move(refusal_latencies));
  return report;
}

void RequestClient::send_command(const std::string& head_end, Command command, SampleHandler handler) {
  const UnixTime sent = testbed_.get_time();
  const verify::RouterIndex router = graph_.find_router(head_end).value();
  const std::uint64_t number = record_call(sent, router, command);
  testbed_.submit_command(head_end, std::move(command),
                          [this, sent, router, number, handler = std::move(handler)](const Reply& reply) {
                            handler(0, record_reply(sent, router, number, reply));
                          });
}

void RequestClient::send_tunnels(std::span<const TunnelRequest* const> requests,
                                 const SampleHandler& handler) {
  std::map<std::string, std::vector<std::size_t>> batches;
  std::set<std::pair<std::string_view, std::string_view>> batched_names;
  std::vector<std::size_t> single_indices;
  for (std::size_t index = 0; index < requests.size(); ++index) {
    // The names of a batch must be distinct.
    const bool is_batched =
        requests.size() > 1 && batched_names.emplace(requests[index]->head_end, requests[index]->name).second;
    (is_batched ? batches[requests[index]->head_end] : single_indices).push_back(index);
  }
  for (auto& [head_end, indices] : batches) {
    send_batch(head_end, requests, std::move(indices), handler);
  }
  for (const std::size_t index : single_indices) {
    send_command(
        requests[index]->head_end, PutTunnel{.name = requests[index]->name, .spec = requests[index]->spec},
        [handler, index](std::size_t /*single*/, const RequestSample& sample) { handler(index, sample); });
  }
}

void RequestClient::send_batch(const std::string& head_end, std::span<const TunnelRequest* const> requests,
                               std::vector<std::size_t> indices, const SampleHandler& handler) {
  const UnixTime sent = testbed_.get_time();
  const verify::RouterIndex router = graph_.find_router(head_end).value();
  const std::uint64_t first_number = call_count_;
  std::vector<PutTunnel> batch;
  for (const std::size_t index : indices) {
    batch.push_back({.name = requests[index]->name, .spec = requests[index]->spec});
    record_call(sent, router, batch.back());
  }
  testbed_.submit_batch(head_end, std::move(batch),
                        [this, sent, router, first_number, handler, indices = std::move(indices)](
                            std::size_t position, const Reply& reply) {
                          handler(indices[position],
                                  record_reply(sent, router, first_number + position, reply));
                        });
}

std::uint64_t RequestClient::record_call(UnixTime sent, verify::RouterIndex head_end,
                                         const Command& command) {
  ++pending_count_;
  replay_.add_item(sent, verify::make_client_call(call_count_, head_end, command).value());
  return call_count_++;
}

RequestSample RequestClient::record_reply(UnixTime sent, verify::RouterIndex head_end, std::uint64_t number,
                                          const Reply& reply) {
  --pending_count_;
  last_reply_time_ = testbed_.get_time();
  verify::ClientReply entry = verify::make_client_reply(number, reply);
  entry.client_delay = testbed_.get_client_delay();
  max_client_delay_ = std::max(max_client_delay_, entry.client_delay);
  replay_.add_item(last_reply_time_, std::move(entry));
  RequestSample sample{.head_end = head_end, .sent = sent, .latency = last_reply_time_ - sent};
  if (!reply) {
    sample.error = reply.error().code;
    if (sample.error == ErrorCode::kRefused && reply.error().reason) {
      sample.reason = reply.error().reason->code;
    }
  } else if (const auto* result = std::get_if<TunnelResult>(&*reply)) {
    sample.path_delay = result->tunnel.path_delay;
  }
  return sample;
}

}  // namespace pomona
