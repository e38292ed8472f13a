#include "daemon/pomonad/reload_recorder.h"

#include <fmt/core.h>

namespace pomona {
namespace {

constexpr std::chrono::seconds kRecordTimeout{2};
constexpr std::chrono::milliseconds kRecordRetryInterval{500};

}  // namespace

ReloadRecorder::ReloadRecorder(boost::asio::io_context& io, std::filesystem::path data_directory)
    : data_directory_(std::move(data_directory)), timer_(io), writer_(io), syncer_(io) {}

void ReloadRecorder::store_pending_reload() {
  *has_record_ = true;
  ++attempt_number_;
  run_operation(writer_, std::bind_front(activate_spare_record, data_directory_), [this](const Result&) {
    run_operation(syncer_, std::bind_front(sync_refused_reload, data_directory_), [](const Result&) {});
  });
}

void ReloadRecorder::store_verdict(RouterConfig accepted, std::optional<FileRefusal> refusal,
                                   ResultHandler handle_result) {
  handle_result_ = std::move(handle_result);
  start_attempt([directory = data_directory_, accepted = std::move(accepted), refusal = std::move(refusal),
                 has_record = has_record_] {
    Result result = store_refused_reload(directory, accepted, refusal);
    std::error_code error;
    *has_record = exists(directory / kRefusedReloadFileName, error) || error;
    return result;
  });
  start_timer(kRecordTimeout, [this] {
    report_result(tl::unexpected(fmt::format("{}: the disk did not answer within {} s",
                                             data_directory_.string(), kRecordTimeout.count())));
  });
}

void ReloadRecorder::start_attempt(const Operation& store) {
  ++attempt_number_;
  run_operation(writer_, store, [this, store](const Result& result) {
    if (result) {
      run_operation(syncer_, std::bind_front(sync_refused_reload, data_directory_),
                    std::bind_front(&ReloadRecorder::finish_attempt, this, store));
    } else {
      finish_attempt(store, result);
    }
  });
}

void ReloadRecorder::finish_attempt(const Operation& store, const Result& result) {
  if (!result) {
    start_timer(kRecordRetryInterval, [this, store] { start_attempt(store); });
  }
  report_result(result);
}

void ReloadRecorder::report_result(const Result& result) {
  if (const ResultHandler handle_result = std::exchange(handle_result_, nullptr)) {
    handle_result(result);
  }
}

void ReloadRecorder::run_operation(BackgroundWorker& worker, Operation operation,
                                   ResultHandler handle_result) {
  worker.submit_job([this, number = attempt_number_, operation = std::move(operation),
                     handle_result = std::move(handle_result)] {
    return [this, number, handle_result, result = operation()] {
      if (number == attempt_number_) {
        handle_result(result);
      }
    };
  });
}

void ReloadRecorder::start_timer(Duration delay, std::function<void()> handle_expiry) {
  timer_.expires_after(delay);
  timer_.async_wait([this, number = attempt_number_,
                     handle_expiry = std::move(handle_expiry)](boost::system::error_code error) {
    if (!error && number == attempt_number_) {
      handle_expiry();
    }
  });
}

}  // namespace pomona
