#include "verify/checks/live_audit.h"

#include <fmt/core.h>

#include "verify/access/fan_out.h"
#include "verify/checks/drained_standby.h"
#include "verify/checks/graph_discovery.h"

namespace pomona::verify {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(200);
// A link that has been repaired stays down for at most its damping and one reconnection.
constexpr Duration kMaxLinkUpDelay = std::chrono::milliseconds(3500);
// An unfinished write looks like a leak until its timeout.
constexpr Duration kConfirmationTime = Timers{}.request_timeout + std::chrono::seconds(1);
// Equal digests vouch for a database. After this many audits without them, it is read in full.
constexpr std::size_t kMaxDigestMismatchCount = 3;

using Statuses = std::vector<QueryResult<StatusView>>;

class LiveAuditor {
 public:
  LiveAuditor(RouterAccess& access, std::span<const std::string> routers, const LiveAuditOptions& options)
      : access_(access), routers_(routers), options_(options), waits_(options.wait_timeout.has_value()) {}

  LiveAudit run_audits() {
    for (;; run_for(access_, kPollInterval)) {
      now_ = access_.get_time();
      const Duration elapsed = now_ - start_;
      const Statuses statuses = query_routers<StatusView>(access_, &RouterAccess::fetch_status, routers_);
      record_statuses(statuses);
      has_timed_out_ = elapsed >= options_.wait_timeout.value_or(kConfirmationTime);
      const bool awaits_links =
          elapsed < kMaxLinkUpDelay &&
          std::ranges::any_of(
              statuses,
              [](const auto& status) { return status && status->up_link_count < status->link_count; });
      if (waits_ && !has_timed_out_ && (awaits_links || !moving_routers_.empty())) {
        continue;
      }
      LiveAudit audit = run_audit(statuses);
      // A router that has been silent since P4's deadline is not merely starting.
      const std::size_t final_count =
          !waits_ || elapsed >= kConvergenceDeadline ? audit.unanswered_routers.size() : 0;
      if (has_timed_out_) {
        add_confirmed_findings(audit.violations);
      }
      if ((has_timed_out_ && audit.violations.size() > final_count) ||
          (suspects_.empty() && audit.violations.size() == final_count)) {
        return audit;
      }
    }
  }

 private:
  struct TunnelState {
    UnixTime path_changed;
    UnixTime seen_since;  // On the auditor's clock.
  };

  // A finding that has been in every audit since `seen_since`.
  struct Suspect {
    Violation finding;
    UnixTime seen_since;
  };

  // A change of the topology starts new moves, so until its timeout a wait starts again.
  void record_statuses(const Statuses& statuses) {
    std::vector<std::uint64_t> digests;
    for (const auto& status : statuses) {
      digests.push_back(status ? status->topology_digest : 0);
    }
    if (std::exchange(topology_digests_, digests) != digests) {
      topology_changed_ = now_;
      if (waits_ && !has_timed_out_) {
        moving_routers_ = {routers_.begin(), routers_.end()};
        admits_suspects_ = true;
        matched_routers_.clear();
      }
    }
    for (std::size_t index = 0; index < statuses.size(); ++index) {
      if (!statuses[index] || !statuses[index]->has_pending_moves) {
        moving_routers_.erase(routers_[index]);
      }
    }
  }

