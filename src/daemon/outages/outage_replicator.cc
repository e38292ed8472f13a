#include "daemon/outages/outage_replicator.h"

#include <fmt/format.h>

#include <algorithm>

namespace pomona {
namespace {

// A replica that is further behind gets the whole file.
constexpr std::size_t kMaxBacklogBytes = std::size_t{4} << 20U;
// The transactions between two patches share one sync at the replica. After a burst, patches are rarer.
constexpr Duration kPatchInterval = std::chrono::seconds(1);
constexpr Duration kSustainedPatchInterval = std::chrono::seconds(8);
constexpr int kPatchBurstCount = 3;
constexpr Duration kCopyRetryInterval = std::chrono::seconds(5);
constexpr Duration kMaxCopyRetryInterval = std::chrono::minutes(5);
// Bounds the disk work for replicas that keep reconnecting.
constexpr std::int64_t kSnapshotBytesPerMicrosecond = 8;
// For the replicas beyond a quorum.
constexpr Duration kComparisonTimeout = std::chrono::seconds(3);
constexpr Duration kFetchResponseTimeout = std::chrono::seconds(30);
constexpr Duration kMaxChunkRoundTrip = std::chrono::milliseconds(250);

struct JobError {
  std::string message;
  bool is_corruption = false;
};

template <typename Function>
auto catch_error(const Function& function) -> tl::expected<decltype(function()), JobError> {
  try {
    return function();
  } catch (const std::runtime_error& error) {
    return tl::unexpected(JobError{error.what(), is_corruption(error)});
  }
}

}  // namespace

void OutageReplicator::set_replicas(const std::vector<std::string>& names) {
  std::map<std::string, Replica> replicas;
  for (const std::string& name : names) {
    replicas[name] = std::move(replicas_[name]);
  }
  replicas_ = std::move(replicas);
  deadline_ = {};
}

void OutageReplicator::handle_session_opened(const std::string& name, bool hosts_outages) {
  if (const auto entry = replicas_.find(name); entry != replicas_.end()) {
    entry->second = hosts_outages ? Replica{Replica::Session::kOpen}
                                  : Replica{Replica::Session::kWithoutOutages, OutagePosition()};
    known_positions_[name] = std::max(known_positions_[name], entry->second.position);
    deadline_ = {};
  }
}

void OutageReplicator::handle_session_closed(const std::string& name) {
  if (const auto entry = replicas_.find(name); entry != replicas_.end()) {
    entry->second = {};
    deadline_ = {};
  }
}

void OutageReplicator::handle_frame(const std::string& name, std::string_view bytes, TimePoint now) {
  const auto entry = replicas_.find(name);
  wire::OutageResponse response;
  if (entry == replicas_.end() || !response.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) ||
      response.number() == 0 || response.number() != entry->second.request_number) {
    return;
  }
  Replica& replica = entry->second;
  replica.request_number = 0;
  deadline_ = {};
  if (!response.error().empty()) {
    fail_replica(name, replica, response.error(), now);
    return;
  }
  known_positions_[name] = replica.position = decode_outage_position(response.position());
  replica.chunk_bytes = std::clamp(now - replica.request_time > kMaxChunkRoundTrip ? replica.chunk_bytes / 2
                                   : replica.snapshot || response.has_chunk()      ? replica.chunk_bytes * 2
                                                                                   : replica.chunk_bytes,
                                   kMinChunkBytes, kMaxOutageChunkBytes);
  if (last_position_ && is_current(*replica.position)) {
    replica.error.clear();
    replica.retry_interval = {};
  }
  if (response.has_chunk() && is_source(name) && replica.position == std::get<Fetching>(state_).position) {
    write_fetched_chunk(response.chunk(), now);
  }
}

void OutageReplicator::begin_comparison(bool trusts_file) {
  state_ = Comparing();
  trusts_file_ = trusts_file;
  file_position_.reset();
  last_position_.reset();
  clear_backlog();
  for (auto& [name, replica] : replicas_) {
    replica.snapshot.reset();
  }
  deadline_ = {};
}

