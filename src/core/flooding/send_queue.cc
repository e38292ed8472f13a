#include "core/flooding/send_queue.h"

#include <utility>

namespace pomona {
namespace {

void add_header(wire::RecordHeaders& headers, RouterId router, const RecordVersion& version) {
  headers.add_origins(to_integer(router));
  headers.add_incarnations(version.incarnation);
  headers.add_sequences(version.sequence);
}

}  // namespace

void add_record(wire::RecordBatch& batch, RouterId router, const RecordVersion& version,
                std::string_view body) {
  add_header(*batch.mutable_records(), router, version);
  batch.add_body_sizes(static_cast<std::uint32_t>(body.size()));
  batch.mutable_bodies()->append(body);
}

void add_announcement(wire::RecordBatch& batch, RouterId router, const RecordVersion& version) {
  add_header(*batch.mutable_announcements(), router, version);
  batch.add_content_hashes(version.content_hash);
}

std::vector<OriginIndex> SendQueue::take_pending(std::size_t max_count) {
  std::vector<OriginIndex> origins;
  pending_.drain([&](OriginIndex origin) {
    origins.push_back(origin);
    return origins.size() < max_count;
  });
  is_announcing_ &= !pending_.empty();
  return origins;
}

void SendQueue::remove_record(OriginIndex origin) {
  pending_.erase(origin);
  required_.erase(origin);
  is_announcing_ &= !pending_.empty();
}

bool SendQueue::has_synchronization() const {
  return !required_.empty() || !requests_.empty() || requests_summary_ || is_announcing_ ||
         is_summary_open_ || offered_router_count_ != 0;
}

void SendQueue::fill_batch(const Database& database, RecordKind kind, wire::RecordBatch& batch,
                           std::ptrdiff_t& remaining_bytes, bool includes_pending) {
  includes_pending |= is_announcing_ || is_summary_open_;
  const auto add_entry = [&](OriginIndex index, bool has_body) {
    const Origin& origin = database.get_origins()[index];
    const Record& record = origin.records[kind];
    pending_.erase(index);
    if (!record.is_present()) {
      return true;  // The record aged out while it was queued.
    }
    if (has_body) {
      add_record(batch, origin.router, record.version, record.body);
      required_.erase(index);
      remaining_bytes -= std::ssize(record.body);
    } else {
      add_announcement(batch, origin.router, record.version);
    }
    remaining_bytes -= kMaxHeaderBytes;
    return remaining_bytes > 0;
  };

  const auto add_pending_record = [&](OriginIndex index) { return add_entry(index, !is_announcing_); };

  batch.set_requests_summary(std::exchange(requests_summary_, false));
  batch.set_offered_router_count(std::exchange(offered_router_count_, 0));
  const bool is_pending_first = includes_pending && has_skipped_pending_ && remaining_bytes > 0;
  if (is_pending_first) {
    pending_.drain(add_pending_record);
  }
  for (; !requests_.empty() && remaining_bytes > 0; requests_.pop_back()) {
    batch.add_requested_origins(to_integer(requests_.back()));
    remaining_bytes -= sizeof(RouterId);
  }
  requests_.shrink_to_fit();
  if (remaining_bytes > 0) {
    required_.drain([&](OriginIndex index) { return add_entry(index, true); });
  }
  has_skipped_pending_ = !is_pending_first && remaining_bytes <= 0 && !pending_.empty();
  if (includes_pending && remaining_bytes > 0) {
    pending_.drain(add_pending_record);
  }
  is_announcing_ &= !pending_.empty();
  batch.set_ends_summary(pending_.empty() && std::exchange(is_summary_open_, false));
}

}  // namespace pomona
