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
// and that time counts against the request's deadline. This bound is reached by about 300 acknowledgments.
constexpr std::size_t kMaxAnswerBytesPerSlice = std::size_t{128} << 10U;
constexpr JsonLimits kBatchLimits{.max_value_count = 25 * kMaxBatchSize};

struct BatchEntry {
  std::string name;
  Decoded<PutTunnel> command;
};

BatchEntry decode_entry(const Json& entry, const std::string& user, bool is_from_backup) {
  const bool has_name = entry.contains("name") && entry["name"].is_string();
  Decoded<PutTunnel> command = decode_json<PutTunnel>(entry);
  if (command) {
    command->user = user;
    command->is_from_backup = is_from_backup;
  }
  // This value would match every revision.
  if (command && command->expected_revision == kAnyRevision) {
    command = tl::unexpected(fmt::format("expected_revision: no tunnel has revision {}", kAnyRevision));
  }
  return {has_name ? fmt::format("{:.80}", entry["name"].get_ref<const std::string&>()) : "",
          std::move(command)};
}

class BatchSource final : public BodySource, public std::enable_shared_from_this<BatchSource> {
 public:
  BatchSource(ApiBackend& backend, std::deque<BatchEntry> entries, std::function<bool()> is_abandoned)
      : backend_(backend),
        entries_(std::move(entries)),
        is_abandoned_(std::move(is_abandoned)),
        unsent_line_count_(entries_.size()) {}

  Progress produce_slice(std::string& slice) override {
    const bool is_abandoned = !entries_.empty() && is_abandoned_();
    for (std::size_t count = 0; count < kSubmissionsPerSlice && !entries_.empty(); ++count) {
      if (is_abandoned) {
        entries_.front().command = tl::unexpected(std::string(kAbandonedMessage));
      }
      submit_entry(next_index_++, std::move(entries_.front()));
      entries_.pop_front();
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
    is_waiting_ = finished_.empty() && entries_.empty();
    return is_waiting_ ? Progress::kWaiting : Progress::kMore;
  }

 private:
  struct FinishedEntry {
    std::string name;
    BatchLine line;
  };

  void submit_entry(std::size_t index, BatchEntry entry) {
    if (!entry.command) {
      finish_entry(
          {std::move(entry.name), {index, make_error(ErrorCode::kInvalidRequest, entry.command.error())}});
      return;
    }
    auto handle_reply = [source = weak_from_this(), name = std::move(entry.name), index](Reply reply) {
      if (const auto self = source.lock()) {
        self->finish_entry({name, {index, std::move(reply)}});
      }
    };
    backend_.submit_command(std::move(*entry.command), std::move(handle_reply), is_abandoned_);
  }

  void finish_entry(FinishedEntry entry) {
    finished_.push_back(std::move(entry));
    if (std::exchange(is_waiting_, false)) {
      request_slice();
    }
  }

  ApiBackend& backend_;
  std::deque<BatchEntry> entries_;  // Those that are not yet submitted.
  std::function<bool()> is_abandoned_;
  std::size_t next_index_ = 0;
  std::deque<FinishedEntry> finished_;
  std::size_t unsent_line_count_;
  bool is_waiting_ = false;
};

}  // namespace

HttpResponse make_batch_response(ApiBackend& backend, std::string_view body,
                                 std::function<bool()> is_abandoned, const std::string& user,
                                 bool is_from_backup) {
  Decoded<Json> batch = parse_limited_json(body, kBatchLimits);
  if (!batch) {
    return make_reply_response(make_error(ErrorCode::kInvalidRequest, batch.error()));
  }
  if (batch->size() != 1 || !batch->contains("tunnels") || !batch->at("tunnels").is_array()) {
    return make_reply_response(make_error(ErrorCode::kInvalidRequest,
                                          "expected an object whose only field is the array \"tunnels\""));
  }
  const Json& entries = batch->at("tunnels");
  if (entries.size() > kMaxBatchSize) {
    return make_error_response(
        413, "body_too_large",
        fmt::format("the batch has {} tunnels; the limit is {}", entries.size(), kMaxBatchSize));
  }
  std::deque<BatchEntry> decoded_entries;
  for (const Json& entry : entries) {
    decoded_entries.push_back(decode_entry(entry, user, is_from_backup));
  }
  const std::size_t snapshot_bytes = decoded_entries.size() * sizeof(BatchEntry);
  return {
      .content_type = kJsonLinesType,
      .source = std::make_shared<BatchSource>(backend, std::move(decoded_entries), std::move(is_abandoned)),
      .snapshot_bytes = snapshot_bytes};
}

}  // namespace pomona
