// Follows the events of routers across their restarts, and keeps the first that shows a lost link or path.
#pragma once

#include <map>

#include "client/api_client.h"

namespace pomona {

// Describes `event` of `router` if a restart may have caused it, and it shows a lost link or path.
std::optional<std::string> describe_harm(const std::string& router, const Event& event);

class HarmMonitor {
 public:
  // The events up to each router's page do not count.
  HarmMonitor(ApiClient& client, const std::map<std::string, EventPage>& pages);

  // Also reads the events that the streams have not delivered yet. It blocks.
  void read_remaining_events();
  [[nodiscard]] const std::optional<std::string>& get_harm() const { return harm_; }

  // The query for the pages of the constructor.
  static EventQuery make_first_query();

 private:
  void open_stream(const std::string& router, Duration delay);
  void handle_page(const std::string& router, const EventPage& page);

  ApiClient& client_;
  std::map<std::string, EventQuery> queries_;
  std::optional<std::string> harm_;
};

}  // namespace pomona
