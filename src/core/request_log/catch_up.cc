#include "core/request_log/catch_up.h"

#include <fmt/format.h>

#include <functional>

#include "core/request_log/epoch_history.h"
#include "core/request_log/legacy_copy_adoption.h"
#include "core/request_log/state_selection.h"

namespace pomona {

CatchUp::CatchUp(Context& context, const RouterSettings& settings, OwnCopy& own_copy,
                 ReplicaMembership& membership)
    : context_(context),
      own_copy_(own_copy),
      membership_(membership),
      fetcher_(context, own_copy),
      witnesses_(settings, membership),
      network_id_(settings.network_id),
      generation_(settings.generation),
      only_neighbor_(find_only_neighbor(settings)),
      connect_timeout_(std::chrono::seconds(1) + 3 * get_lease_timers(settings.timers).hold_time),
      topology_knowledge_(settings.links.empty() ? TopologyKnowledge::kCensus : TopologyKnowledge::kPartial) {
  restart_connect_timeout();
}

void CatchUp::advance_rounds() {
  // A boot that ended in round 1 can leave a promise on a minority, which would refuse this epoch forever.
  if (((phase_ == Phase::kStoring || phase_ == Phase::kEstablished) &&
       std::ranges::any_of(get_sessions(), std::bind_front(&CatchUp::has_higher_promise, this))) ||
      (phase_ == Phase::kEstablished && is_epoch_outdated())) {
    restart_rounds();
  }
  has_new_neighbors_ = has_new_neighbors_ && phase_ != Phase::kEstablished;
  if (phase_ == Phase::kPromising && !is_ready()) {
    update_connect_deadline();
    record_census_answers();
    fetcher_.stage_best_state(get_sessions(), read_copies());
  }
  if (phase_ == Phase::kPromising) {
    run_promise_round();
  }
  if (phase_ >= Phase::kStoring) {
    send_state_to_new_sessions();
    finish_store_round();
  }
}

bool CatchUp::is_epoch_outdated() const {
  const LogHeader& header = own_copy_.get_header();
  return own_copy_.get_withdrawal_epoch() == epoch_ || header.network_id != get_network_id() ||
         (is_change_unconfirmed() && list_uninformed_witnesses().empty()) ||
         // A change would wait for a removed witness, and a start needs enough of them.
         (has_new_neighbors_ && header.witnesses.current != witnesses_.choose_witnesses(header));
}

void CatchUp::reconfigure(const RouterSettings& settings) {
  network_id_ = settings.network_id;
  has_new_neighbors_ |= witnesses_.set_neighbors(settings);
}

void CatchUp::begin_recovery() {
  if (is_ready()) {
    if (is_change_unconfirmed()) {
      witnesses_.waive_confirmation(own_copy_.get_header());
    }
    return;
  }
  context_.raise_alarm("log_recovery_forced",
                       "an operator started the request log without its quorum; saved requests may be lost");
  // The write of a fetched state cannot be withdrawn, and has had its quorum.
  if (mode_ == Mode::kStart && !is_writing_own_copy()) {
    mode_ = Mode::kRecovery;
    restart_connect_timeout();
    restart_rounds();
  }
}

TimePoint CatchUp::get_next_deadline() const {
  return phase_ == Phase::kPromising && !is_ready()
             ? std::min(connect_deadline_, fetcher_.get_next_deadline())
             : kNever;
}

// The promises do not rest on this wait. It lets a start see the copies of a set that the configuration has
// left altogether, although that exceeds the tolerated losses.
bool CatchUp::is_waiting_for_topology() const {
  const LogHeader& header = own_copy_.get_header();
  return !is_ready() && topology_knowledge_ == TopologyKnowledge::kPartial && is_connecting() &&
         !get_sessions().empty() && header.replicas.empty() &&
         (!own_copy_.get_stored_header().has_state() || header.replica_set_epoch != 0);
}

// A witness may have lost its disk together with the owner, so a lost disk prefers the census at first.
bool CatchUp::needs_census() const {
  return (needs_full_census() || needs_successor_census()) &&
         (list_usable_witnesses().empty() || !witnesses_.has_read_witness(own_copy_.get_header()) ||
          (is_disk_lost() && is_connecting()));
}

// The witnesses know only the changes that a read quorum of the state's own set may miss, so the start must
// read that set. After an unconfirmed change, the former set may have continued. Several replicas trust an
// intact disk that neither has happened.
ReplicaNames CatchUp::list_usable_witnesses() const {
  const LogHeader& staged = own_copy_.get_header();
  const ReplicaNames& replicas = membership_.get_active_replicas();
  const bool is_disk_trusted = replicas.size() > 1 && !is_disk_lost();
  const bool has_read_set = subtract_names(staged.replicas, replicas).size() <=
                            staged.replicas.size() - get_majority_count(staged.replicas.size());
  return (has_read_set || (is_disk_trusted && staged.accepted_replicas == replicas)) &&
                 (!is_change_unconfirmed() || is_disk_trusted)
             ? staged.witnesses.current
             : ReplicaNames();
}

// A set of one replica does not intersect its successor, and an unreachable replica never learns of its
// removal. So neither that replica nor the own disk, which may be old, shows that no later set exists. Only a
// read of all routers intersects every set.
bool CatchUp::needs_full_census() const {
  return mode_ == Mode::kStart && topology_knowledge_ != TopologyKnowledge::kCensus &&
         !get_sessions().empty() &&
         (get_sessions().size() == 1 ? !is_alone_with_replica()
                                     : own_copy_.get_header().replicas.size() == 1);
}

// An outdated configuration can name a read quorum of former replicas that have missed their removal, and an
// old disk agrees with them. At least two routers have replaced those, so a read of all routers but one finds
// a successor. A state without witnesses is of release 0.3.0, or of a network without other routers.
bool CatchUp::needs_successor_census() const {
  const LogHeader& staged = own_copy_.get_header();
  return mode_ == Mode::kStart && topology_knowledge_ < TopologyKnowledge::kAllButOne &&
         get_sessions().size() > 1 && staged.has_state() &&
         (is_disk_lost() || !staged.witnesses.current.empty());
}

bool CatchUp::can_complete_census() const {
  // A router without a record may hide others, but one alone does so only if it is a cut vertex. That holds
  // for an only neighbor until its link is up, and for one that hides a witness.
  const LogHeader& staged = own_copy_.get_header();
  const bool is_witness_hidden = !witnesses_.has_read_witness(staged) &&
                                 !subtract_names(staged.witnesses.current, unread_routers_.all).empty();
  const std::size_t max_missing_count = is_connecting() || is_witness_hidden ? 0 : 1;
  return unread_routers_.adjacent.empty() ||
         (!needs_full_census() && unread_routers_.missing_record_count <= max_missing_count &&
          subtract_names(unread_routers_.all, membership_.get_active_replicas()).size() <= 1);
}

bool CatchUp::is_disk_lost() const {
  return is_disk_outdated() ||
         (!own_copy_.get_stored_header().has_state() && own_copy_.get_header().position.index != 0);
}

// A crash may leave the replicas ahead of the own disk, but not by a commit. A start stores its epoch last,
// and its promise first.
bool CatchUp::is_disk_outdated() const {
  const LogHeader& staged = own_copy_.get_header();
  return staged.commit_index > own_copy_.get_stored_header().position.index ||
         staged.position.epoch > promised_epoch_at_start_;
}

bool CatchUp::has_read_best_state() const {
  return is_ready() || epoch_ != 0 ||
         (needs_census() && has_read_quorum() && !is_fetching() && !find_blocking_error());
}

bool CatchUp::is_alone_with_replica() const {
  const ReplicaSession& session = get_sessions().front();
  return session.get_name() == only_neighbor_ && session.has_answered() &&
         session.find_status()->has_only_links_to_owner;
}

// The answer of a replica replaces its record, also after the configuration has dropped it.
void CatchUp::record_census_answers() {
  for (const ReplicaSession& session : get_sessions()) {
    if (const ReplicaStatus* status = session.find_status();
        status != nullptr && !session.get_neighbors().empty()) {
      answered_neighbors_[session.get_name()] = session.get_neighbors();
      if (get_sessions().size() == 1 && status->header.has_state() &&
          status->header.generation == generation_) {
        add_advertised_replica(session.get_name(), status->header.position.epoch);
      }
    }
  }
}

void CatchUp::restart_connect_timeout() {
  connect_deadline_ = context_.now.monotonic + connect_timeout_ + context_.overload.get_timeout_grace();
}

// The source of a fetch that breaks has a better copy, so a recovery gives it the whole timeout again.
void CatchUp::update_connect_deadline() {
  if (mode_ == Mode::kRecovery && fetcher_.get_next_deadline() != kNever) {
    restart_connect_timeout();
  } else if (connect_deadline_ <= context_.now.monotonic) {
    connect_deadline_ = kNever;
  }
}

void CatchUp::restart_rounds() {
  phase_ = Phase::kPromising;
  epoch_ = 0;
  if (topology_knowledge_ == TopologyKnowledge::kAllButOne) {
    topology_knowledge_ = TopologyKnowledge::kLoaded;  // The active replica set may have changed.
  }
  std::ranges::for_each(get_sessions(), &ReplicaSession::cancel_transfers);
}

// The copy of another generation counts as empty.
ReadCopies CatchUp::read_copies() const {
  ReadCopies copies{.all = {{own_copy_.get_stored_header()}},
                    .advertised_replicas = advertised_replicas_,
                    .witnessed_replicas = witnesses_.find_later_set(own_copy_.get_header()),
                    .clock_epoch = get_clock_epoch(context_.now.wall)};
  for (const ReplicaSession& session : get_sessions()) {
    if (const ReplicaStatus* status = session.find_status()) {
      copies.all.push_back({status->header.generation == generation_ ? status->header : LogHeader(),
                            session.get_name(), status->is_caught_up});
    }
  }
  std::ranges::sort(copies.all, {}, &ReadCopy::replica);
  return copies;
}

void CatchUp::run_promise_round() {
  // No majority of an earlier replica set may stay caught up once this one stores a state.
  if (mode_ == Mode::kRecovery || membership_.has_all_answers()) {
    for (ReplicaSession& session : get_sessions()) {
      session.revoke_other_replica_set(membership_.get_active_replicas());
    }
  }
  if (!has_read_quorum() || is_fetching()) {
    blocking_error_.reset();
    return;
  }
  if (const auto previous = std::exchange(blocking_error_, find_blocking_error()); blocking_error_) {
    mode_ = Mode::kStart;  // A refused recovery must not continue when a replica disconnects.
    if (previous != blocking_error_) {
      context_.raise_alarm("log_catch_up_blocked", *blocking_error_);
    }
    return;
  }
  if (needs_census() || is_waiting_for_topology()) {
    return;
  }
  choose_epoch();
  for (ReplicaSession& session : get_sessions()) {
    if (is_writable(session)) {
      session.send_promise_once(epoch_);
    }
  }
  if (own_copy_.is_synced() && has_quorum(std::bind_front(&CatchUp::has_promised, this))) {
    witnesses_.begin_epoch(own_copy_.get_header());
    membership_.handle_epoch_promised();
    last_store_epoch_ = epoch_;
    recovery_point_ = {};
    phase_ = Phase::kStoring;
  }
}

bool CatchUp::has_read_quorum() const {
  if (mode_ == Mode::kRecovery) {
    return std::ranges::all_of(get_sessions(), [&](const ReplicaSession& session) {
      return session.is_connected() ? session.is_refused() || session.has_answered()
                                    : connect_deadline_ == kNever;
    });
  }
  // A committed entry is on three disks, so after the loss of two it is on the own disk or on some replica.
  if (membership_.has_all_answers()) {
    return true;
  }
  // A replica that missed the new set's hello would still claim to be caught up under the old set.
  if (membership_.is_switching()) {
    return false;
  }
  // A caught-up replica has forgotten no acknowledgment, so a majority of them intersects every commit. A
  // ready owner holds every committed entry itself.
  return has_quorum([&](const ReplicaSession& session) {
    const ReplicaStatus* status = session.find_status();
    return status != nullptr &&
           (is_ready() ||
            (status->is_caught_up && status->header.replicas == membership_.get_active_replicas()));
  });
}

std::optional<std::string> CatchUp::find_blocking_error() const {
  if (is_ready()) {
    return std::nullopt;
  }
  const ReadCopies copies = read_copies();
  // A recovery accepts every risk except a tie, in which it would have to guess.
  if (auto tie = find_tied_logs(copies, own_copy_.get_header()); tie || mode_ == Mode::kRecovery) {
    return tie;
  }
  const auto risk =
      find_adoption_risk(copies, own_copy_.get_header(), membership_.get_active_replicas(), network_id_);
  return risk ? std::optional(*risk + "; correct that, or run `pomona router recover --accept-data-loss`")
              : std::nullopt;
}

void CatchUp::choose_epoch() {
  const LogHeader& staged = own_copy_.get_header();
  std::uint64_t highest_promise =
      std::max(own_copy_.get_stored_header().promised_epoch, staged.position.epoch);
  bool is_epoch_valid = epoch_ > staged.position.epoch;
  for (const ReplicaSession& session : get_sessions()) {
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
  epoch_ = std::max(highest_promise + 1, get_clock_epoch(context_.now.wall) +
                                             (mode_ == Mode::kRecovery ? kRecoveryEpochOffset : 0));
  own_copy_.write_promise(epoch_);
}

// The state includes the uncommitted updates, so that a replica that counts as caught up has every entry
// that it may have acknowledged before its restart.
void CatchUp::send_state_to_new_sessions() {
  for (ReplicaSession& session : get_sessions()) {
    if (mode_ != Mode::kRecovery && !session.has_sent_state(epoch_) && is_writable(session) &&
        !has_higher_promise(session)) {
      session.send_state(make_state_header(), own_copy_.get_written_entries());
    }
  }
}

void CatchUp::finish_store_round() {
  const auto has_stored = [&](const ReplicaSession& session) {
    return session.find_synced_index(epoch_).has_value();
  };
  if (phase_ == Phase::kStoring && has_quorum(has_stored)) {
    report_own_repair();
    if (mode_ == Mode::kRecovery && !get_sessions().empty()) {
      write_recovered_state();
    } else {
      own_copy_.write_state(make_state_header());
      witnesses_.handle_epoch_stored();
    }
    phase_ = Phase::kWritingOwnCopy;
  } else if (phase_ == Phase::kWritingOwnCopy && own_copy_.is_synced()) {
    if (!is_ready() || !is_change_unconfirmed()) {
      own_copy_.commit_updates(own_copy_.get_header().position.index);
    }
    phase_ = Phase::kEstablished;
    establishment_time_ = context_.now.monotonic;
    if (std::exchange(mode_, Mode::kReconfiguration) == Mode::kRecovery && !get_sessions().empty()) {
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
  header.epoch_starts.clear();  // The operator has given up every other branch.
  own_copy_.write_state(std::move(header));
  recovery_point_ = {get_clock_index(context_.now.wall), context_.now.monotonic};
  for (const ReadCopies copies = read_copies(); const ReadCopy& copy : copies.all) {
    recovery_point_.index = std::max(recovery_point_.index, copy.position.index);
  }
}

void CatchUp::report_own_repair() {
  const LogHeader& stored = own_copy_.get_stored_header();
  const LogHeader& adopted = own_copy_.get_header();
  was_disk_outdated_ |= !is_ready() && is_disk_outdated();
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
  return header.has_state() || (!header.is_damaged() && !is_fetching() && !blocking_error_ &&
                                has_quorum(&ReplicaSession::has_answered));
}

ReplicaNames CatchUp::find_stored_replica_set() const {
  const ReadCopies copies = read_copies();
  return find_latest_replica_set(copies, select_state(copies, own_copy_.get_header()))
      .value_or(membership_.get_active_replicas());
}

const ReplicaSession* CatchUp::find_fetching_session() const {
  const auto session = std::ranges::find_if(get_sessions(), &ReplicaSession::is_fetching);
  return session == get_sessions().end() ? nullptr : &*session;
}

bool CatchUp::has_quorum(const ReplicaMembership::SessionPredicate& predicate) const {
  return mode_ == Mode::kRecovery || std::cmp_greater_equal(std::ranges::count_if(get_sessions(), predicate),
                                                            get_majority_count(get_sessions().size()));
}

bool CatchUp::is_superseded(const ReplicaSession& session) const {
  if (!session.has_answered()) {
    return false;
  }
  const LogHeader& header = session.find_status()->header;
  constexpr Duration kMaxClockSkew = std::chrono::hours(1);
  // Only the index dates a write that preceded the replica's restart, unless it is far ahead of the clock.
  const bool has_later_index = header.position.index > recovery_point_.index &&
                               header.position.index <= get_clock_index(context_.now.wall + kMaxClockSkew);
  // A successor has a later epoch.
  const bool follows_recovery =
      header.position.epoch > own_copy_.get_header().position.epoch &&
      (has_later_index || session.find_status()->earliest_write_time > recovery_point_.time);
  const bool is_newer = header.has_state()
                            ? (header.position.epoch > last_store_epoch_ || follows_recovery) &&
                                  header.get_provenance() >= own_copy_.get_header().get_provenance()
                            : header.replica_set_epoch > last_store_epoch_;
  return header.generation > generation_ || (is_ready() && header.generation == generation_ && is_newer);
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
  return session.has_answered() && !session.find_status()->is_storage_failing && !is_superseded(session);
}

bool CatchUp::has_promised(const ReplicaSession& session) const {
  return is_writable(session) && session.find_status()->header.promised_epoch == epoch_;
}

bool CatchUp::has_higher_promise(const ReplicaSession& session) const {
  return is_writable(session) && session.find_status()->header.promised_epoch > epoch_;
}

LogHeader CatchUp::make_state_header() const {
  LogHeader header = own_copy_.get_header();
  const ReplicaNames& replicas = membership_.get_active_replicas();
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
  header.is_tail_trusted = false;
  header.witnesses = witnesses_.get_lists();
  // The witnesses store only the epoch of the set, which must exceed that of every state that they refute.
  if (!header.witnesses.former.empty()) {
    header.replica_set_epoch = epoch_;
  }
  record_lineage(header, own_copy_.get_header());
  record_epoch_start(header, mode_ == Mode::kRecovery ? LogHeader() : own_copy_.get_header());
  return header;
}

std::string CatchUp::describe_census_wait() const {
  if (can_complete_census()) {
    return "waiting for the other routers to confirm their topology records";
  }
  constexpr std::size_t kMaxNamedRouterCount = 8;
  const std::vector<std::string>& routers =
      needs_full_census() ? unread_routers_.adjacent : unread_routers_.all;
  const auto named = std::span(routers).first(std::min(routers.size(), kMaxNamedRouterCount));
  const ReplicaNames witnesses = list_usable_witnesses();
  return fmt::format(
      "waiting for routers {}{}, since {}; start {} and repair their links, or run `pomona router recover "
      "--accept-data-loss`",
      fmt::join(named, ", "), named.size() < routers.size() ? " and others" : "",
      needs_full_census() ? "the log has one replica and a former replica may have the only copy"
      : is_disk_lost()    ? "the own disk is empty or old and they may have replaced the configured replicas"
                          : "they may have replaced the configured replicas",
      witnesses.empty() ? "them"
                        : fmt::format("them, or one of the witnesses {},", fmt::join(witnesses, ", ")));
}

std::string CatchUp::describe_wait() const {
  if (blocking_error_) {
    return *blocking_error_;
  }
  if (const ReplicaSession* source = find_fetching_session()) {
    return fmt::format("fetching the saved requests from replica {}", source->get_name());
  }
  const bool is_reading = phase_ == Phase::kPromising && !has_read_quorum();
  if (phase_ == Phase::kPromising && !is_reading && needs_census()) {
    return describe_census_wait();
  }
  if (!is_reading && is_waiting_for_topology()) {
    return "waiting for the topology records of the other routers";
  }
  ReplicaNames pending_names;
  for (const ReplicaSession& session : get_sessions()) {
    const bool has_written =
        phase_ == Phase::kPromising ? has_promised(session) : session.find_synced_index(epoch_).has_value();
    if (phase_ != Phase::kWritingOwnCopy && !(is_reading ? session.has_answered() : has_written)) {
      pending_names.push_back(session.is_refused()
                                  ? fmt::format("{} ({})", session.get_name(), session.describe_failure())
                                  : session.get_name());
    }
  }
  return pending_names.empty() ? "waiting for the own disk"
                               : fmt::format("waiting for replicas {}", fmt::join(pending_names, ", "));
}

}  // namespace pomona