  // A router without a status is not asked again, since each query would time out.
  LiveAudit run_audit(const Statuses& statuses) {
    LiveAudit audit{.router_count = routers_.size()};
    ViolationLog certain(std::numeric_limits<std::size_t>::max());
    ViolationLog suspected(std::numeric_limits<std::size_t>::max());
    ViolationLog unsettled(std::numeric_limits<std::size_t>::max());
    std::vector<std::string> answering;
    for (std::size_t index = 0; index < routers_.size(); ++index) {
      (statuses[index] ? answering : audit.unanswered_routers).push_back(routers_[index]);
      if (statuses[index]) {
        audit.up_tunnel_count += statuses[index]->up_tunnel_count;
        audit.down_tunnel_count += statuses[index]->down_tunnel_count;
      } else {
        certain.add_violation(kLiveness,
                              routers_[index] + " does not answer: " + statuses[index].error().message);
      }
    }
    const NetworkGraph graph = discover_graph(access_, answering);
    AuditOptions options{.is_router_expected = std::vector<bool>(graph.get_router_count()),
                         .requires_exact_databases = false};
    for (const std::string& router : answering) {
      options.is_router_expected[graph.find_router(router).value()] = true;
    }
    const NetworkSnapshot snapshot =
        collect_snapshot(access_, graph, options.is_router_expected, sampled_routers_);
    audit_routers(graph, snapshot, options, certain);
    // Requests do not change the topology, but faults do, and only a wait outlasts those.
    audit_topology(graph, snapshot, options, waits_ ? unsettled : suspected);
    dismiss_released_leaks(audit_tunnels(graph, snapshot, suspected));
    audit_moves(graph, snapshot, suspected);
    audit.down_link_count = audit_coverage(graph, snapshot, certain);
    if (waits_) {
      audit_bandwidth_records(graph, snapshot, suspected);
      audit_digests(graph, snapshot, unsettled);
    }
    for (const std::string& router : moving_routers_) {
      unsettled.add_violation(kLiveness, router + " is still moving tunnels");
    }
    audit.violations = certain.get_violations();
    update_suspects(unsettled, suspected, audit.violations);
    sample_mismatched_databases();
    return audit;
  }

  // A client that keeps adding and deleting one tunnel has a setup in flight in every audit. A suspect is
  // dismissed only if the events show both its release and a committed write that used the link.
  void dismiss_released_leaks(const LeakMessages& leaks) {
    std::set<std::string> routers;
    std::set<std::string> messages;
    for (const Suspect& suspect : suspects_) {
      messages.insert(suspect.finding.message);
    }
    for (const auto& [key, leak] : leaks) {
      if (messages.contains(leak.message)) {
        routers.insert({key.router, leak.head_end});
      }
    }
    fetch_new_events(routers);
    // Only the events of present suspects are kept for the next audit.
    const auto released = std::exchange(released_reservations_, {});
    const auto written = std::exchange(written_hops_, {});
    for (const auto& [key, leak] : leaks) {
      const bool is_released = messages.contains(leak.message) && released.contains(key);
      const bool is_written = messages.contains(leak.message) && written.contains({key.tunnel, key.link});
      if (is_released && is_written) {
        messages.erase(leak.message);
      } else if (is_released) {
        released_reservations_.insert(key);
      } else if (is_written) {
        written_hops_.emplace(key.tunnel, key.link);
      }
    }
    std::erase_if(suspects_,
                  [&](const Suspect& suspect) { return !messages.contains(suspect.finding.message); });
  }

  void fetch_new_events(const std::set<std::string>& routers) {
    std::size_t pending_count = routers.size();
    for (const std::string& router : routers) {
      std::uint64_t& last_number = last_event_numbers_.try_emplace(router, UINT64_MAX).first->second;
      access_.fetch_events(router, last_number, [&](QueryResult<EventPage> result) {
        --pending_count;
        const EventPage page = std::move(result).value_or(EventPage{.last_number = last_number});
        last_number = page.last_number;
        for (const RecordedEvent& recorded : page.events) {
          record_event(router, recorded.event);
        }
      });
    }
    run_until_done(access_, [&] { return pending_count == 0; });
  }

  void record_event(const std::string& router, const Event& event) {
    if (const auto* change = std::get_if<LedgerEvent>(&event);
        change != nullptr && change->bandwidth_mbps == 0) {
      released_reservations_.insert({router, change->link, change->tunnel});
    }
    if (const auto* tunnel = std::get_if<TunnelEvent>(&event); tunnel != nullptr &&
                                                               tunnel->state == pomona::TunnelState::kUp &&
                                                               tunnel->cause == ChangeCause::kRequest) {
      for (const auto* path : {&tunnel->path, &tunnel->standby_path}) {
        for (const std::string& link : *path) {
          written_hops_.emplace(make_tunnel_id(make_router_id(router), tunnel->name), make_link_id(link));
        }
      }
    }
  }

