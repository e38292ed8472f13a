#include "core/model/settings.h"

#include <gmock/gmock.h>

namespace pomona {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

std::string get_error(const std::function<void(RouterSettings&)>& change) {
  RouterSettings settings{
      .name = "a",
      .links = {{.name = "l", .neighbor = "b", .capacity_mbps = 10, .reservable_mbps = 10}},
      .replicas = {"b", "c"}};
  change(settings);
  return find_settings_error(settings).value_or("");
}

TEST(SettingsTest, DefaultTimersAllowIntercontinentalDelay) {
  EXPECT_EQ(get_error([](auto& settings) { settings.links[0].delay = 200ms; }), "");
  EXPECT_THAT(get_error([](auto& settings) { settings.links[0].delay = 201ms; }),
              HasSubstr("at most 200000"));
}

TEST(SettingsTest, RejectsTimersThatBreakLeases) {
  EXPECT_THAT(get_error([](auto& settings) { settings.timers.hold_time = 300ms; }), HasSubstr("twice"));
  EXPECT_THAT(get_error([](auto& settings) { settings.timers.keepalive_interval = 0ms; }),
              HasSubstr("keepalive_interval is 0 ms"));
}

TEST(SettingsTest, NamesInvalidLinkField) {
  EXPECT_THAT(get_error([](auto& settings) { settings.links[0].metric = 0; }),
              HasSubstr("\"l\": metric is 0"));
  EXPECT_THAT(get_error([](auto& settings) { settings.links[0].neighbor = "a"; }),
              HasSubstr("router itself"));
  EXPECT_THAT(get_error([](auto& settings) { settings.links[0].srlgs = {"a b"}; }),
              HasSubstr("srlgs \"a b\""));
}

TEST(SettingsTest, RejectsDuplicates) {
  EXPECT_THAT(get_error([](auto& settings) { settings.links.push_back(settings.links[0]); }),
              HasSubstr("link \"l\" is listed twice"));
  EXPECT_THAT(get_error([](auto& settings) { settings.replicas.emplace_back("a"); }),
              HasSubstr("replica \"a\""));
}

TEST(SettingsTest, RejectsLinksThatOverflowTopologyRecord) {
  EXPECT_THAT(get_error([](auto& settings) {
                settings.links[0].srlgs.assign(kMaxLinkGroupCount, std::string(64, 's'));
                for (int index = 0; index < 40; ++index) {
                  settings.links.push_back(settings.links[0]);
                  settings.links.back().name += std::to_string(index);
                }
              }),
              HasSubstr("the limit is 131072"));
}

}  // namespace
}  // namespace pomona
