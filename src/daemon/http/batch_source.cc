#include "daemon/http/batch_source.h"

#include <fmt/core.h>

#include <deque>
#include <nlohmann/json.hpp>

#include "formats/api/bodies.h"

namespace pomona {
namespace {

// The event loop runs between two groups, so a batch delays neither keepalives nor restoration.
constexpr std::size_t kSubmissionsPerSlice = 256;
// A slice takes the answers that are ready. Each further slice would wait for a slice of the router's work,
// or for a pause of overload control, and that time counts against the request's deadline. This bound is
// reached by about 500 acknowledgments.
constexpr std::size_t kMaxAnswerBytesPerSlice = std::size_t{256} << 10U;

class BatchSource final : public BodySource, public std::enable_shared_from_this<BatchSource> {
 public:
  BatchSource(ApiBackend& backend, Json::array_t entries)
      : backend_(backend), entries_(std::move(entries)), unsent_line_count_(entries_.size()) {}

  Progress produce_slice(std::string& slice) override {
    const std::size_t end_index = std::min(entries_.size(), next_index_ + kSubmissionsPerSlice);
    for (; next_index_ < end_index; ++next_index_) {
      submit_entry(next_index_, std::exchange(entries_[next_index_], nullptr));
    }
    for (; !finished_.empty() && slice.size() < kMaxAnswerBytesPerSlice; finished_.pop_front()) {
      append_json(slice,
                  make_batch_line_body(std::move(finished_.front().line), std::move(finished_.front().name)));
      slice += '\n';
      --unsent_line_count_;
    }
    if (unsent_line_count_ == 0) {
      return Progress::kFinished;
    }
    is_waiting_ = finished_.empty() && next_index_ == entries_.size();
    return is_waiting_ ? Progress::kWaiting : Progress::kMore;
  }

 private:
  struct FinishedEntry {
    std::string name;
    BatchLine line;
  };

  void submit_entry(std::size_t index, const Json& entry) {
    Decoded<PutTunnel> command = decode_json<PutTunnel>(entry);
    if (!command) {
      const bool has_name = entry.contains("name") && entry["name"].is_string();
      finish_entry({has_name ? entry["name"].get<std::string>() : "",
                    {index, make_error(ErrorCode::kInvalidRequest, command.error())}});
      return;
    }
    auto handle_reply = [source = weak_from_this(), name = command->name, index](Reply reply) {
      if (const auto self = source.lock()) {
        self->finish_entry({name, {index, std::move(reply)}});
      }
    };
    backend_.submit_command(std::move(*command), std::move(handle_reply));
  }

  void finish_entry(FinishedEntry entry) {
    finished_.push_back(std::move(entry));
    if (std::exchange(is_waiting_, false)) {
      request_slice();
    }
  }

  ApiBackend& backend_;
  Json::array_t entries_;
  std::size_t next_index_ = 0;
  std::deque<FinishedEntry> finished_;
  std::size_t unsent_line_count_;
  bool is_waiting_ = false;
};

}  // namespace

HttpResponse make_batch_response(ApiBackend& backend, std::string_view body) {
  Decoded<Json> batch = parse_json(body);
  if (!batch) {
    return make_reply_response(make_error(ErrorCode::kInvalidRequest, batch.error()));
  }
  if (batch->size() != 1 || !batch->contains("tunnels") || !batch->at("tunnels").is_array()) {
    return make_reply_response(make_error(ErrorCode::kInvalidRequest,
                                          "expected an object whose only field is the array \"tunnels\""));
  }
  auto& entries = batch->at("tunnels").get_ref<Json::array_t&>();
  if (entries.size() > kMaxBatchSize) {
    return make_error_response(
        413, "body_too_large",
        fmt::format("the batch has {} tunnels; the limit is {}", entries.size(), kMaxBatchSize));
  }
  return {.content_type = kJsonLinesType,
          .source = std::make_shared<BatchSource>(backend, std::move(entries))};
}

}  // namespace pomona