  // Each finding of `unsettled` becomes a suspect. Writes keep causing those of `suspected`, so they do only
  // in the first audit of a wait.
  void update_suspects(const ViolationLog& unsettled, const ViolationLog& suspected,
                       std::vector<Violation>& violations) {
    absl::flat_hash_map<std::string, UnixTime> start_times;
    for (Suspect& suspect : std::exchange(suspects_, {})) {
      start_times.emplace(std::move(suspect.finding.message), suspect.seen_since);
    }
    const bool should_have_settled = has_timed_out_ && now_ - topology_changed_ >= kConfirmationTime;
    for (const ViolationLog* log : {&unsettled, &suspected}) {
      for (const Violation& finding : log->get_violations()) {
        // The totals in a P1 message change under load, but one answer is consistent in itself.
        if (finding.promise == kNoOverbooking || (log == &unsettled && should_have_settled)) {
          violations.push_back(finding);
        } else if (const auto known = start_times.find(finding.message); known != start_times.end()) {
          suspects_.push_back({finding, known->second});
        } else if (admits_suspects_ || (log == &unsettled && !is_past_confirmation())) {
          suspects_.push_back({finding, now_});
        }
      }
    }
    admits_suspects_ = false;
  }

  [[nodiscard]] bool is_past_confirmation() const {
    return now_ - start_ >= options_.wait_timeout.value_or(Duration()) + kConfirmationTime;
  }

  // A suspect is confirmed once it has lasted for kConfirmationTime since the last change of the topology.
  void add_confirmed_findings(std::vector<Violation>& violations) const {
    const Duration duration =
        options_.wait_timeout == Duration::zero() ? Duration::zero() : kConfirmationTime;
    for (const auto& [finding, seen_since] : suspects_) {
      if (now_ - std::max(seen_since, topology_changed_) >= duration) {
        violations.push_back(finding);
      } else if (is_past_confirmation() && now_ - seen_since >= 2 * duration) {
        violations.push_back(
            {std::string(kLiveness),
             "the topology keeps changing, so this finding is unconfirmed: " + finding.message});
        return;
      }
    }
  }

  // A tunnel is at rest once it has kept its path for P3's deadline, or a client has written it.
  void audit_moves(const NetworkGraph& graph, const NetworkSnapshot& snapshot, ViolationLog& log) {
    const UnixTime now = access_.get_time();
    absl::flat_hash_map<TunnelId, TunnelState> recent_moves;
    for (RouterIndex router = 0; router < snapshot.size(); ++router) {
      for (const TunnelView& view : snapshot[router].get_tunnels()) {
        const TunnelId id = graph.get_tunnel_id(router, view.name);
        TunnelState state{view.path_changed, now};
        if (const auto known = recent_moves_.find(id); known != recent_moves_.end()) {
          state.seen_since = known->second.path_changed == view.path_changed ? known->second.seen_since : now;
        }
        if (std::min(view.path_changed, state.seen_since) + kRerouteDeadline > now) {
          log.add_violation(kLiveness, fmt::format("{} keeps moving at revision {}",
                                                   graph.format_tunnel(router, view.name), view.revision));
          recent_moves[id] = state;
        }
      }
    }
    recent_moves_ = std::move(recent_moves);
  }

