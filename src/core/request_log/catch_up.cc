#include "core/request_log/catch_up.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>

#include "core/request_log/legacy_copy_adoption.h"

namespace pomona {
namespace {

constexpr Duration kFetchComparisonInterval = std::chrono::milliseconds(500);
constexpr std::size_t kRaceChunkCount = 8;
constexpr Duration kMaxClockSkew = std::chrono::hours(1);

template <typename Predicate>
std::size_t count_sessions(const ReplicaSessions& sessions, Predicate predicate) {
  return static_cast<std::size_t>(std::ranges::count_if(sessions, predicate));
}

bool has_answered(const ReplicaSession& session) {
  return session.find_status() != nullptr;
}

bool is_caught_up(const ReplicaSession& session) {
  return has_answered(session) && session.find_status()->is_caught_up;
}

}  // namespace

std::vector<std::string> get_replica_set(const ReplicaSessions& sessions) {
  std::vector<std::string> names;
  std::ranges::transform(sessions, std::back_inserter(names), &ReplicaSession::get_name);
  std::ranges::sort(names);
  return names;
}

CatchUp::CatchUp(Context& context, const RouterSettings& settings, OwnCopy& own_copy,
                 ReplicaSessions& sessions)
    : context_(context),
      own_copy_(own_copy),
      sessions_(sessions),
      network_id_(settings.network_id),
      generation_(settings.generation),
      connect_timeout_(std::chrono::seconds(1) + 3 * settings.timers.hold_time),
      is_topology_loaded_(settings.links.empty() || settings.replicas.empty()) {
  restart_connect_timeout();
}

void CatchUp::advance_rounds() {
  // A boot that ended in round 1 can leave a promise on a minority, which would refuse this epoch forever.
  if (((phase_ == Phase::kStoring || phase_ == Phase::kEstablished) &&
       std::ranges::any_of(sessions_, std::bind_front(&CatchUp::has_higher_promise, this))) ||
      (phase_ == Phase::kEstablished && own_copy_.get_header().network_id != get_network_id())) {
    restart_rounds();
  }
  if (phase_ == Phase::kPromising && !is_ready_) {
    update_connect_deadline();
    stage_best_state();
  }
  if (phase_ == Phase::kPromising) {
    run_promise_round();
  }
  if (phase_ >= Phase::kStoring) {
    send_state_to_new_sessions();
    finish_store_round();
  }
}

void CatchUp::handle_replica_set_changed() {
  is_changing_replica_set_ = is_ready_;
  restart_rounds();
}

void CatchUp::handle_replica_set_restored() {
  is_changing_replica_set_ = false;
  restart_rounds();
}

void CatchUp::waive_quorum() {
  // The write of a fetched state cannot be withdrawn, and has had its quorum.
  if (!is_writing_own_copy() && !std::exchange(is_quorum_waived_, true)) {
    restart_connect_timeout();
    restart_rounds();
  }
}

TimePoint CatchUp::get_next_deadline() const {
  return phase_ == Phase::kPromising && !is_ready_ ? std::min(connect_deadline_, comparison_time_) : kNever;
}

// The state of a single replica may be that of a former one.
bool CatchUp::is_waiting_for_topology() const {
  const LogHeader& header = own_copy_.get_header();
  return !is_ready_ && !is_topology_loaded_ && is_connecting() && header.replicas.size() <= 1 &&
         (!own_copy_.get_stored_header().has_state() || header.replica_set_epoch != 0);
}

void CatchUp::restart_connect_timeout() {
  connect_deadline_ = context_.now.monotonic + connect_timeout_ + context_.overload.get_timeout_grace();
}

// The source of a fetch that breaks has a better copy, so a recovery gives it the whole timeout again.
void CatchUp::update_connect_deadline() {
  if (is_quorum_waived_ && comparison_time_ != kNever) {
    restart_connect_timeout();
  } else if (connect_deadline_ <= context_.now.monotonic) {
    connect_deadline_ = kNever;
  }
}

void CatchUp::restart_rounds() {
  phase_ = Phase::kPromising;
  epoch_ = 0;
  std::ranges::for_each(sessions_, &ReplicaSession::cancel_transfers);
}

// The copy of another generation counts as empty.
ReadCopies CatchUp::read_copies() const {
  ReadCopies copies{.all = {{own_copy_.get_stored_header()}},
                    .advertised_replicas = advertised_replicas_,
                    .clock_epoch = get_clock_epoch(context_.now.wall)};
  for (const ReplicaSession& session : sessions_) {
    if (const ReplicaStatus* status = session.find_status()) {
      copies.all.push_back({status->header.generation == generation_ ? status->header : LogHeader(),
                            session.get_name(), status->is_caught_up});
    }
  }
  std::ranges::sort(copies.all, {}, &ReadCopy::replica);
  return copies;
}

// This needs no quorum, so that a router that lacks one still signals the newest tunnels that it can know.
void CatchUp::stage_best_state() {
  for (ReplicaSession& session : sessions_) {
    if (std::optional<ReceivedState> state = session.take_fetched_state()) {
      own_copy_.stage_state(std::move(*state));
      staged_source_ = session.get_name();
      // The other fetches are relative to the previous entries.
      std::ranges::for_each(sessions_, &ReplicaSession::cancel_transfers);
    }
  }
  const ReadCopies copies = read_copies();
  // A source that now holds another log was running on a foreign data directory. An emptied one has the
  // origin_epoch 0, as a log of release 0.2.0 has.
  if (const ReadCopy* source = copies.find_replica(staged_source_);
      source != nullptr &&
      (own_copy_.get_header().origin_epoch != source->origin_epoch ||
       (!source->has_state() && (find_tied_logs(copies, own_copy_.get_header()) ||
                                 find_future_epoch_conflict(copies, own_copy_.get_header()))))) {
    staged_source_.clear();
    own_copy_.discard_staged_state();
    std::ranges::for_each(sessions_, &ReplicaSession::cancel_transfers);
  }
  const LogHeader& best = select_state(copies, own_copy_.get_header());
  compare_fetch_sources(copies, best);
  if (is_fetching()) {
    return;
  }
  if (&best == &copies.get_own()) {
    own_copy_.discard_staged_state();
  }
  for (const ReadCopy& copy : copies.get_replicas()) {
    if (&best == &copy) {
      std::ranges::find(sessions_, copy.replica, &ReplicaSession::get_name)
          ->begin_fetch(own_copy_.get_content());
      compared_sources_ = {copy.replica};
    }
  }
  comparison_time_ = is_fetching() ? context_.now.monotonic + kFetchComparisonInterval : kNever;
}

// A fetch that lasts races against one from each equal copy, once. The first to deliver kRaceChunkCount
// chunks continues alone.
void CatchUp::compare_fetch_sources(const ReadCopies& copies, const LogHeader& best) {
  if (!is_fetching()) {
    return;
  }
  const bool is_due = comparison_time_ <= context_.now.monotonic;
  if (is_due) {
    comparison_time_ = context_.now.monotonic + kFetchComparisonInterval;
  }
  const ReplicaSession& leader =
      *std::ranges::max_element(sessions_, {}, &ReplicaSession::get_fetched_chunk_count);
  const bool has_winner = leader.get_fetched_chunk_count() >= kRaceChunkCount;
  for (ReplicaSession& session : sessions_) {
    const bool has_best =
        has_answered(session) && copies.find_replica(session.get_name())->is_same_state(best);
    if (!has_best || (has_winner && session.is_fetching() && &session != &leader)) {
      session.cancel_transfers();
    } else if (is_due && compared_sources_.insert(session.get_name()).second) {
      std::ranges::for_each(sessions_, &ReplicaSession::reset_fetched_chunk_count);
      session.begin_fetch(own_copy_.get_content());
    }
  }
}

void CatchUp::run_promise_round() {
  // No majority of an earlier replica set may stay caught up once this one stores a state.
  if (is_quorum_waived_ || std::ranges::all_of(sessions_, has_answered)) {
    const std::vector<std::string> replicas = get_replica_set(sessions_);
    for (ReplicaSession& session : sessions_) {
      session.revoke_other_replica_set(replicas);
    }
  }
  if (!has_read_quorum() || is_fetching()) {
    obstacle_.reset();
    return;
  }
  if (const auto previous = std::exchange(obstacle_, find_obstacle()); obstacle_) {
    is_quorum_waived_ = false;  // A refused recovery must not go on when a replica disconnects.
    if (previous != obstacle_) {
      context_.raise_alarm("log_catch_up_blocked", *obstacle_);
    }
    return;
  }
  if (is_waiting_for_topology()) {
    return;
  }
  choose_epoch();
  for (ReplicaSession& session : sessions_) {
    if (is_writable(session)) {
      session.send_promise_once(epoch_);
    }
  }
  if (own_copy_.is_synced() &&
      count_sessions(sessions_, std::bind_front(&CatchUp::has_promised, this)) >= get_write_quorum()) {
    is_changing_replica_set_ = false;
    last_store_epoch_ = epoch_;
    predecessor_ = own_copy_.get_header().position;
    recovery_index_ = kMaxLogCounter;
    recovery_time_ = kNever;
    phase_ = Phase::kStoring;
  }
}

bool CatchUp::has_read_quorum() const {
  if (is_quorum_waived_) {
    return std::ranges::all_of(sessions_, [&](const ReplicaSession& session) {
      return session.is_connected() ? session.is_refused() || has_answered(session)
                                    : connect_deadline_ == kNever;
    });
  }
  // A committed entry is on three disks, so after the loss of two it is on the own disk or on some replica.
  if (std::ranges::all_of(sessions_, has_answered)) {
    return true;
  }
  // A replica that missed the new set's hello would still claim to be caught up under the old set.
  if (is_changing_replica_set_) {
    return false;
  }
  // A caught-up replica has forgotten no acknowledgment, so a majority of them intersects every commit. A
  // ready owner holds every committed entry itself.
  const std::vector<std::string> replicas = get_replica_set(sessions_);
  const auto is_counted = [&](const ReplicaSession& session) {
    return is_ready_ ? has_answered(session)
                     : is_caught_up(session) && session.find_status()->header.replicas == replicas;
  };
  return count_sessions(sessions_, is_counted) >= get_write_quorum();
}

std::optional<std::string> CatchUp::find_obstacle() const {
  if (is_ready_) {
    return std::nullopt;
  }
  // A recovery would have to guess.
  if (auto tie = find_tied_logs(read_copies(), own_copy_.get_header())) {
    return tie;
  }
  const auto risk = is_quorum_waived_ ? std::nullopt
                                      : find_adoption_risk(read_copies(), own_copy_.get_header(),
                                                           get_replica_set(sessions_), network_id_);
  return risk ? std::optional(*risk + "; correct that, or run `pomona router recover --accept-data-loss`")
              : std::nullopt;
}

void CatchUp::choose_epoch() {
  const LogHeader& staged = own_copy_.get_header();
  std::uint64_t highest_promise =
      std::max(own_copy_.get_stored_header().promised_epoch, staged.position.epoch);
  bool is_epoch_valid = epoch_ > staged.position.epoch;
  for (const ReplicaSession& session : sessions_) {
    if (const ReplicaStatus* status = session.find_status()) {
      const LogHeader& header = status->header;
      highest_promise = std::max(highest_promise, header.promised_epoch);
      // A promise names no owner. One that this connection has not requested may be a second router's.
      const bool is_exclusive = header.promised_epoch < epoch_ ||
                                (header.promised_epoch == epoch_ && session.has_sent_promise(epoch_));
      is_epoch_valid = is_epoch_valid && is_exclusive && header.position.epoch < epoch_;
    }
  }
  if (is_epoch_valid) {
    return;
  }
  // Safety does not depend on the clock. It only lets an epoch that was chosen without a quorum exceed those
  // of the replicas that were not read.
  epoch_ = std::max(highest_promise + 1,
                    get_clock_epoch(context_.now.wall) + (is_quorum_waived_ ? kRecoveryEpochOffset : 0));
  own_copy_.write_promise(epoch_);
}

// The state includes the uncommitted updates, so that a replica that counts as caught up has every entry
// that it may have acknowledged before its restart.
void CatchUp::send_state_to_new_sessions() {
  for (ReplicaSession& session : sessions_) {
    if (!is_quorum_waived_ && !session.has_sent_state(epoch_) && is_writable(session) &&
        !has_higher_promise(session)) {
      session.send_state(make_state_header(), predecessor_, own_copy_.get_written_entries());
    }
  }
}

void CatchUp::finish_store_round() {
  const auto has_stored = [&](const ReplicaSession& session) {
    return session.find_synced_index(epoch_).has_value();
  };
  if (phase_ == Phase::kStoring && count_sessions(sessions_, has_stored) >= get_write_quorum()) {
    report_own_repair();
    if (is_quorum_waived_ && !sessions_.empty()) {
      write_recovered_state();
    } else {
      own_copy_.write_state(make_state_header());
    }
    phase_ = Phase::kWritingOwnCopy;
  } else if (phase_ == Phase::kWritingOwnCopy && own_copy_.is_synced()) {
    own_copy_.commit_updates(own_copy_.get_header().position.index);
    phase_ = Phase::kEstablished;
    is_ready_ = true;
    if (std::exchange(is_quorum_waived_, false) && !sessions_.empty()) {
      restart_rounds();
    }
  }
}

// On any disk, an epoch that no majority has promised would outrank the later epochs of the others. So a
// recovered state keeps its position and its replica set until the ready owner has repeated both rounds.
void CatchUp::write_recovered_state() {
  LogHeader header = own_copy_.get_header();
  if (!header.has_state()) {
    header = make_state_header();
    header.position.epoch = kRecoveredEmptyEpoch;
  }
  header.promised_epoch = epoch_;
  own_copy_.write_state(std::move(header));
  recovery_time_ = context_.now.monotonic;
  recovery_index_ = std::max(get_clock_index(context_.now.wall), own_copy_.get_header().position.index);
  for (const ReadCopies copies = read_copies(); const ReadCopy& copy : copies.get_replicas()) {
    recovery_index_ = std::max(recovery_index_, copy.position.index);
  }
}

void CatchUp::report_own_repair() {
  const LogHeader& stored = own_copy_.get_stored_header();
  const LogHeader& adopted = own_copy_.get_header();
  if (stored.digest == adopted.digest && stored.position.index == adopted.position.index &&
      !stored.is_damaged()) {
    return;
  }
  has_repaired_own_copy_ = true;
  context_.raise_alarm(
      "log_copy_repaired",
      fmt::format("replaced the own copy at epoch {}, index {} by the state at epoch {}, index {}: the disk "
                  "was empty, old or damaged, or a crash interrupted a write",
                  stored.position.epoch, stored.position.index, adopted.position.epoch,
                  adopted.position.index));
}

const std::string& CatchUp::get_network_id() const {
  return network_id_.empty() ? own_copy_.get_header().network_id : network_id_;
}

bool CatchUp::has_any_copy() const {
  const LogHeader& header = own_copy_.get_header();
  return header.has_state() || (!header.is_damaged() && !is_fetching() && !obstacle_ &&
                                count_sessions(sessions_, has_answered) >= get_write_quorum());
}

std::vector<std::string> CatchUp::find_stored_replica_set() const {
  const ReadCopies copies = read_copies();
  return find_latest_replica_set(copies, select_state(copies, own_copy_.get_header()))
      .value_or(get_replica_set(sessions_));
}

const ReplicaSession* CatchUp::find_fetching_session() const {
  const auto session = std::ranges::find_if(sessions_, &ReplicaSession::is_fetching);
  return session == sessions_.end() ? nullptr : &*session;
}

std::size_t CatchUp::get_write_quorum() const {
  return is_quorum_waived_ ? 0 : get_majority_count(sessions_.size());
}

bool CatchUp::is_superseded(const ReplicaSession& session) const {
  if (!has_answered(session)) {
    return false;
  }
  const LogHeader& header = session.find_status()->header;
  // Only the index dates a write that preceded the replica's restart, unless it is far ahead of the clock.
  const bool has_later_index = header.position.index > recovery_index_ &&
                               header.position.index <= get_clock_index(context_.now.wall + kMaxClockSkew);
  // A successor has a later epoch.
  const bool follows_recovery =
      header.position.epoch > own_copy_.get_header().position.epoch &&
      (has_later_index || session.find_status()->earliest_write_time > recovery_time_);
  const bool is_newer = header.has_state()
                            ? (header.position.epoch > last_store_epoch_ || follows_recovery) &&
                                  header.get_provenance() >= own_copy_.get_header().get_provenance()
                            : header.replica_set_epoch > last_store_epoch_;
  return header.generation > generation_ || (is_ready_ && header.generation == generation_ && is_newer);
}

bool CatchUp::is_superseded_by_other_log(const ReplicaSession& session) const {
  return is_superseded(session) && session.find_status()->header.generation == generation_ &&
         holds_other_log(own_copy_.get_header(), session.find_status()->header);
}

std::string CatchUp::describe_failure(const ReplicaSession& session) const {
  return is_superseded_by_other_log(session) ? "its data directory is that of another network"
                                             : session.describe_failure();
}

bool CatchUp::is_writable(const ReplicaSession& session) const {
  return has_answered(session) && !session.find_status()->is_storage_failing && !is_superseded(session);
}

bool CatchUp::has_promised(const ReplicaSession& session) const {
  return is_writable(session) && session.find_status()->header.promised_epoch == epoch_;
}

bool CatchUp::has_higher_promise(const ReplicaSession& session) const {
  return is_writable(session) && session.find_status()->header.promised_epoch > epoch_;
}

LogHeader CatchUp::make_state_header() const {
  LogHeader header = own_copy_.get_header();
  const std::vector<std::string> replicas = get_replica_set(sessions_);
  if (header.has_state() && header.replicas != replicas) {
    header.replica_set_epoch = epoch_;
    header.accepted_replicas.clear();
    header.has_accepted_empty_set = false;
  }
  header.replicas = replicas;
  header.promised_epoch = header.position.epoch = epoch_;
  header.format_version = kLogFormatVersion;
  header.network_id = get_network_id();
  header.generation = generation_;
  header.origin_epoch = choose_origin_epoch(own_copy_.get_header(), header.network_id);
  return header;
}

std::string CatchUp::describe_wait() const {
  if (obstacle_) {
    return *obstacle_;
  }
  if (const ReplicaSession* source = find_fetching_session()) {
    return fmt::format("fetching the saved requests from replica {}", source->get_name());
  }
  const bool is_reading = phase_ == Phase::kPromising && !has_read_quorum();
  if (!is_reading && is_waiting_for_topology()) {
    return "waiting for the topology records of the other routers";
  }
  std::vector<std::string> awaited_names;
  for (const ReplicaSession& session : sessions_) {
    const bool has_written =
        phase_ == Phase::kPromising ? has_promised(session) : session.find_synced_index(epoch_).has_value();
    if (phase_ != Phase::kWritingOwnCopy && !(is_reading ? has_answered(session) : has_written)) {
      awaited_names.push_back(session.is_refused()
                                  ? fmt::format("{} ({})", session.get_name(), session.describe_failure())
                                  : session.get_name());
    }
  }
  return awaited_names.empty() ? "waiting for the own disk"
                               : fmt::format("waiting for replicas {}", fmt::join(awaited_names, ", "));
}

}  // namespace pomona
