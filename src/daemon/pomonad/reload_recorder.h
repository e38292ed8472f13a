// Keeps the record of a refused reload current. Its threads do the file operations, so a stalled or full disk
// blocks neither the event loop nor the next reload.
#pragma once

#include <utility>  // Asio 1.74 uses std::exchange without including its header.

#include <atomic>
#include <boost/asio/steady_timer.hpp>

#include "daemon/http/background_worker.h"
#include "formats/config/refused_reload.h"

namespace pomona {

class ReloadRecorder {
 public:
  using Result = tl::expected<void, std::string>;
  using ResultHandler = std::function<void(const Result&)>;

  ReloadRecorder(boost::asio::io_context& io, std::filesystem::path data_directory);

  // Keeps a restart from applying changed settings, until the next store_verdict.
  void store_pending_reload();

  // Supersedes the previous call, whose handler must have run. `handle_result` runs once: when the verdict is
  // on the disk, at the first failure, or at a timeout. A failed attempt is repeated until one succeeds.
  void store_verdict(RouterConfig accepted, std::optional<FileRefusal> refusal, ResultHandler handle_result);

  // Whether a start may find a record, and so keep the previous configuration.
  [[nodiscard]] bool has_record() const { return *has_record_; }

 private:
  using Operation = std::function<Result()>;

  void start_attempt(const Operation& store);
  void finish_attempt(const Operation& store, const Result& result);
  void report_result(const Result& result);
  // These two drop their handler if another attempt has started meanwhile.
  void run_operation(BackgroundWorker& worker, Operation operation, ResultHandler handle_result);
  void start_timer(Duration delay, std::function<void()> handle_expiry);

  std::filesystem::path data_directory_;
  // The writer updates it after each verdict.
  std::shared_ptr<std::atomic<bool>> has_record_ = std::make_shared<std::atomic<bool>>(false);
  std::uint64_t attempt_number_ = 0;
  ResultHandler handle_result_;
  boost::asio::steady_timer timer_;
  BackgroundWorker writer_;
  BackgroundWorker syncer_;  // Separate, so that a stalled sync delays no later record.
};

}  // namespace pomona
