#include "daemon/http/endpoints.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "daemon/http/tunnel_list_source.h"
#include "formats/api/calls.h"
#include "tests/support/fake_backend.h"

namespace pomona {
namespace {

using testing::HasSubstr;

constexpr const char* kSpec = R"({"tail_end": "b", "bandwidth_mbps": 1})";

class Endpoints : public testing::Test {
 protected:
  // The response is empty until background_jobs have run.
  const HttpResponse& send_request(HttpRequest next_request) {
    request = std::move(next_request);
    request.access = Access::kAdmin;
    response = {.status = 0};
    dispatch_request(services, request, [this](HttpResponse value) { response = std::move(value); });
    return response;
  }

  void set_tunnel_count(std::size_t count) {
    backend.tunnels.emplace();
    for (std::size_t index = 0; index < count; ++index) {
      backend.tunnels->push_back({.name = fmt::format("t{:05}", index)});
    }
  }

  // Returns the progress with which the body has ended.
  BodySource::Progress read_slices(std::string& body) const {
    auto progress = BodySource::Progress::kMore;
    while (progress == BodySource::Progress::kMore) {
      std::string slice;
      progress = response.source->produce_slice(slice);
      body += slice;
    }
    return progress;
  }

  FakeBackend backend;
  std::vector<BackgroundJob> background_jobs;
  ApiServices services{
      .backend = backend,
      .events = EventBuffer(/*boot_id=*/1, /*max_bytes=*/4096),
      .run_in_background = [this](BackgroundJob job) { background_jobs.push_back(std::move(job)); }};
  HttpRequest request;
  HttpResponse response;
};

TEST_F(Endpoints, ALargeBodyIsParsedOffTheEventLoop) {
  EXPECT_EQ(send_request({"PUT", "/v1/tunnels/t", {}, kSpec + std::string(20'000, ' ')}).status, 0);
  const std::function<void()> next_step = background_jobs.at(0)();
  EXPECT_TRUE(backend.commands.empty());
  next_step();
  EXPECT_EQ(response.status, 201);
}

TEST_F(Endpoints, TheSizeOfAParsedBodyIsBounded) {
  std::string values = "[0";
  for (int count = 0; count < 5000; ++count) {
    values += ",0";
  }
  EXPECT_THAT(send_request({"PUT", "/v1/loads", {}, values + "]"}).body, HasSubstr("more than 4096 values"));
  EXPECT_THAT(send_request({"PUT", "/v1/loads", {}, '"' + std::string(5000, 'x') + '"'}).body,
              HasSubstr("longer than 4096 bytes"));
}

TEST_F(Endpoints, AWriteThatIsAbandonedWhileItIsParsedDoesNotStart) {
  bool is_abandoned = false;
  const std::string padding(20'000, ' ');
  const auto get_abandoned = [&] { return is_abandoned; };
  send_request(
      {.method = "PUT", .target = "/v1/tunnels/t", .body = kSpec + padding, .is_abandoned = get_abandoned});
  is_abandoned = true;
  background_jobs.back()()();
  EXPECT_EQ(response.status, 400);

  is_abandoned = false;
  send_request({.method = "POST",
                .target = "/v1/tunnel-batches",
                .body = R"({"tunnels": [{"name": "t", "tail_end": "b", "bandwidth_mbps": 1}]})" + padding,
                .is_abandoned = get_abandoned});
  is_abandoned = true;
  background_jobs.back()()();
  std::string body;
  read_slices(body);
  EXPECT_THAT(body, HasSubstr("closed its connection"));
  EXPECT_TRUE(backend.commands.empty());
}

TEST_F(Endpoints, ABodyThatTheCallWouldIgnoreIsRefused) {
  for (const auto& [method, target] :
       {std::pair("DELETE", "/v1/tunnels/t"), {"PUT", "/v1/drains/link/ab"}, {"POST", "/v1/reoptimize"}}) {
    for (const char* body : {R"({"revision": 5})", R"({"dry_run": true})", R"({"revision": )", "5"}) {
      EXPECT_EQ(send_request({method, target, {}, body}).status, 400) << target << body;
    }
  }
  EXPECT_TRUE(backend.commands.empty());
  for (const char* body : {"", "\n", "{}", "null"}) {
    EXPECT_EQ(send_request({"DELETE", "/v1/tunnels/t", {}, body}).status, 204) << body;
  }
}

TEST_F(Endpoints, NoExpectedRevisionOfABatchMatchesEveryRevision) {
  send_request({"POST", "/v1/tunnel-batches", {}, R"({"tunnels": [{"name": "t", "tail_end": "b",
      "bandwidth_mbps": 1, "expected_revision": 18446744073709551615}]})"});
  std::string body;
  read_slices(body);
  EXPECT_THAT(body, HasSubstr("expected_revision"));
  EXPECT_TRUE(backend.commands.empty());
}

TEST_F(Endpoints, LoadSheddingSparesObservationAndRemedies) {
  services.is_shedding_load = true;
  for (const auto& [method, target] : {std::pair("PUT", "/v1/tunnels/t"),
                                       {"DELETE", "/v1/tunnels/t"},
                                       {"POST", "/v1/tunnel-batches"},
                                       {"POST", "/v1/tunnels/t/preview"},
                                       {"GET", "/v1/tunnels"},
                                       {"GET", "/v1/database"}}) {
    EXPECT_EQ(send_request({method, target, {}, kSpec}).status, 503) << target;
    EXPECT_EQ(response.headers.at(0).first, "Retry-After");
  }
  EXPECT_TRUE(backend.commands.empty());
  for (const auto& [method, target] : {std::pair("GET", "/v1/events?follow=true"),
                                       {"GET", "/metrics"},
                                       {"GET", "/v1/forwarding"},
                                       {"PUT", "/v1/drains/router/a"},
                                       {"GET", "/v1/status"}}) {
    EXPECT_LT(send_request({method, target}).status, 300) << target;
  }
  EXPECT_THAT(response.body, HasSubstr(R"("api_shed_requests":6)"));
}

TEST_F(Endpoints, NoSnapshotIsTakenWhileMemoryIsExhausted) {
  EXPECT_EQ(send_request({.method = "GET", .target = "/v1/database", .is_memory_exhausted = true}).status,
            503);
  EXPECT_EQ(send_request({.method = "DELETE", .target = "/v1/tunnels/t", .is_memory_exhausted = true}).status,
            204);
}

TEST_F(Endpoints, ThePrefixesOfTheForwardingTableCountAsMemory) {
  backend.forwarding_table.entries.resize(10,
                                          {.prefixes = std::vector<std::string>(64, "198.51.100.128/25")});
  EXPECT_GT(send_request({"GET", "/v1/forwarding"}).snapshot_bytes, (sizeof(std::string) + 16) * 64 * 10);
}

TEST_F(Endpoints, OnlyAnAdminsReadOfTheTableStartsTheLabelQuarantine) {
  request = {.method = "GET", .target = "/v1/forwarding"};
  request.access = Access::kReadOnly;
  dispatch_request(services, request, [](const HttpResponse& /*response*/) {});
  EXPECT_FALSE(backend.has_label_quarantine);
  send_request({"GET", "/v1/forwarding"});
  EXPECT_TRUE(backend.has_label_quarantine);
}

TEST_F(Endpoints, TheTunnelListJoinsItsPages) {
  for (const std::size_t count : {std::size_t{0}, kTunnelsPerPage, 3 * kTunnelsPerPage + 1}) {
    set_tunnel_count(count);
    send_request({"GET", "/v1/tunnels"});
    std::string body;
    EXPECT_EQ(read_slices(body), BodySource::Progress::kFinished);
    EXPECT_TRUE(std::ranges::equal(make_tunnels_call().decode_response({200, body}).value(), *backend.tunnels,
                                   {}, &TunnelView::name, &TunnelView::name))
        << count;
  }
}

TEST_F(Endpoints, TheTunnelListFailsIfTheRouterIsNoLongerReady) {
  set_tunnel_count(2 * kTunnelsPerPage);
  send_request({"GET", "/v1/tunnels"});
  backend.tunnels.reset();
  std::string body;
  EXPECT_EQ(read_slices(body), BodySource::Progress::kFailed);
}

TEST_F(Endpoints, TheReservationsOfOneLinkAreSentInSlices) {
  backend.links = {{.name = "ab"}, {.name = "ac"}, {.name = "ad"}};
  backend.links[1].reservations.resize(5000, {.tunnel = {"a", "t"}});
  send_request({"GET", "/v1/links"});
  std::string body;
  response.source->produce_slice(body);
  EXPECT_LT(body.size(), 2 * BodySource::kSliceBytes);
  read_slices(body);
  EXPECT_EQ(body, fmt::format("{{\"links\":[{},{},{}]}}\n", format_as_json(backend.links[0]),
                              format_as_json(backend.links[1]), format_as_json(backend.links[2])));
}

TEST_F(Endpoints, AnEventStreamTellsAProxyNotToBuffer) {
  EXPECT_THAT(send_request({"GET", "/v1/events?follow=true"}).headers,
              testing::Contains(testing::Pair("X-Accel-Buffering", "no")));
}

TEST_F(Endpoints, AcceptsATargetInAbsoluteForm) {
  EXPECT_EQ(send_request({"GET", "http://router:80/v1/ping"}).status, 204);
}

}  // namespace
}  // namespace pomona
