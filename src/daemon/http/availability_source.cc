#include "daemon/http/availability_source.h"

#include <utility>

#include "formats/api/json.h"

namespace pomona {
namespace {

constexpr std::string_view kReportPrefix = R"({"tunnels":[)";

class AvailabilitySource final : public BodySource, public std::enable_shared_from_this<AvailabilitySource> {
 public:
  AvailabilitySource(RecordBackend& backend, RecordQuery query, bool is_admin, AvailabilityReport first_page)
      : backend_(backend), query_(std::move(query)), is_admin_(is_admin), page_(std::move(first_page)) {
    query_.to = std::min(query_.to, page_.time);  // All pages cover the same time.
  }

  Progress produce_slice(std::string& slice) override {
    slice += std::exchange(prefix_, "");
    if (progress_ != Progress::kMore) {
      return progress_;
    }
    for (; next_index_ < page_.tunnels.size(); ++next_index_) {
      if (slice.size() >= kSliceBytes) {
        return Progress::kMore;
      }
      slice += std::exchange(separator_, ",");
      append_json(slice, page_.tunnels[next_index_]);
    }
    page_.tunnels = std::vector<AvailabilityView>();
    if (page_.next_cursor.empty()) {
      slice += format_as_json(page_).substr(kReportPrefix.size()) + '\n';
      return Progress::kFinished;
    }
    progress_ = Progress::kWaiting;
    query_.cursor = page_.next_cursor;
    const std::weak_ptr<AvailabilitySource> source = weak_from_this();
    backend_.query_availability(query_, {is_admin_, [source] { return source.expired(); }},
                                [source](tl::expected<AvailabilityReport, CommandError> page) {
                                  if (const auto self = source.lock()) {
                                    self->handle_page(std::move(page));
                                  }
                                });
    return Progress::kWaiting;
  }

 private:
  void handle_page(tl::expected<AvailabilityReport, CommandError> page) {
    progress_ = page ? Progress::kMore : Progress::kFailed;
    if (page) {
      page->unlisted_service_ms += page_.unlisted_service_ms;
      page->unlisted_unknown_ms += page_.unlisted_unknown_ms;
      page_ = std::move(*page);
      next_index_ = 0;
    }
    request_slice();
  }

  RecordBackend& backend_;
  RecordQuery query_;
  bool is_admin_;
  AvailabilityReport page_;
  std::size_t next_index_ = 0;
  Progress progress_ = Progress::kMore;
  std::string_view prefix_ = kReportPrefix;
  std::string_view separator_;
};

}  // namespace

HttpResponse make_availability_response(RecordBackend& backend, RecordQuery query, bool is_admin,
                                        AvailabilityReport first_page) {
  const std::size_t row_count =
      first_page.next_cursor.empty() ? first_page.tunnels.size() : kMaxPeriodsPerPage;
  return {.source = std::make_shared<AvailabilitySource>(backend, std::move(query), is_admin,
                                                         std::move(first_page)),
          .snapshot_bytes = row_count * sizeof(AvailabilityView)};
}

}  // namespace pomona