std::vector<std::string> OutageReplicator::list_awaited_replicas(bool is_late) const {
  const bool has_lost_records =
      file_position_ == OutagePosition() ||
      std::ranges::any_of(known_positions_, [&](const auto& known) { return known.second > file_position_; });
  std::vector<std::string> awaited;
  std::size_t answer_count = 0;
  for (const auto& [name, replica] : replicas_) {
    const auto known = known_positions_.find(name);
    const bool has_had_session = known != known_positions_.end();
    if (has_lost_records ? replica.position.has_value() : has_had_session && known->second) {
      ++answer_count;
    } else if (has_lost_records || (has_had_session && !trusts_file_)) {
      awaited.push_back(name);
    }
  }
  // Such a quorum has a member of every majority.
  return is_late && 2 * answer_count >= replicas_.size() ? std::vector<std::string>() : awaited;
}

std::optional<std::string> OutageReplicator::advance_comparison(TimePoint now) {
  if (auto* comparing = std::get_if<Comparing>(&state_)) {
    comparing->start = comparing->start.value_or(now);
    if (!file_position_ || now < comparing->retry_time) {
      return file_error_.empty() ? "reading the own file" : file_error_;
    }
    if (const auto awaited = list_awaited_replicas(now >= *comparing->start + kComparisonTimeout);
        !awaited.empty()) {
      return fmt::format("waiting for replicas {}", fmt::join(awaited, ", "));
    }
    if (const auto best =
            std::ranges::max_element(replicas_, {}, [](const auto& entry) { return entry.second.position; });
        best != replicas_.end() && best->second.position > file_position_) {
      state_ = Fetching{best->first, *best->second.position};
    } else {
      compared_file_ = {*file_position_};
      state_ = Sending();
    }
    deadline_ = {};
  }
  const auto* fetching = std::get_if<Fetching>(&state_);
  return fetching == nullptr ? std::nullopt
                             : std::optional(fmt::format("{} bytes have arrived from replica {}",
                                                         fetching->offset, fetching->source));
}

void OutageReplicator::write_fetched_chunk(const wire::OutageChunk& chunk, TimePoint now) {
  std::get<Fetching>(state_).is_writing = true;
  channel_.submit_job([this, path = path_, chunk, now](const std::atomic<bool>& is_canceled) {
    const auto is_complete = catch_error([&] {
      write_outage_chunk(path, chunk, is_canceled);
      return chunk.is_last();
    });
    return [this, is_complete, size = std::ssize(chunk.data()), now] {
      Fetching& fetching = std::get<Fetching>(state_);
      fetching.is_writing = false;
      fetching.offset += size;
      deadline_ = {};
      if (!is_complete) {
        report_failure(file_error_, fmt::format("cannot fetch the outages from replica {}: {}",
                                                fetching.source, is_complete.error().message));
        const bool is_corrupt = is_complete.error().is_corruption;
        if (const auto source = replicas_.find(fetching.source); is_corrupt && source != replicas_.end()) {
          known_positions_[source->first] = source->second.position = OutagePosition();
        }
        state_ = Comparing{.retry_time = is_corrupt ? now : now + kCopyRetryInterval};
      } else if (*is_complete) {
        report_("outages_fetched",
                fmt::format("replaced the outage file, which was missing or old, by the copy of replica {}",
                            fetching.source));
        compared_file_ = {fetching.position, /*is_fetched=*/true};
        state_ = Sending();
      }
    };
  });
}

void OutageReplicator::handle_commit(OutageCommit commit) {
  if (is_comparing()) {
    return;
  }
  file_bytes_ = commit.file_bytes;
  if (std::exchange(last_position_, commit.position) != commit.base || !commit.patchset) {
    clear_backlog();
  }
  if (commit.patchset) {
    backlog_bytes_ += sizeof(commit) + commit.patchset->size();
    backlog_.push_back(std::move(commit));
  }
  for (; backlog_bytes_ > kMaxBacklogBytes; backlog_.pop_front()) {
    backlog_bytes_ -= sizeof(OutageCommit) + backlog_.front().patchset->size();
  }
  deadline_ = {};
}

