#include "daemon/http/record_endpoints.h"

#include "daemon/http/list_source.h"

namespace pomona {
namespace {

RecordQuery parse_record_query(const Call& call) {
  const auto get_time = [&](std::string_view name, UnixTime default_time) {
    return call.find_parameter(name) ? UnixTime(Duration(call.get_number(name, INT64_MAX))) : default_time;
  };
  // An empty value usually comes from an unset variable, and would select everything.
  const auto get_text = [&](std::string_view name) {
    const std::optional<std::string> text = call.find_parameter(name);
    if (text == "") {
      throw InvalidRequest(fmt::format("{}: the value is empty", name));
    }
    return text.value_or("");
  };
  RecordQuery query{.from = get_time("from_unix_us", UnixTime()),
                    .to = get_time("to_unix_us", UnixTime::max()),
                    .name = get_text("name"),
                    .customer = get_text("customer"),
                    .link = get_text("link"),
                    .srlg = get_text("srlg"),
                    .limit = call.get_number("limit", kMaxOutagesPerPage),
                    .cursor = get_text("cursor")};
  if (query.to < query.from) {
    throw InvalidRequest("to_unix_us is before from_unix_us");
  }
  return query;
}

RecordClient get_record_client(const Call& call) {
  return {call.request.access == Access::kAdmin, call.request.is_abandoned};
}

// The response is the JSON form of the result, whose large array `list` is its first field.
template <typename Result, typename Element>
RecordBackend::Handler<Result> make_record_handler(const Call& call, std::vector<Element> Result::* list) {
  return [respond = call.respond, list](tl::expected<Result, CommandError> result) {
    if (!result) {
      respond(make_reply_response(tl::unexpected(result.error())));
      return;
    }
    std::vector<Element> elements = std::exchange((*result).*list, {});
    const std::string text = format_as_json(*result);
    const std::size_t array_index = text.find("[]");
    auto source = std::make_shared<ListSource>();
    source->add_text(text.substr(0, array_index));
    source->add_array(std::move(elements));
    source->add_text(text.substr(array_index + std::size_t{2}) + '\n');
    respond({.source = source, .snapshot_bytes = source->get_snapshot_bytes()});
  };
}

}  // namespace

void list_outages(const Call& call) {
  call.services.backend.get_records().query_outages(parse_record_query(call), get_record_client(call),
                                                    make_record_handler(call, &OutagePage::outages));
}

void get_availability(const Call& call) {
  call.services.backend.get_records().query_availability(
      parse_record_query(call), get_record_client(call),
      make_record_handler(call, &AvailabilityReport::tunnels));
}

void list_changes(const Call& call) {
  call.services.backend.get_records().query_changes(parse_record_query(call), get_record_client(call),
                                                    make_record_handler(call, &ChangeList::changes));
}

}  // namespace pomona
