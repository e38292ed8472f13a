#include "daemon/http/record_endpoints.h"

#include "daemon/http/availability_source.h"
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

template <typename Result>
RecordBackend::Handler<Result> make_record_handler(const Call& call,
                                                   std::function<HttpResponse(Result)> make_response) {
  return [respond = call.respond,
          make_response = std::move(make_response)](tl::expected<Result, CommandError> result) {
    respond(result ? make_response(std::move(*result)) : make_reply_response(tl::unexpected(result.error())));
  };
}

// `document` lacks the elements of its first array, which `array` supplies: see ListSource::add_array.
template <typename... Arguments>
HttpResponse make_record_response(const std::string& document, Arguments... array) {
  const std::size_t array_index = document.find("[]");
  auto source = std::make_shared<ListSource>();
  source->add_text(document.substr(0, array_index));
  source->add_array(std::move(array)...);
  source->add_text(document.substr(array_index + std::size_t{2}) + '\n');
  return {.source = source, .snapshot_bytes = source->get_snapshot_bytes()};
}

HttpResponse make_outages_response(OutagePage page) {
  std::vector<OutageView> outages = std::exchange(page.outages, {});
  return make_record_response(format_as_json(page), std::move(outages));
}

HttpResponse make_changes_response(ChangeSelection selection) {
  return make_record_response(
      format_as_json(ChangeList{.complete_since = selection.complete_since}), selection.segment_count,
      selection.byte_count,
      [decode_segment = std::move(selection.decode_segment)](std::string& text, std::size_t index) {
        std::string_view separator;
        for (const ChangeView& change : decode_segment(index)) {
          text += std::exchange(separator, ",");
          append_json(text, change);
        }
      });
}

}  // namespace

void list_outages(const Call& call) {
  call.services.backend.get_records().query_outages(
      parse_record_query(call), get_record_client(call),
      make_record_handler<OutagePage>(call, make_outages_response));
}

void get_availability(const Call& call) {
  RecordBackend& records = call.services.backend.get_records();
  const RecordClient client = get_record_client(call);
  RecordQuery query = parse_record_query(call);
  query.cursor.clear();
  records.query_availability(
      query, client,
      make_record_handler<AvailabilityReport>(
          call, std::bind_front(make_availability_response, std::ref(records), query, client.is_admin)));
}

void list_changes(const Call& call) {
  call.services.backend.get_records().query_changes(
      parse_record_query(call), get_record_client(call),
      make_record_handler<ChangeSelection>(call, make_changes_response));
}

}  // namespace pomona
