// The records of a router that has none.
#pragma once

#include "daemon/http/record_backend.h"

namespace pomona {

struct EmptyRecords : RecordBackend {
  void query_outages(RecordQuery /*query*/, RecordClient /*client*/,
                     Handler<OutagePage> handle_result) override {
    handle_result({});
  }
  void query_availability(RecordQuery /*query*/, RecordClient /*client*/,
                          Handler<AvailabilityReport> handle_result) override {
    handle_result({});
  }
  void query_changes(RecordQuery /*query*/, RecordClient /*client*/,
                     Handler<ChangeSelection> handle_result) override {
    handle_result({});
  }
  std::vector<DrainView> describe_drains(const std::vector<Drain>& drains) override {
    std::vector<DrainView> views;
    std::ranges::transform(drains, std::back_inserter(views),
                           [](const Drain& drain) { return DrainView{drain}; });
    return views;
  }
};

}  // namespace pomona
