#include "core/request_log/state_fetcher.h"

#include "core/request_log/legacy_copy_adoption.h"
#include "core/request_log/state_selection.h"

namespace pomona {
namespace {

constexpr Duration kRaceInterval = std::chrono::milliseconds(500);
constexpr std::size_t kRaceChunkCount = 8;

}  // namespace

void StateFetcher::stage_best_state(std::span<ReplicaSession> sessions, const ReadCopies& copies) {
  // A fetch is relative to the entries of the own copy, so each change of those entries cancels all fetches.
  for (ReplicaSession& session : sessions) {
    if (std::optional<ReceivedState> state = session.take_fetched_state()) {
      own_copy_.stage_state(std::move(*state));
      staged_source_ = session.get_name();
      std::ranges::for_each(sessions, &ReplicaSession::cancel_transfers);
    }
  }
  if (is_staged_state_withdrawn(copies)) {
    staged_source_.clear();
    own_copy_.discard_staged_state();
    std::ranges::for_each(sessions, &ReplicaSession::cancel_transfers);
  }
  const LogHeader& best = select_state(copies, own_copy_.get_header());
  if (std::ranges::any_of(sessions, &ReplicaSession::is_fetching)) {
    race_fetches(sessions, copies, best);
  }
  if (std::ranges::any_of(sessions, &ReplicaSession::is_fetching)) {
    return;
  }
  race_deadline_ = kNever;
  if (&best == &copies.get_own()) {
    own_copy_.discard_staged_state();
  }
  for (ReplicaSession& session : sessions) {
    if (&best == copies.find_replica(session.get_name())) {
      session.begin_fetch(own_copy_.get_content());
      requested_sources_ = {session.get_name()};
      race_deadline_ = context_.now.monotonic + kRaceInterval;
    }
  }
}

// A source that now holds another log was running on a foreign data directory. An emptied source has the
// origin_epoch 0, as a log of release 0.2.0 has, so it withdraws such a state only if that blocks the start.
bool StateFetcher::is_staged_state_withdrawn(const ReadCopies& copies) const {
  const ReadCopy* source = copies.find_replica(staged_source_);
  const LogHeader& staged = own_copy_.get_header();
  return source != nullptr && (source->origin_epoch != staged.origin_epoch ||
                               (!source->has_state() && (find_tied_logs(copies, staged) ||
                                                         find_future_epoch_conflict(copies, staged))));
}

// A fetch that takes longer than kRaceInterval races once against a fetch from each equal copy. The first
// fetch to deliver kRaceChunkCount chunks continues alone.
void StateFetcher::race_fetches(std::span<ReplicaSession> sessions, const ReadCopies& copies,
                                const LogHeader& best) {
  const bool is_due = race_deadline_ <= context_.now.monotonic;
  if (is_due) {
    race_deadline_ = context_.now.monotonic + kRaceInterval;
  }
  const auto fastest = std::ranges::max_element(sessions, {}, &ReplicaSession::get_fetched_chunk_count);
  const bool is_decided = fastest->get_fetched_chunk_count() >= kRaceChunkCount;
  for (ReplicaSession& session : sessions) {
    const ReadCopy* copy = copies.find_replica(session.get_name());
    if (copy == nullptr || !copy->is_same_state(best) ||
        (is_decided && session.is_fetching() && &session != &*fastest)) {
      session.cancel_transfers();
    } else if (is_due && requested_sources_.insert(session.get_name()).second) {
      std::ranges::for_each(sessions, &ReplicaSession::reset_fetched_chunk_count);
      session.begin_fetch(own_copy_.get_content());
    }
  }
}

}  // namespace pomona
