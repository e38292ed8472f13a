// The cost of the API without a router. Client and server share one thread, so each time is the sum of both.
#include <utility>  // Asio 1.74 uses std::exchange without including its header.

#include <benchmark/benchmark.h>
#include <fmt/core.h>

#include <boost/asio/io_context.hpp>

#include "client/api_client.h"
#include "core/model/invariant.h"
#include "daemon/http/event_buffer.h"
#include "daemon/http/server.h"
#include "tests/support/fake_backend.h"

namespace pomona {
namespace {

struct ApiPair {
  boost::asio::io_context io{1};
  FakeBackend backend;
  std::unique_ptr<HttpServer> server = HttpServer::listen(io, {.tokens = {"token"}}, backend, 1).value();
  std::unique_ptr<ApiClient> client =
      ApiClient::create(
          io, {.token = "token", .routers = {{"a", fmt::format("http://127.0.0.1:{}", server->get_port())}}})
          .value();
};

PutTunnel make_tunnel() {
  return {"t000001", {.tail_end = "s014-3", .bandwidth_mbps = 2500}};
}

// The buffer is full, so each append also drops an event.
void append_ledger_events(benchmark::State& state) {
  EventBuffer buffer(1, HttpSettings().max_event_bytes);
  const std::vector<Event> events(100, LedgerEvent{});
  while (state.KeepRunningBatch(std::ssize(events))) {
    buffer.append_events(events, {});
  }
}
BENCHMARK(append_ledger_events);

void put_tunnel(benchmark::State& state) {
  ApiPair api;
  while (state.KeepRunning()) {
    POMONA_CHECK(api.client->call_router("a", make_command_call(make_tunnel())).has_value(),
                 "the call failed");
    api.backend.commands.clear();
  }
}
BENCHMARK(put_tunnel)->Unit(benchmark::kMicrosecond);

void submit_batch_of_5000(benchmark::State& state) {
  ApiPair api;
  const std::vector<PutTunnel> tunnels(5000, make_tunnel());
  while (state.KeepRunning()) {
    std::size_t reply_count = 0;
    api.client->submit_batch("a", tunnels, [&](std::size_t index, const Reply& reply) {
      POMONA_CHECK(reply.has_value(), "tunnel {} failed", index);
      ++reply_count;
    });
    api.client->run_until([&] { return reply_count == tunnels.size(); });
    api.backend.commands.clear();
  }
}
BENCHMARK(submit_batch_of_5000)->Unit(benchmark::kMillisecond);

// The time until a request on an open connection has left, which separates the calls of one cut.
void send_emulation_call(benchmark::State& state) {
  ApiPair api;
  while (state.KeepRunning()) {
    bool is_answered = false;
    const auto start = std::chrono::steady_clock::now();
    api.client->send_call("a", make_emulation_call({{"link", EmulationState::kSignal}}),
                          [&](const auto& /*result*/) { is_answered = true; });
    state.SetIterationTime(std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count());
    api.client->run_until([&] { return is_answered; });
  }
}
BENCHMARK(send_emulation_call)->UseManualTime()->Unit(benchmark::kMicrosecond);

void get_database_of_4800_links(benchmark::State& state) {
  ApiPair api;
  api.backend.database.links.resize(
      4800, {.name = "s000-1_s007-4_0", .from = "s000-1", .to = "s007-4", .srlgs = {"conduit-1"}});
  while (state.KeepRunning()) {
    POMONA_CHECK(api.client->call_router("a", make_database_call()).has_value(), "the call failed");
  }
}
BENCHMARK(get_database_of_4800_links)->Unit(benchmark::kMillisecond);

// One page of state.range(0) events, from its publication to the subscriber's handler.
void follow_event_page(benchmark::State& state) {
  ApiPair api;
  std::size_t page_count = 0;
  api.client->follow_events("a", {}, {}, [&](const ApiResult<EventPage>& page) {
    POMONA_CHECK(page.has_value(), "the stream ended");
    ++page_count;
  });
  api.client->run_until([&] { return page_count == 1; });
  const std::vector<Event> events(state.range(0), LedgerEvent{});
  while (state.KeepRunning()) {
    api.server->publish_events(events, {});
    api.client->run_until([&, expected_count = page_count + 1] { return page_count == expected_count; });
  }
}
BENCHMARK(follow_event_page)->Arg(1)->Arg(50)->Unit(benchmark::kMicrosecond);

void poll_page_of_2000_events(benchmark::State& state) {
  ApiPair api;
  api.server->publish_events(std::vector<Event>(2000, LedgerEvent{}), {});
  while (state.KeepRunning()) {
    POMONA_CHECK(api.client->call_router("a", make_events_call({})).has_value(), "the call failed");
  }
}
BENCHMARK(poll_page_of_2000_events)->Unit(benchmark::kMicrosecond);

}  // namespace
}  // namespace pomona
