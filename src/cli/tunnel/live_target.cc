#include "cli/tunnel/live_target.h"

#include <fmt/core.h>

#include <thread>

#include "cli/network/live_network.h"
#include "cli/tunnel/older_head_ends.h"

namespace pomona {
namespace {

constexpr Duration kProgressInterval = std::chrono::seconds(1);

}  // namespace

void LiveTarget::send_requests(std::span<RouterRequest* const> requests) {
  submit_requests(requests);
  submit_requests(downgrade_refused_restores(*this, requests));
}

void LiveTarget::submit_requests(std::span<RouterRequest* const> requests) {
  ApiClient& client = application_.get_client();
  std::size_t open_count = requests.size();
  const auto store_reply = [&open_count](RouterRequest* request, Reply reply) {
    request->reply = std::move(reply);
    --open_count;
  };
  std::map<std::string, std::pair<std::vector<PutTunnel>, std::vector<RouterRequest*>>> batches;
  for (RouterRequest* request : requests) {
    if (const auto* tunnel = std::get_if<PutTunnel>(&request->command)) {
      batches[request->head_end].first.push_back(*tunnel);
      batches[request->head_end].second.push_back(request);
    } else {
      client.submit_command(request->head_end, request->command, std::bind_front(store_reply, request));
    }
  }
  for (const auto& [head_end, batch] : batches) {
    client.submit_batch(head_end, batch.first,
                        [&store_reply, &sent = batch.second](std::size_t index, Reply reply) {
                          store_reply(sent[index], std::move(reply));
                        });
  }
  client.run_until([&] { return open_count == 0; });
}

ApiResult<TunnelView> LiveTarget::read_tunnel(const TunnelName& name) {
  return application_.get_client().call_router(name.head_end, make_tunnel_call(name.name));
}

std::vector<TunnelView> LiveTarget::read_tunnels(const std::vector<std::string>& head_ends,
                                                 RouterErrors& unanswered) {
  std::vector<TunnelView> tunnels;
  for (auto& [head_end, views] : query_routers(application_, head_ends, make_tunnels_call(), unanswered)) {
    std::ranges::move(views, std::back_inserter(tunnels));
  }
  return tunnels;
}

LinksByRouter LiveTarget::read_links(const std::vector<std::string>& routers, RouterErrors& unanswered) {
  return query_routers(application_, routers, make_links_call(false), unanswered);
}

ReportedNetwork LiveTarget::read_network() {
  RouterErrors unread_routers;
  ReportedNetwork network = read_live_network(application_, unread_routers);
  if (!unread_routers.empty()) {
    add_live_database(application_, network);
  }
  return network;
}

Duration LiveTarget::get_elapsed_time() const {
  return std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now() - start_time_);
}

void LiveTarget::sleep_for(Duration duration) {
  std::this_thread::sleep_for(duration);
}

void LiveTarget::report_progress(std::size_t answered_count, std::size_t total_count) {
  if (get_elapsed_time() - last_report_time_ >= kProgressInterval || answered_count == total_count) {
    last_report_time_ = get_elapsed_time();
    print_error_line(fmt::format("{} of {} requests answered", answered_count, total_count));
  }
}

}  // namespace pomona
