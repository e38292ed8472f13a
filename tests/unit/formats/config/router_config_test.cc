#include "formats/config/router_config.h"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

namespace pomona {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

constexpr const char* kFile = "/etc/pomona/lax-1.toml";
constexpr const char* kMinimalText = R"(name = "lax-1"
data_directory = "data"
network_key_file = "/secrets/network.key"

[api]
admin_token_file = "admin.token"

[[links]]
name = "lax-phx"
neighbor = "phx-1"
address = "phx-1.example:7470"
capacity_mbps = 100_000
)";

std::string get_error_after_edit(const char* old_text, const char* new_text) {
  const auto config = parse_router_config(absl::StrReplaceAll(kMinimalText, {{old_text, new_text}}), kFile);
  return config ? "no error" : config.error();
}

TEST(RouterConfig, FillsDefaultsAndResolvesRelativePaths) {
  const RouterConfig config = parse_router_config(kMinimalText, kFile).value();
  EXPECT_EQ(config.data_directory, "/etc/pomona/data");
  EXPECT_EQ(config.network_key_file, "/secrets/network.key");
  EXPECT_TRUE(config.api.read_only_token_file.empty());
  EXPECT_TRUE(is_loopback(config.api.listen));
  EXPECT_FALSE(config.is_emulation_enabled);
  EXPECT_EQ(config.settings.links.at(0).reservable_mbps, 100'000);
  EXPECT_EQ(config.links.at("lax-phx"), (LinkConfig{.address = {"phx-1.example", 7470}}));
}

TEST(RouterConfig, ReadsAFileWithAByteOrderMarkAndCrlf) {
  const std::string text = "\xEF\xBB\xBF" + absl::StrReplaceAll(kMinimalText, {{"\n", "\r\n"}});
  EXPECT_EQ(parse_router_config(text, kFile).value(), parse_router_config(kMinimalText, kFile).value());
}

TEST(RouterConfig, MissingListOfReplicasDiffersFromAnEmptyOneAlsoWhenWritten) {
  for (const std::string first_line : {"", "replicas = []\n"}) {
    const RouterConfig config = parse_router_config(first_line + kMinimalText, kFile).value();
    EXPECT_EQ(config.settings.is_replica_list_missing, first_line.empty());
    EXPECT_EQ(parse_router_config(format_router_config(config), kFile).value(), config);
  }
}

TEST(RouterConfig, DotsInStringsAndCommentsAreNoKeyParts) {
  for (const char* value : {R"("a\".........b" # ".........)", R"('.........\')",
                            R"(""".........".........""")", R"('''.........'''' # '.........)"}) {
    EXPECT_EQ(get_error_after_edit("\"data\"", value), "no error") << value;
  }
  EXPECT_THAT(get_error_after_edit("[api]", "a.'.'.\",\".d.e.f.g.h.i = 1\n[api]"), HasSubstr(":5: a key"));
}

TEST(RouterConfig, ReadsBackEveryFieldThatItWrites) {
  RouterConfig config = parse_router_config(kMinimalText, kFile).value();
  config.data_directory = "/var/lib/a \"quoted\" name\\";
  config.listen = {"::", 9000};
  config.tls_group = "P-256";
  config.log_level = LogLevel::kDebug;
  config.is_emulation_enabled = true;
  config.api = {{"192.0.2.1", 443}, "/admin", "/read-only", "/certificate", "/key"};
  config.limits = {1000, 2, 3, 4000};
  config.settings.links[0] = {"lax-phx", "phx-1", 400, 0, 31, 3ms, {"conduit-1", "conduit-2"}, {"long-haul"}};
  config.links["lax-phx"] = {{"2001:db8::1", 1}, 0, 2ms, EmulationState::kSilent};
  config.settings.is_replica_list_missing = false;
  config.settings.replicas = {"sea-1", "den-1"};
  config.replica_addresses = {{"sea-1", {"sea", 1}}, {"den-1", {"den", 2}}};
  config.settings.timers = {100ms, 700ms, 500ms, 90'000ms, 4000ms};
  config.settings.flooding = FloodingPolicy::kAllLinks;
  config.settings.restoration = {false, false, false};
  config.settings.max_tunnels = 5;
  const auto copy = parse_router_config(format_router_config(config), kFile);
  ASSERT_TRUE(copy) << copy.error();
  EXPECT_EQ(*copy, config);
}

TEST(RouterConfig, NamesTheFileTheLineAndTheKey) {
  EXPECT_EQ(
      get_error_after_edit("100_000", "\"100G\""),
      "/etc/pomona/lax-1.toml:12: links[0].capacity_mbps: expected a non-negative integer, found \"100G\"");
  EXPECT_THAT(get_error_after_edit("100_000", "-1"), HasSubstr(":12: links[0].capacity_mbps: expected"));
  EXPECT_THAT(get_error_after_edit("100_000", "1.5"), HasSubstr(":12: links[0].capacity_mbps: expected"));
  EXPECT_THAT(get_error_after_edit("100_000", "1\nmetric = 4294967296"), HasSubstr("expected at most"));
  EXPECT_THAT(get_error_after_edit("neighbor =", "neighbour ="),
              HasSubstr(":10: links[0].neighbour: unknown key"));
  EXPECT_THAT(get_error_after_edit("neighbor =", "#"), HasSubstr(":8: links[0].neighbor: this required key"));
  EXPECT_THAT(get_error_after_edit(":7470", ""), HasSubstr(":11: links[0].address: expected HOST:PORT"));
  EXPECT_THAT(get_error_after_edit("[[links]]", "[links]"),
              HasSubstr(":8: links: expected [[links]] tables"));
  EXPECT_THAT(get_error_after_edit("[api]", "log_level = 'loud'\n[api]"), HasSubstr("one of \"debug\""));
  EXPECT_THAT(get_error_after_edit("[api]", "[api"), HasSubstr("lax-1.toml:5: "));
}

TEST(RouterConfig, RefusesInconsistentValues) {
  EXPECT_THAT(get_error_after_edit("100_000", "10\nreservable_mbps = -1"), HasSubstr("reservable_mbps"));
  EXPECT_THAT(get_error_after_edit("100_000", "10\nmetric = 0"), HasSubstr("metric"));
  EXPECT_THAT(get_error_after_edit("100_000", "10\nemulated_delay_us = 5"),
              HasSubstr("need emulation = true"));
  EXPECT_THAT(get_error_after_edit("[api]", "[api]\nlisten = '0.0.0.0:80'"),
              HasSubstr("not a loopback address"));
  EXPECT_THAT(get_error_after_edit("[api]", "[api]\ncertificate_file = 'a'"), HasSubstr("set together"));
  EXPECT_THAT(get_error_after_edit("[api]", "[limits]\nmax_body_bytes = 0\n[api]"), HasSubstr("at least 1"));
}

TEST(Endpoint, ParsesNamesAndBothAddressFamilies) {
  for (const char* text : {"127.0.0.1:1", "[::1]:65535", "localhost:80", "127.9.9.9:80"}) {
    EXPECT_EQ(format_endpoint(parse_endpoint(text).value()), text);
    EXPECT_TRUE(is_loopback(parse_endpoint(text).value())) << text;
  }
  EXPECT_FALSE(is_loopback({"127.example", 80}));
  for (const char* text :
       {"", "host", ":80", "host:", "host:0", "host:65536", "host:8x", "::1:80", "a b:80"}) {
    EXPECT_FALSE(parse_endpoint(text)) << text;
  }
}

TEST(Endpoint, ReadsAnIpv4AddressAsFourDecimalNumbers) {
  EXPECT_EQ(parse_endpoint("127.0.0.010:80").value().host, "127.0.0.10");
  EXPECT_EQ(parse_endpoint("010.000.0099.008:80").value().host, "10.0.99.8");
  EXPECT_FALSE(is_loopback(parse_endpoint("0177.0.0.1:80").value()));
  for (const char* host : {"127.1", "10.1.2", "2130706433", "0x7f.0.0.1", "0x7F000001", "127.0.0.0x1", "0",
                           "127.0.0.256", "127.0.0.1.", "127..0.1", "1.2.3.4.5"}) {
    EXPECT_THAT(parse_host(host).error(), HasSubstr("four decimal numbers")) << host;
  }
  for (const char* host : {"010.example", "10.0.0.1.example.", "0xide", "r1"}) {
    EXPECT_EQ(parse_host(host), host);
  }
}

TEST(Endpoint, GivesEverySpellingOfAnIpv6AddressTheSameText) {
  for (const char* host : {"2001:db8::a", "2001:DB8::A", "2001:0db8:0:0:0:0:0:000a"}) {
    EXPECT_EQ(parse_host(host), "2001:db8::a") << host;
  }
  EXPECT_EQ(parse_host("FE80:0::1%Eth0"), "fe80::1%Eth0");
}

TEST(Endpoint, RequiresAZoneExactlyForALinkLocalAddress) {
  for (const char* text : {"[fe80::1%eth0]:7470", "[fe80::1%bond0.100]:1", "[fe80::1%2]:1"}) {
    EXPECT_EQ(format_endpoint(parse_endpoint(text).value()), text);
  }
  for (const char* text : {"[fe80::1]:1", "[fe80::1%]:1", "[fe80::1%a b]:1", "[2001:db8::1%eth0]:1"}) {
    EXPECT_THAT(parse_endpoint(text).error(), HasSubstr("link-local")) << text;
  }
}

}  // namespace
}  // namespace pomona
