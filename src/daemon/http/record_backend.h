// What the HTTP server needs for the queries of records. Each call is made on the event-loop thread.
#pragma once

#include <functional>

#include "core/model/commands.h"
#include "core/model/records.h"

namespace pomona {

struct RecordClient {
  bool is_admin = false;
  std::function<bool()> is_abandoned;  // See HttpRequest.
};

class RecordBackend {
 public:
  // Called once, on the event-loop thread.
  template <typename Value>
  using Handler = std::function<void(tl::expected<Value, CommandError>)>;

  virtual ~RecordBackend() = default;

  virtual void query_outages(RecordQuery query, RecordClient client, Handler<OutagePage> handle_result) = 0;
  virtual void query_availability(RecordQuery query, RecordClient client,
                                  Handler<AvailabilityReport> handle_result) = 0;
  virtual void query_changes(RecordQuery query, RecordClient client,
                             Handler<ChangeSelection> handle_result) = 0;
  virtual std::vector<DrainView> describe_drains(const std::vector<Drain>& drains) = 0;
};

}  // namespace pomona
