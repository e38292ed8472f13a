#include "dashboard/failure_timeline.h"

#include <utility>  // Asio 1.74 uses std::exchange without including its header.

#include <boost/asio/steady_timer.hpp>
#include <nlohmann/json.hpp>
#include <set>

#include "reports/failures.h"

namespace pomona {
namespace {

constexpr Duration kTimelineLength = std::chrono::days(1);
constexpr Duration kMinTimelineAge = std::chrono::seconds(2);
// About ten times what a round costs. Its duration would also count the wait for a silent router.
constexpr Duration kTimelineAgePerRouter = std::chrono::milliseconds(10);
constexpr Duration kTimelineAgePerOutage = std::chrono::microseconds(50);
constexpr std::size_t kTimelineFanOut = 32;
// An older call no longer counts toward the fan-out, so silent routers hold up no others.
constexpr Duration kTimelineCallInterval = std::chrono::milliseconds(200);
constexpr Duration kTimelineRoundTimeout = std::chrono::seconds(8);  // The page waits for at least 12 s.
constexpr std::size_t kMaxTimelineOutageCount = 1'000'000;           // Of all head-ends, in equal shares.
constexpr std::size_t kMaxTimelineFailureCount = 1000;

}  // namespace

struct FailureTimeline::Round {
  Round(boost::asio::io_context& io, std::shared_ptr<State> shared_state)
      : state(std::move(shared_state)), deadline_timer(io, kTimelineRoundTimeout) {}

  void publish_document() {
    is_published = true;
    const Duration max_age = (kTimelineAgePerRouter * static_cast<Duration::rep>(next_router_index)) +
                             (kTimelineAgePerOutage * std::ssize(outages));
    // The client may keep a handler, and so this round, after its call.
    Json::array_t failures = summarize_failures(std::exchange(outages, {}));
    const std::size_t omitted_count = failures.size() - std::min(failures.size(), kMaxTimelineFailureCount);
    failures.erase(failures.begin(), failures.begin() + static_cast<std::ptrdiff_t>(omitted_count));
    state->document = format_json({{"from_unix_us", (time - kTimelineLength).time_since_epoch().count()},
                                   {"to_unix_us", time.time_since_epoch().count()},
                                   {"failures", std::move(failures)},
                                   {"omitted_count", omitted_count},
                                   {"unanswered", unanswered},
                                   {"truncated", truncated},
                                   {"unrecorded", unrecorded}});
    state->expiry = std::chrono::steady_clock::now() + std::max(kMinTimelineAge, max_age);
    for (const DocumentHandler& handle_document : std::exchange(state->handlers, {})) {
      handle_document(state->document);
    }
  }

  std::shared_ptr<State> state;
  UnixTime time = std::chrono::floor<Duration>(std::chrono::system_clock::now());
  std::size_t next_router_index = 0;
  std::size_t open_call_count = 0;
  bool is_published = false;
  boost::asio::steady_timer deadline_timer;  // It is canceled once all calls have ended.
  std::vector<OutageView> outages;
  std::set<std::string> unanswered;
  std::set<std::string> truncated;
  std::set<std::string> unrecorded;
};

void FailureTimeline::request_document(ApiClient& client, DocumentHandler handle_document) {
  if (std::chrono::steady_clock::now() < state_->expiry) {
    handle_document(state_->document);
    return;
  }
  state_->handlers.push_back(std::move(handle_document));
  if (state_->handlers.size() == 1) {
    const auto round = std::make_shared<Round>(io_, state_);
    round->deadline_timer.async_wait([round](const auto& /*error*/) { round->publish_document(); });
    round->unanswered.insert(client.get_router_names().begin(), client.get_router_names().end());
    for (std::size_t count = 0; count < kTimelineFanOut; ++count) {
      ask_next_router(client, round);
    }
  }
}

void FailureTimeline::ask_next_router(ApiClient& client, const std::shared_ptr<Round>& round) {
  const std::vector<std::string>& routers = client.get_router_names();
  if (round->is_published || round->next_router_index == routers.size()) {
    if (round->open_call_count == 0) {
      round->deadline_timer.cancel();
    }
    return;
  }
  const std::string& router = routers[round->next_router_index++];
  const RecordQuery query{
      .from = round->time - kTimelineLength,
      .limit = std::clamp<std::size_t>(kMaxTimelineOutageCount / routers.size(), 1, kMaxOutagesPerPage)};
  // The call's handler owns the timer, which therefore never outlasts the client.
  const auto timer = std::make_shared<boost::asio::steady_timer>(round->deadline_timer.get_executor(),
                                                                 kTimelineCallInterval);
  timer->async_wait([&client, round, weak_timer = std::weak_ptr(timer)](const auto& error) {
    if (!error && !weak_timer.expired()) {
      ask_next_router(client, round);
    }
  });
  ++round->open_call_count;
  client.send_call(router, make_outages_call(query),
                   [&client, &router, round, timer](ApiResult<OutagePage> page) {
                     --round->open_call_count;
                     if (page && !round->is_published) {
                       round->unanswered.erase(router);
                       std::ranges::move(page->outages, std::back_inserter(round->outages));
                       if (!page->next_cursor.empty()) {
                         round->truncated.insert(router);
                       }
                       if (!page->unknown_periods.empty()) {
                         round->unrecorded.insert(router);
                       }
                     }
                     if (timer->cancel() > 0 || round->open_call_count == 0) {
                       ask_next_router(client, round);
                     }
                   });
}

}  // namespace pomona