void OutageReplicator::run_due_work(TimePoint now) {
  if (now < deadline_) {
    return;
  }
  deadline_ = kNever;
  if (!file_position_ && !std::exchange(has_job_, true)) {
    channel_.submit_job([this, path = path_](const std::atomic<bool>& /*is_canceled*/) {
      return [this, position = catch_error([&] { return read_outage_position(path); })] {
        // No file has this position, so the store fails with the cause. Another comparison follows.
        file_position_ = position.value_or(OutagePosition{INT64_MAX});
        has_job_ = false;
        deadline_ = {};
      };
    });
  }
  if (const auto* fetching = std::get_if<Fetching>(&state_); fetching != nullptr && !fetching->is_writing) {
    const auto source = replicas_.find(fetching->source);
    if (source != replicas_.end() && source->second.request_number != 0 &&
        now >= source->second.request_time + kFetchResponseTimeout) {
      fail_replica(source->first, source->second, "it does not answer", now);
    }
    if (source == replicas_.end() || source->second.position != fetching->position) {
      state_ = Comparing();
    } else {
      deadline_ = now + kCopyRetryInterval;
    }
  }
  bool needs_backlog = false;
  for (auto& [name, replica] : replicas_) {
    if (replica.session == Replica::Session::kOpen && replica.request_number == 0) {
      send_next_request(name, replica, now);
    }
    needs_backlog |= replica.session != Replica::Session::kWithoutOutages &&
                     !(last_position_ && replica.position && is_current(*replica.position));
  }
  if (!needs_backlog) {
    clear_backlog();
  }
}

void OutageReplicator::send_next_request(const std::string& name, Replica& replica, TimePoint now) {
  const bool is_behind = last_position_ && replica.position && !is_current(*replica.position);
  if (is_source(name) && replica.position) {
    if (const Fetching& fetching = std::get<Fetching>(state_); !fetching.is_writing) {
      wire::OutageRequest request;
      request.mutable_read()->set_offset(fetching.offset);
      request.mutable_read()->set_max_bytes(static_cast<std::uint32_t>(replica.chunk_bytes));
      send_request(name, replica, std::move(request), now);
    }
  } else if (replica.position && !is_behind) {
    replica.snapshot.reset();
  } else if (now < replica.next_request_time) {
    deadline_ = std::min(deadline_, replica.next_request_time);
  } else if (!replica.position) {
    send_request(name, replica, {}, now);
  } else if (!replica.snapshot && can_patch(*replica.position)) {
    send_patch(name, replica, now);
  } else if (!has_job_ && replica.snapshot) {
    send_snapshot_chunk(name, replica, now);
  } else if (!has_job_) {
    start_snapshot(now);
  }
}

void OutageReplicator::send_patch(const std::string& name, Replica& replica, TimePoint now) {
  wire::OutageRequest request;
  wire::OutagePatch& patch = *request.mutable_patch();
  *patch.mutable_base() = encode_outage_position(*replica.position);
  auto commit = std::ranges::find(backlog_, *replica.position, &OutageCommit::base);
  for (std::size_t byte_count = 0; commit != backlog_.end(); ++commit) {
    byte_count += commit->patchset->size();
    if (byte_count > replica.chunk_bytes && !patch.patchsets().empty()) {
      break;
    }
    patch.add_patchsets(*commit->patchset);
  }
  if (commit == backlog_.end()) {
    replica.patch_budget_time =
        std::max(replica.patch_budget_time, now - (kPatchBurstCount * kSustainedPatchInterval)) +
        kSustainedPatchInterval;
    replica.next_request_time = std::max(now + kPatchInterval, replica.patch_budget_time);
  }
  send_request(name, replica, std::move(request), now);
}

