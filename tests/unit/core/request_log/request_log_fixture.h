// A cluster of one ready owner and three replicas, with the steps that most tests share.
#pragma once

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "log_cluster.h"

namespace pomona {

class RequestLogTest : public testing::Test, public LogCluster {
 protected:
  RequestLogTest() { run_until_idle(); }

  void commit_entry(const std::string& key, std::optional<std::string> value = "value") {
    const std::uint64_t index = append_entry(key, std::move(value));
    run_until_idle();
    ASSERT_EQ(get_owner().get_commit_index(), index);
  }

  void stop_node(const std::string& name) {
    crash_node(name);
    run_until_idle();
  }

  void restart_and_settle(const std::string& name) {
    restart_node(name);
    run_until_idle();
  }

  std::string get_write_error() {
    const auto error = get_owner().find_write_error();
    return error ? fmt::format("{}: {}", get_enum_name(error->code), error->message) : "";
  }

  // Returns the message of the refusal, or an empty string.
  std::string change_replicas(const Names& replicas) {
    const auto error = reconfigure_owner(replicas);
    run_until_idle();
    return error ? error->message : "";
  }

  Names list_alarm_codes(const std::string& name) {
    Names codes;
    std::ranges::transform(get_node(name).alarms, std::back_inserter(codes), &AlarmEvent::code);
    return codes;
  }

  // Connects `replica`, and delivers the hello and its answer.
  void exchange_hello(const std::string& replica) {
    deliver_to_owner(replica);  // The end of the previous connection.
    ASSERT_TRUE(connect_replica(replica) && deliver_to_replica(replica) && deliver_to_owner(replica));
  }

  void expect_committed_keys(const Names& keys) {
    ASSERT_TRUE(get_owner().is_ready()) << get_write_error();
    Names actual_keys;
    for (const auto& [key, entry] : get_owner().get_entries()) {
      actual_keys.push_back(key);
    }
    EXPECT_EQ(actual_keys, keys);
  }
};

}  // namespace pomona
