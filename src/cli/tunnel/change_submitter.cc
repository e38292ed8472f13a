#include "cli/tunnel/change_submitter.h"

#include <fmt/core.h>

#include <thread>

#include "cli/tunnel/change_requests.h"

namespace pomona {
namespace {

using Clock = std::chrono::steady_clock;

constexpr int kMaxAttemptCount = 3;
constexpr Duration kRetryDelay = std::chrono::seconds(1);
constexpr Duration kProgressInterval = std::chrono::seconds(1);

struct Request {
  std::string head_end;
  Command command;
  Reply reply = make_error(ErrorCode::kUnavailable, "not sent");
};

class ChangeSubmitter {
 public:
  ChangeSubmitter(ApiClient& client, const ChangePlan& plan, const NetworkState& network,
                  const ChangeOptions& options, bool is_dry_run, RouterErrors& unanswered)
      : client_(client),
        plan_(plan),
        options_(options),
        previews_(plan, network),
        is_dry_run_(is_dry_run),
        unanswered_(unanswered),
        total_count_(is_dry_run ? 0 : plan.deletions.size()) {
    for (const auto& wave : plan.waves) {
      total_count_ += wave.size();
    }
  }

  void submit_deletions(std::span<const TunnelName> tunnels) {
    std::vector<Request> requests;
    for (const TunnelName& tunnel : tunnels) {
      requests.push_back({tunnel.head_end, DeleteTunnel{.name = tunnel.name}});
    }
    complete_requests(requests);
    for (std::size_t index = 0; index < tunnels.size(); ++index) {
      if (const Reply& reply = requests[index].reply; !reply && reply.error().code != ErrorCode::kNotFound) {
        results_.deletion_errors.emplace(tunnels[index], reply.error());
      }
    }
  }

  void submit_wave(std::span<const Submission> wave) {
    std::vector<Request> requests;
    for (const Submission& submission : wave) {
      requests.push_back({plan_.rows[submission.row_index].request.head_end,
                          is_dry_run_ ? Command(previews_.make_request(submission))
                                      : make_write_request(plan_, submission, options_)});
    }
    complete_requests(requests);
    for (std::size_t index = 0; index < wave.size(); ++index) {
      if (is_saved_by_earlier_attempt(requests[index])) {
        requests[index].reply = Done{};
      }
      record_reply(wave[index].row_index, requests[index].reply);
    }
  }

  ChangeResults take_results() { return std::move(results_); }

 private:
  // The repeat of a conditional write fails if the attempt whose outcome was unknown has changed the
  // revision.
  bool is_saved_by_earlier_attempt(const Request& request) {
    if (request.reply || request.reply.error().code != ErrorCode::kRevisionMismatch) {
      return false;
    }
    const auto& command = std::get<PutTunnel>(request.command);
    const ApiResult<TunnelView> saved = client_.call_router(request.head_end, make_tunnel_call(command.name));
    return saved && saved->spec == command.spec;
  }

  void record_reply(std::size_t row_index, const Reply& reply) {
    results_.row_errors.erase(row_index);
    results_.down_reasons.erase(row_index);
    if (!reply && is_dry_run_ && options_.is_backup && reply.error().code == ErrorCode::kRefused) {
      results_.down_reasons.emplace(row_index, reply.error().message);
    } else if (!reply) {
      results_.row_errors.emplace(row_index, reply.error());
    } else if (const auto* result = std::get_if<TunnelResult>(&*reply)) {
      results_.victims.insert(result->victims.begin(), result->victims.end());
      if (!result->tunnel.is_up) {
        results_.down_reasons.emplace(row_index, result->tunnel.reason.value_or(Reason{}).message);
      }
    }
  }

  void complete_requests(std::vector<Request>& requests) {
    std::vector<Request*> pending;
    for (Request& request : requests) {
      if (const auto error = unanswered_.find(request.head_end); error != unanswered_.end()) {
        request.reply = tl::unexpected(error->second);
      } else {
        pending.push_back(&request);
      }
    }
    for (int attempt = 0; attempt < kMaxAttemptCount && !pending.empty(); ++attempt) {
      std::this_thread::sleep_for(attempt * kRetryDelay);
      send_requests(pending);
      std::erase_if(pending, [](const Request* request) {
        return request->reply || !is_outcome_unknown(request->reply.error().code);
      });
    }
    for (const Request* request : pending) {
      if (request->reply.error().code != ErrorCode::kTimeout) {
        unanswered_.emplace(request->head_end, request->reply.error());
      }
    }
    report_progress(requests.size());
  }

  // Returns once each request has its reply. The tunnels of a head-end share one batch.
  void send_requests(const std::vector<Request*>& requests) {
    std::size_t open_count = requests.size();
    const auto store_reply = [&open_count](Request* request, Reply reply) {
      request->reply = std::move(reply);
      --open_count;
    };
    std::map<std::string, std::pair<std::vector<PutTunnel>, std::vector<Request*>>> batches;
    for (Request* request : requests) {
      if (const auto* tunnel = std::get_if<PutTunnel>(&request->command)) {
        batches[request->head_end].first.push_back(*tunnel);
        batches[request->head_end].second.push_back(request);
      } else {
        client_.submit_command(request->head_end, request->command, std::bind_front(store_reply, request));
      }
    }
    for (const auto& [head_end, batch] : batches) {
      client_.submit_batch(head_end, batch.first,
                           [&store_reply, &sent = batch.second](std::size_t index, Reply reply) {
                             store_reply(sent[index], std::move(reply));
                           });
    }
    client_.run_until([&] { return open_count == 0; });
  }

  void report_progress(std::size_t answered_count) {
    answered_count_ += answered_count;
    if (Clock::now() - last_report_ >= kProgressInterval || answered_count_ == total_count_) {
      last_report_ = Clock::now();
      print_error_line(fmt::format("{} of {} requests answered", answered_count_, total_count_));
    }
  }

  ApiClient& client_;
  const ChangePlan& plan_;
  const ChangeOptions& options_;
  PreviewFactory previews_;
  bool is_dry_run_;
  RouterErrors& unanswered_;
  std::size_t total_count_;
  std::size_t answered_count_ = 0;
  Clock::time_point last_report_ = Clock::now();
  ChangeResults results_;
};

}  // namespace

ChangeResults submit_changes(ApiClient& client, const ChangePlan& plan, const NetworkState& network,
                             const ChangeOptions& options, bool is_dry_run, RouterErrors& unanswered) {
  ChangeSubmitter submitter(client, plan, network, options, is_dry_run, unanswered);
  const std::span<const TunnelName> deletions = plan.deletions;
  for (std::size_t first = 0; !is_dry_run && first < deletions.size(); first += kMaxWaveSize) {
    submitter.submit_deletions(deletions.subspan(first, std::min(kMaxWaveSize, deletions.size() - first)));
  }
  for (const auto& wave : plan.waves) {
    submitter.submit_wave(wave);
  }
  return submitter.take_results();
}

}  // namespace pomona