void OutageReplicator::start_snapshot(TimePoint now) {
  if (now < next_snapshot_time_) {
    deadline_ = std::min(deadline_, next_snapshot_time_);
    return;
  }
  has_job_ = true;
  channel_.submit_job(
      [this, path = path_, least_position = *last_position_, now](const std::atomic<bool>& is_canceled) {
        const auto snapshot = catch_error([&] {
          return std::make_shared<const OutageFileSnapshot>(take_outage_snapshot(path, is_canceled));
        });
        return [this, snapshot, least_position, now] {
          has_job_ = false;
          deadline_ = {};
          // An earlier position is that of a file which has replaced the store's.
          if (!snapshot || (*snapshot)->position < least_position) {
            report_failure(file_error_, "cannot copy the outage file: " +
                                            (snapshot ? "it was replaced" : snapshot.error().message));
            next_snapshot_time_ = now + kCopyRetryInterval;
            return;
          }
          file_error_.clear();
          next_snapshot_time_ = now + Duration((*snapshot)->byte_count / kSnapshotBytesPerMicrosecond);
          for (auto& [name, replica] : replicas_) {
            if (last_position_ && replica.position && !replica.snapshot && replica.request_number == 0 &&
                !can_patch(*replica.position)) {
              replica.snapshot = *snapshot;
              replica.offset = 0;
            }
          }
        };
      });
}

void OutageReplicator::send_snapshot_chunk(const std::string& name, Replica& replica, TimePoint now) {
  has_job_ = true;
  channel_.submit_job([this, name, snapshot = replica.snapshot, offset = replica.offset,
                       max_bytes = replica.chunk_bytes, now](const std::atomic<bool>& /*is_canceled*/) {
    auto chunk = catch_error([&] { return read_outage_chunk(snapshot->file, offset, max_bytes); });
    return [this, name, snapshot, now, chunk = std::move(chunk)] {
      has_job_ = false;
      deadline_ = {};
      const auto entry = replicas_.find(name);
      if (entry == replicas_.end() || entry->second.snapshot != snapshot) {
        return;
      }
      if (!chunk) {
        fail_replica(name, entry->second, chunk.error().message, now);
        return;
      }
      entry->second.offset += std::ssize(chunk->data());
      entry->second.snapshot = chunk->is_last() ? nullptr : snapshot;
      wire::OutageRequest request;
      *request.mutable_write() = *chunk;
      send_request(name, entry->second, std::move(request), now);
    };
  });
}

void OutageReplicator::send_request(const std::string& name, Replica& replica, wire::OutageRequest request,
                                    TimePoint now) {
  replica.request_number = ++last_request_number_;
  replica.request_time = now;
  request.set_number(replica.request_number);
  request.set_generation(generation_);
  channel_.send_frame(name, request.SerializeAsString());
}

void OutageReplicator::fail_replica(const std::string& name, Replica& replica, const std::string& error,
                                    TimePoint now) {
  report_failure(replica.error, fmt::format("the copy of the outages at replica {}: {}", name, error));
  replica.position.reset();
  replica.snapshot.reset();
  replica.request_number = 0;
  replica.retry_interval = std::clamp(2 * replica.retry_interval, kCopyRetryInterval, kMaxCopyRetryInterval);
  replica.next_request_time = now + replica.retry_interval;
}

void OutageReplicator::report_failure(std::string& last_message, const std::string& message) {
  ++failure_count_;
  if (std::exchange(last_message, message) != message) {
    report_("outage_copy_failed", message);
  }
}

bool OutageReplicator::lacks_copy(const std::string& name) const {
  const auto entry = replicas_.find(name);
  if (entry == replicas_.end() || entry->second.session != Replica::Session::kOpen) {
    return false;
  }
  const bool has_copy = entry->second.position.value_or(OutagePosition()) != OutagePosition();
  return (!has_copy && std::cmp_greater(file_bytes_, kMaxOutageChunkBytes)) ||
         entry->second.retry_interval > kCopyRetryInterval;
}

bool OutageReplicator::is_source(const std::string& name) const {
  const auto* fetching = std::get_if<Fetching>(&state_);
  return fetching != nullptr && fetching->source == name;
}

// A snapshot can have a commit that is still on its way here.
bool OutageReplicator::is_current(OutagePosition position) const {
  return position.epoch == last_position_->epoch && position >= *last_position_;
}

bool OutageReplicator::can_patch(OutagePosition position) const {
  return position != OutagePosition() && std::ranges::count(backlog_, position, &OutageCommit::base) > 0;
}

void OutageReplicator::clear_backlog() {
  backlog_.clear();
  backlog_bytes_ = 0;
}

}  // namespace pomona