  // Reports what the audit could not see, and what is not up. Returns the number of links that are down.
  std::size_t audit_coverage(const NetworkGraph& graph, const NetworkSnapshot& snapshot,
                             ViolationLog& log) const {
    const std::set<std::string_view> listed_routers(routers_.begin(), routers_.end());
    const ReportedLinks links(graph, snapshot);
    const std::set<TunnelName> drain_blocked_names = options_.requires_all_up
                                                         ? list_drain_blocked_standbys(graph, snapshot, links)
                                                         : std::set<TunnelName>();
    for (RouterIndex router = 0; router < snapshot.size(); ++router) {
      const std::string& name = graph.get_router_name(router);
      if (!listed_routers.contains(name) && !options_.absent_routers.contains(name)) {
        log.add_violation(kLiveness,
                          name + " is in the network but not in the inventory, so it is not checked");
      }
      for (const TunnelView& view : snapshot[router].get_tunnels()) {
        if (options_.requires_all_up && !view.is_up) {
          log.add_violation(kAllUp, fmt::format("{} is down: {}", graph.format_tunnel(router, view.name),
                                                view.reason.value_or(Reason()).message));
        } else if (options_.requires_all_up && view.standby_reason &&
                   !drain_blocked_names.contains({name, view.name})) {
          log.add_violation(kAllUp,
                            fmt::format("{} has no standby path: {}", graph.format_tunnel(router, view.name),
                                        view.standby_reason->message));
        }
      }
    }
    const auto is_down = [&](DirectionIndex direction) {
      return links.find_view(direction) != nullptr && !links.is_up(direction);
    };
    std::size_t down_link_count = 0;
    for (DirectionIndex direction = 0; direction < graph.get_direction_count(); direction += 2) {
      if (is_down(direction) || is_down(get_reverse_direction(direction))) {
        ++down_link_count;
        if (options_.requires_all_up) {
          log.add_violation(kAllUp, fmt::format("link {} is down", graph.get_link(direction).name));
        }
      }
    }
    return down_link_count;
  }

  // Under churn the digests are never all equal at once, but each is equal to a sampled one now and then.
  void audit_digests(const NetworkGraph& graph, const NetworkSnapshot& snapshot, ViolationLog& log) {
    std::set<std::uint64_t> sampled_digests;
    for (const RouterSnapshot& state : snapshot) {
      if (state.database) {
        sampled_digests.insert({state.database->digest, state.status->database_digest});
      }
    }
    for (RouterIndex router = 0; router < snapshot.size(); ++router) {
      const RouterSnapshot& state = snapshot[router];
      const std::string& name = graph.get_router_name(router);
      if (!state.status || state.database || sampled_digests.contains(state.status->database_digest)) {
        matched_routers_.insert(name);
        mismatch_counts_.erase(name);
      } else if (!matched_routers_.contains(name)) {
        ++mismatch_counts_[name];
        log.add_violation(kOneMap, name + ": the database differs from those that were read in full");
      }
    }
  }

  // The findings in a database that is read for the first time need a first audit of their own.
  void sample_mismatched_databases() {
    for (const auto& [router, count] : mismatch_counts_) {
      if (count >= kMaxDigestMismatchCount && sampled_routers_.insert(router).second) {
        admits_suspects_ = true;
      }
    }
  }

  RouterAccess& access_;
  std::span<const std::string> routers_;
  LiveAuditOptions options_;
  bool waits_;
  UnixTime start_ = access_.get_time();
  UnixTime now_;  // The start of the current round of queries.
  bool has_timed_out_ = false;
  std::vector<std::uint64_t> topology_digests_;
  UnixTime topology_changed_;
  std::set<std::string> moving_routers_;  // Each has had pending moves in every status.
  std::vector<Suspect> suspects_;
  bool admits_suspects_ = true;
  std::map<std::string, std::uint64_t> last_event_numbers_;  // By router.
  std::set<ReservationKey> released_reservations_;
  std::set<std::pair<TunnelId, LinkId>> written_hops_;
  absl::flat_hash_map<TunnelId, TunnelState> recent_moves_;
  std::set<std::string> matched_routers_;
  std::map<std::string, std::size_t> mismatch_counts_;
  std::set<std::string> sampled_routers_;
};

}  // namespace

LiveAudit audit_live_network(RouterAccess& access, std::span<const std::string> routers,
                             const LiveAuditOptions& options) {
  return LiveAuditor(access, routers, options).run_audits();
}

}  // namespace pomona::verify
