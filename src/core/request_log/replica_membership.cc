#include "core/request_log/replica_membership.h"

#include <fmt/format.h>

#include <ranges>

namespace pomona {
namespace {

ReplicaNames list_sorted_names(std::span<const ReplicaSession> sessions) {
  ReplicaNames names;
  std::ranges::transform(sessions, std::back_inserter(names), &ReplicaSession::get_name);
  std::ranges::sort(names);
  return names;
}

}  // namespace

ReplicaMembership::ReplicaMembership(Context& context, std::string owner, const ReplicaNames& replicas)
    : context_(context),
      owner_(std::move(owner)),
      configured_(replicas),
      accepted_(replicas),
      addressed_(replicas.begin(), replicas.end()) {
  add_sessions(replicas);
  active_ = list_sorted_names(sessions_);
}

void ReplicaMembership::set_configured_replicas(const ReplicaNames& replicas) {
  configured_ = replicas;
  addressed_.insert(replicas.begin(), replicas.end());
  add_sessions(replicas);
  context_.output.has_new_replica_names = true;
  if (!is_switching()) {
    reset_state();
  }
}

bool ReplicaMembership::activate_replicas(const ReplicaNames& replicas) {
  if (std::ranges::is_permutation(replicas, active_)) {
    return false;
  }
  add_sessions(replicas);
  std::ranges::for_each(sessions_, &ReplicaSession::cancel_transfers);
  std::ranges::rotate(sessions_, sessions_.begin() + std::ssize(active_));
  const auto inactive = std::ranges::stable_partition(
      sessions_, [&](const ReplicaSession& session) { return contains_name(replicas, session.get_name()); });
  std::ranges::sort(sessions_.begin(), inactive.begin(), {}, &ReplicaSession::get_name);
  active_ = list_sorted_names({sessions_.begin(), inactive.begin()});
  context_.output.has_new_replica_names = true;
  reset_state();
  return true;
}

bool ReplicaMembership::advance_change(const SessionPredicate& is_writable,
                                       const SessionPredicate& is_available, bool has_witnesses) {
  if (const auto* switching = std::get_if<Switching>(&state_)) {
    const bool can_continue =
        std::ranges::is_permutation(configured_, active_) &&
        std::ranges::all_of(subtract_names(active_, switching->omitted),
                            [&](const std::string& name) { return is_available(*find_session(name)); });
    return !can_continue && activate_replicas(ReplicaNames(switching->previous));
  }
  auto* probing = std::get_if<Probing>(&state_);
  if (probing == nullptr) {
    return false;
  }
  Switching switching{active_, has_witnesses ? list_omissible_replicas(is_available) : ReplicaNames()};
  if (!probe_replicas(subtract_names(configured_, switching.omitted), *probing, is_writable)) {
    return false;
  }
  activate_replicas(configured_);
  state_ = std::move(switching);
  return true;
}

void ReplicaMembership::handle_epoch_promised() {
  if (is_switching()) {
    reset_state();
  }
}

void ReplicaMembership::reset_state() {
  state_ = std::ranges::is_permutation(configured_, active_) ? State(Stable{}) : Probing{};
}

bool ReplicaMembership::has_all_answers() const {
  const auto* switching = std::get_if<Switching>(&state_);
  return std::ranges::all_of(get_active_sessions(), [&](const ReplicaSession& session) {
    return session.has_answered() ||
           (switching != nullptr && contains_name(switching->omitted, session.get_name()));
  });
}

// Returns none unless the change gains a quorum.
ReplicaNames ReplicaMembership::list_omissible_replicas(const SessionPredicate& is_available) const {
  ReplicaNames omitted = active_;
  std::erase_if(omitted, [&](const std::string& name) { return is_available(*find_session(name)); });
  const bool has_quorum = active_.size() - omitted.size() >= get_majority_count(active_.size());
  std::erase_if(omitted, [&](const std::string& name) { return !contains_name(configured_, name); });
  return has_quorum || configured_.size() - omitted.size() < get_majority_count(configured_.size())
             ? ReplicaNames()
             : omitted;
}

bool ReplicaMembership::probe_replicas(const ReplicaNames& replicas, Probing& probing,
                                       const SessionPredicate& is_writable) {
  const auto sessions = replicas | std::views::transform([&](const auto& name) -> ReplicaSession& {
                          return *find_session(name);
                        });
  if (!std::ranges::all_of(sessions, is_writable)) {
    probing = {};
    return false;
  }
  if (std::exchange(probing.probed, replicas) != replicas) {
    std::ranges::for_each(sessions, &ReplicaSession::send_probe);
  }
  return std::ranges::none_of(sessions, &ReplicaSession::has_unanswered_probe);
}

void ReplicaMembership::add_sessions(const ReplicaNames& replicas) {
  for (const std::string& replica : subtract_names(replicas, list_sorted_names(sessions_))) {
    sessions_.emplace_back(context_, counters_, SessionId{owner_, replica});
  }
}

void ReplicaMembership::remove_unused_sessions() {
  if (is_switching()) {
    return;
  }
  const ReplicaNames inactive = list_sorted_names(get_sessions().subspan(active_.size()));
  for (const std::string& replica : subtract_names(inactive, configured_)) {
    const auto session = std::ranges::find(sessions_, replica, &ReplicaSession::get_name);
    session->close_session();
    sessions_.erase(session);
    context_.output.has_new_replica_names = true;
  }
}

ReplicaNames ReplicaMembership::list_dialed_replicas() const {
  ReplicaNames names = configured_;
  for (const auto sessions : {get_active_sessions(), get_sessions().subspan(active_.size())}) {
    std::ranges::copy_if(subtract_names(list_sorted_names(sessions), configured_), std::back_inserter(names),
                         [&](const std::string& name) { return addressed_.contains(name); });
  }
  return names;
}

const ReplicaSession* ReplicaMembership::find_session(const std::string& replica) const {
  const auto session = std::ranges::find(sessions_, replica, &ReplicaSession::get_name);
  return session != sessions_.end() ? &*session : nullptr;
}

ReplicaSession* ReplicaMembership::find_session(const std::string& replica) {
  return const_cast<ReplicaSession*>(std::as_const(*this).find_session(replica));
}

std::optional<std::string> ReplicaMembership::find_unsafe_change(const ReplicaNames& replicas,
                                                                 const SessionPredicate& is_available) const {
  const ReplicaNames& serving = is_switching() ? std::get<Switching>(state_).previous : active_;
  if (std::ranges::is_permutation(replicas, serving)) {
    return std::nullopt;  // `replicas` withdraws a pending change.
  }
  const ReplicaNames removed = subtract_names(configured_, replicas);
  if (removed.size() > 1) {
    return fmt::format("the change removes {}; replace one replica at a time", fmt::join(removed, ", "));
  }
  const auto is_name_available = [&](const std::string& name) { return is_available(*find_session(name)); };
  // Until the change completes, a start on an empty disk would take several empty replicas for a new network.
  if (serving.size() == 1 && replicas.size() > 1 && !contains_name(replicas, serving.front()) &&
      is_name_available(serving.front())) {
    return fmt::format("{} is the only replica; add the new ones first, and then remove it", serving.front());
  }
  if (const ReplicaNames leaving = subtract_names(serving, replicas);
      leaving.size() > 1 && !std::ranges::includes(subtract_names(serving, configured_), leaving) &&
      std::ranges::any_of(leaving, is_name_available)) {
    return fmt::format("with the pending change it removes {}; complete or revert that change first",
                       fmt::join(leaving, ", "));
  }
  // The new set needs an answer from every member, unless it restores the quorum. So one of two unreachable
  // replicas may be replaced.
  ReplicaNames disconnected = configured_;
  std::erase_if(disconnected, is_name_available);
  if (!disconnected.empty() && (removed.empty() || !contains_name(disconnected, removed.front()))) {
    return fmt::format("replicas {} are not connected; restore or replace them first",
                       fmt::join(disconnected, ", "));
  }
  return std::nullopt;
}

}  // namespace pomona
