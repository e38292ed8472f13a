#include "daemon/http/event_source.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

namespace pomona {
namespace {

// Writes pages of events. The totals follow the events, since the buffer may drop some while a page is sent.
class PageWriter {
 public:
  PageWriter(const EventBuffer& buffer, const EventQuery& query)
      : buffer_(buffer),
        kinds_(query.kinds),
        has_restarted_(query.boot_id && query.boot_id != buffer.get_boot_id()),
        cursor_(has_restarted_ ? 0 : std::min(query.after, buffer.get_last_number())) {}

  void open_page(std::string& text) {
    text += fmt::format(R"({{"boot_id":"{}","events":[)", format_hex(buffer_.get_boot_id()));
    event_count_ = 0;
    // The events that the previous boot had after the cursor are unknown, and count as one.
    missed_count_ = std::exchange(has_restarted_, false) ? 1 : 0;
  }

  // Appends one slice of the events up to `last_number`. Returns whether it has reached that number.
  bool append_events(std::string& text, std::uint64_t last_number) {
    const std::uint64_t first_cursor = std::clamp(buffer_.get_dropped_count(), cursor_, last_number);
    missed_count_ += first_cursor - std::exchange(cursor_, first_cursor);
    while (cursor_ < last_number && text.size() < BodySource::kSliceBytes) {
      ++cursor_;
      if (kinds_.empty() || std::ranges::find(kinds_, buffer_.get_kind(cursor_)) != kinds_.end()) {
        text.append(event_count_++ == 0 ? "" : ",");
        append_json(text, buffer_.get_event(cursor_));
      }
    }
    return cursor_ == last_number;
  }

  void close_page(std::string& text) const {
    text += fmt::format("],\"missed_count\":{},\"last_number\":{}}}\n", missed_count_, cursor_);
  }

  [[nodiscard]] bool is_page_empty() const { return event_count_ == 0 && missed_count_ == 0; }

 private:
  const EventBuffer& buffer_;
  std::vector<EventKind> kinds_;
  bool has_restarted_;
  std::uint64_t cursor_;  // The last number that was written, skipped or missed.
  std::uint64_t event_count_ = 0;
  std::uint64_t missed_count_ = 0;
};

class PageSource final : public BodySource {
 public:
  PageSource(const EventBuffer& buffer, const EventQuery& query)
      : writer_(buffer, query), last_number_(buffer.get_last_number()) {}

  Progress produce_slice(std::string& slice) override {
    if (!std::exchange(has_started_, true)) {
      writer_.open_page(slice);
    }
    if (!writer_.append_events(slice, last_number_)) {
      return Progress::kMore;
    }
    writer_.close_page(slice);
    return Progress::kFinished;
  }

 private:
  PageWriter writer_;
  std::uint64_t last_number_;
  bool has_started_ = false;
};

class FollowSource final : public BodySource {
 public:
  FollowSource(EventBuffer& buffer, const EventQuery& query, Duration batching_interval)
      : buffer_(buffer),
        writer_(buffer, query),
        waiter_(std::make_shared<std::function<void()>>(
            [this, batching_interval] { request_slice(batching_interval); })) {}

  Progress produce_slice(std::string& slice) override {
    writer_.open_page(slice);
    const bool is_current = writer_.append_events(slice, buffer_.get_last_number());
    writer_.close_page(slice);
    if (std::exchange(has_started_, true) && writer_.is_page_empty()) {
      slice.clear();
    }
    if (!is_current) {
      return Progress::kMore;
    }
    buffer_.add_waiter(waiter_);
    return Progress::kWaiting;
  }

  [[nodiscard]] bool is_endless() const override { return true; }

  void append_heartbeat(std::string& slice) override {
    writer_.open_page(slice);
    writer_.close_page(slice);
  }

 private:
  EventBuffer& buffer_;
  PageWriter writer_;
  std::shared_ptr<std::function<void()>> waiter_;
  bool has_started_ = false;
};

}  // namespace

HttpResponse make_events_response(const EventBuffer& buffer, const EventQuery& query) {
  return {.source = std::make_shared<PageSource>(buffer, query)};
}

HttpResponse make_follow_response(EventBuffer& buffer, const EventQuery& query, Duration batching_interval) {
  // By default, nginx holds a response back until its buffer is full.
  return {.content_type = kJsonLinesType,
          .headers = {{"X-Accel-Buffering", "no"}},
          .source = std::make_shared<FollowSource>(buffer, query, batching_interval)};
}

}  // namespace pomona
