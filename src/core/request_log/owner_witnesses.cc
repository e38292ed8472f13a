#include "core/request_log/owner_witnesses.h"

namespace pomona {
namespace {

// A start needs one witness, and a change needs all.
constexpr std::size_t kMinWitnessCount = 2;
constexpr std::size_t kMaxWitnessCount = 4;

void merge_names(ReplicaNames& names, const ReplicaNames& added_names) {
  std::ranges::copy(subtract_names(added_names, names), std::back_inserter(names));
  std::ranges::sort(names);
}

// Whether a read quorum of `former` may be unaware of a state that a majority of `current` has stored.
bool may_miss_change(const ReplicaNames& former, const ReplicaNames& current) {
  return subtract_names(former, current).size() >= get_majority_count(former.size()) ||
         subtract_names(current, former).size() >= get_majority_count(current.size());
}

}  // namespace

OwnerWitnesses::OwnerWitnesses(const RouterSettings& settings, const ReplicaMembership& membership)
    : membership_(membership), name_(settings.name) {
  set_neighbors(settings);
}

bool OwnerWitnesses::set_neighbors(const RouterSettings& settings) {
  std::set<std::string> neighbors;
  for (const LinkSettings& link : settings.links) {
    neighbors.insert(link.neighbor);
  }
  return std::exchange(neighbors_, neighbors) != neighbors;
}

bool OwnerWitnesses::set_witness_neighbors(const std::string& witness, ReplicaNames neighbors) {
  const auto previous = std::exchange(witness_neighbors_, {witness, std::move(neighbors)});
  return previous != witness_neighbors_;
}

void OwnerWitnesses::handle_witnessed_set(const std::string& router, const wire::WitnessedSet& set) {
  if (std::ranges::all_of(set.replicas(), is_valid_name)) {
    witnessed_sets_[router] = set;
  }
}

// The own neighbors come first, then the present witnesses that a replica still has a link to, then the
// neighbors of adjacent replicas and of the others. A replica that lists none may have a link to any witness.
ReplicaNames OwnerWitnesses::choose_witnesses(const LogHeader& previous) const {
  const ReplicaNames& replicas = membership_.get_active_replicas();
  ReplicaNames witnesses;
  const auto add_candidates = [&](const auto& candidates, std::size_t max_count) {
    for (const std::string& name : candidates) {
      if (!replicas.empty() && witnesses.size() < max_count && name != name_ &&
          !contains_name(replicas, name) && !contains_name(witnesses, name)) {
        witnesses.push_back(name);
      }
    }
  };
  add_candidates(neighbors_, kMaxWitnessCount);
  ReplicaNames unlisted_witnesses = previous.witnesses.current;
  bool has_all_lists = true;
  for (const ReplicaSession& session : membership_.get_active_sessions()) {
    unlisted_witnesses = subtract_names(std::move(unlisted_witnesses), session.get_neighbors());
    has_all_lists = has_all_lists && !session.get_neighbors().empty();
  }
  add_candidates(subtract_names(previous.witnesses.current, unlisted_witnesses), kMinWitnessCount);
  for (const bool is_adjacent : {true, false}) {
    for (const ReplicaSession& session : membership_.get_active_sessions()) {
      if (neighbors_.contains(session.get_name()) == is_adjacent) {
        add_candidates(session.get_neighbors(), kMinWitnessCount);
      }
    }
  }
  // An only witness may be a cut vertex. A second one behind it tells a start that more routers exist.
  if (witnesses.size() == 1 && witnesses.front() == witness_neighbors_.first) {
    add_candidates(witness_neighbors_.second, kMinWitnessCount);
  }
  if (!has_all_lists) {
    add_candidates(unlisted_witnesses, kMinWitnessCount);
  }
  std::ranges::sort(witnesses);
  return witnesses;
}

void OwnerWitnesses::begin_epoch(const LogHeader& previous) {
  lists_ = list_uninformed_witnesses(previous).empty() ? WitnessLists() : previous.witnesses;
  lists_.current = choose_witnesses(previous);
  merge_names(sent_witnesses_, previous.witnesses.current);
  if (const ReplicaNames& replicas = membership_.get_active_replicas();
      previous.replicas != replicas && !sent_witnesses_.empty() &&
      (may_miss_change(previous.replicas, replicas) ||
       !std::ranges::all_of(membership_.get_active_sessions(), &ReplicaSession::has_answered))) {
    // One list can stand for several sets only if one uninformed replica is a read quorum of none.
    const bool is_mergeable =
        lists_.former.empty() || std::min(lists_.former_replicas.size(), previous.replicas.size()) > 1;
    merge_names(lists_.former, sent_witnesses_);
    merge_names(lists_.former_replicas, previous.replicas);
    if (!is_mergeable) {
      lists_.former_replicas.clear();
    }
  }
  merge_names(sent_witnesses_, lists_.current);
}

bool OwnerWitnesses::has_stored_set(const std::string& router, const LogHeader& state) const {
  const auto entry = witnessed_sets_.find(router);
  return entry != witnessed_sets_.end() && entry->second.origin_epoch() == state.origin_epoch &&
         entry->second.epoch() >= state.replica_set_epoch;
}

ReplicaNames OwnerWitnesses::list_uninformed_witnesses(const LogHeader& state) const {
  if (state.replica_set_epoch == 0) {
    return state.witnesses.former;  // A withdrawal has no epoch of its own yet.
  }
  // A removed replica erases its copy before it stores the set.
  const auto is_replica_informed = [&](const std::string& replica) {
    if (!contains_name(state.replicas, replica)) {
      return has_stored_set(replica, state);
    }
    const ReplicaSession* session = membership_.find_session(replica);
    return session != nullptr && session->find_synced_index(state.position.epoch).has_value();
  };
  const ReplicaNames& replicas = state.witnesses.former_replicas;
  const std::ptrdiff_t informed_count = std::ranges::count_if(replicas, is_replica_informed);
  if (waived_epoch_ == state.replica_set_epoch ||
      (informed_count > 0 && informed_count + 1 >= std::ssize(replicas))) {
    return {};
  }
  ReplicaNames witnesses = state.witnesses.former;
  std::erase_if(witnesses, [&](const std::string& witness) { return has_stored_set(witness, state); });
  return witnesses;
}

bool OwnerWitnesses::has_read_witness(const LogHeader& state) const {
  return std::ranges::any_of(state.witnesses.current,
                             [&](const std::string& witness) { return read_routers_.contains(witness); });
}

std::optional<ReplicaNames> OwnerWitnesses::find_later_set(const LogHeader& state) const {
  std::optional<ReplicaNames> replicas;
  std::uint64_t latest_epoch = state.position.epoch;
  for (const auto& [witness, set] : witnessed_sets_) {
    if (state.has_state() && set.origin_epoch() == state.origin_epoch && set.epoch() > latest_epoch) {
      latest_epoch = set.epoch();
      replicas.emplace(set.replicas().begin(), set.replicas().end());
    }
  }
  return replicas;
}

}  // namespace pomona
