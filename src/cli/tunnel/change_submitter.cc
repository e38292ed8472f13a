#include "cli/tunnel/change_submitter.h"

#include <ranges>

#include "cli/tunnel/backup_paths.h"
#include "cli/tunnel/change_requests.h"
#include "cli/tunnel/pair_feasibility.h"
#include "cli/tunnel/refused_restores.h"
#include "cli/tunnel/restore_holds.h"

namespace pomona {
namespace {

constexpr int kMaxAttemptCount = 3;
constexpr Duration kRetryDelay = std::chrono::seconds(1);

struct Request : RouterRequest {
  Request(const std::string& router, Command router_command)
      : RouterRequest{router, std::move(router_command)} {}

  bool has_unknown_attempt = false;
};

ChangeError make_change_error(const Request& request) {
  const CommandError& error = request.reply.error();
  return {error, request.has_unknown_attempt && is_outcome_unknown(error.code)};
}

class ChangeSubmitter {
 public:
  ChangeSubmitter(ChangeTarget& target, ChangeJob& job, RouterErrors& unanswered)
      : target_(target),
        job_(job),
        plan_(job.plan),
        network_(job.network),
        options_(job.options),
        unanswered_(unanswered),
        total_count_(plan_.confirmations.size() + plan_.deletions.size()) {
    for (const auto& wave : plan_.waves) {
      total_count_ += wave.size();
    }
  }

  void submit_deletions(std::span<const TunnelName> tunnels) {
    std::vector<Request> requests;
    for (const TunnelName& tunnel : tunnels) {
      requests.emplace_back(tunnel.head_end, DeleteTunnel{tunnel.name, network_.tunnels.at(tunnel).revision});
    }
    complete_requests(requests);
    for (std::size_t index = 0; index < tunnels.size(); ++index) {
      if (const Reply& reply = requests[index].reply; !reply && reply.error().code != ErrorCode::kNotFound) {
        results_.deletion_errors.emplace(tunnels[index], make_change_error(requests[index]));
      }
    }
    report_progress(tunnels.size());
  }

  void submit_wave(std::span<const Submission> wave) {
    ++wave_number_;
    std::vector<Submission> submissions;
    std::vector<Request> requests;
    for (Submission submission : wave) {
      if (results_.row_errors.contains(submission.row_index)) {
        continue;  // The first write of this row has failed.
      }
      if (must_defer(submission)) {
        results_.row_errors[submission.row_index] = {
            {ErrorCode::kRefused, "the row has no free path that is safe for the working tunnels"}};
        continue;
      }
      if (const auto revision = provisional_revisions_.find(submission.row_index);
          revision != provisional_revisions_.end()) {
        submission.expected_revision = revision->second;
      }
      submissions.push_back(submission);
      requests.emplace_back(plan_.rows[submission.row_index].request.head_end,
                            make_write_request(plan_, submission, options_));
    }
    complete_requests(requests);
    for (std::size_t index = 0; index < requests.size(); ++index) {
      accept_saved_values(submissions[index], requests[index]);
      record_reply(submissions[index], requests[index]);
    }
    delete_provisional_tunnels();
    report_progress(wave.size());
  }

  // No order of the waves suits every table. So a refused row is repeated if a row that diverse_from connects
  // with it has been saved since, or if its wave or a later one has changed a saved tunnel.
  void repeat_blocked_rows() {
    if (results_.row_errors.empty()) {
      return;
    }
    if (!job_.groups) {
      job_.groups = find_diversity_groups(plan_, network_);
    }
    const DiversityGroups& groups = *job_.groups;
    repeat_unblocked_rows(groups);
    repeat_mutual_pairs(/*holds_down=*/false);
    repeat_mutual_pairs(/*holds_down=*/true);
    repeat_unblocked_rows(groups);
  }

  // Returns whether it has written a row.
  bool repeat_refused_restores(bool allows_preemption) {
    std::vector<std::vector<Submission>> waves = plan_.waves;
    for (std::vector<Submission>& wave : waves) {
      std::erase_if(wave, [this](const Submission& submission) {
        return submission.mode != RestoreMode::kFreePathOnly || !can_repeat(submission.row_index) ||
               submission.omits_partner;
      });
    }
    choose_restore_modes(target_, job_, allows_preemption, waves, results_);
    repeat_waves(waves);
    return !std::ranges::all_of(waves, &std::vector<Submission>::empty);
  }

  ChangeResults& get_results() { return results_; }

 private:
  [[nodiscard]] TunnelName get_tunnel_name(std::size_t row_index) const {
    return {plan_.rows[row_index].request.head_end, plan_.rows[row_index].request.name};
  }

  // A held tunnel may preempt with the help of what a row releases, or because a row has taken its free path.
  // So the first write waits for plan_releases, which checks that.
  [[nodiscard]] bool must_defer(const Submission& submission) const {
    return submission.mode == RestoreMode::kFreePathOnly && !plan_.held_tunnels.empty() &&
           !submission.omits_partner && !provisional_revisions_.contains(submission.row_index) &&
           !submission.is_checked;
  }

  // A row whose new partner was refused is invalid.
  [[nodiscard]] bool can_repeat(std::size_t row_index) const {
    const auto error = results_.row_errors.find(row_index);
    return error != results_.row_errors.end() && !error->second.may_have_effect &&
           (error->second.code == ErrorCode::kRefused || error->second.code == ErrorCode::kInvalidRequest);
  }

  void repeat_waves(std::span<const std::vector<Submission>> waves) {
    for (const Submission& submission : waves | std::views::join) {
      results_.row_errors.erase(submission.row_index);
      ++total_count_;
    }
    for (const std::vector<Submission>& wave : waves) {
      if (!wave.empty()) {
        submit_wave(wave);
      }
    }
  }

  // It ends, since each round needs a row that was saved in the round before.
  void repeat_unblocked_rows(const DiversityGroups& groups) {
    const auto get_group = [&](std::size_t row_index) {
      return groups.group_indexes.at(get_tunnel_name(row_index));
    };
    while (true) {
      std::vector<std::size_t> last_saved_waves(groups.group_count);
      std::size_t last_release_wave = 0;
      for (const auto& [row_index, wave_number] : last_waves_) {
        if (results_.row_errors.contains(row_index) || !needs_path(plan_.rows[row_index].request, network_)) {
          continue;
        }
        std::size_t& last_saved_wave = last_saved_waves[get_group(row_index)];
        last_saved_wave = std::max(last_saved_wave, wave_number);
        if (network_.tunnels.contains(get_tunnel_name(row_index))) {
          last_release_wave = std::max(last_release_wave, wave_number);
        }
      }
      std::vector<std::vector<Submission>> waves = plan_.waves;
      for (std::vector<Submission>& wave : waves) {
        std::erase_if(wave, [&](const Submission& submission) {
          const std::size_t last_wave = last_waves_.at(submission.row_index);
          return !can_repeat(submission.row_index) ||
                 (last_saved_waves[get_group(submission.row_index)] < last_wave &&
                  last_release_wave < last_wave);
        });
      }
      if (std::ranges::all_of(waves, &std::vector<Submission>::empty)) {
        return;
      }
      repeat_waves(waves);
    }
  }

  // Returns the rows of each saved tunnel that was refused, and of the new tunnel with which it names each
  // other, if that was refused too or, with `includes_created`, has been created.
  [[nodiscard]] std::vector<std::pair<Submission, Submission>> list_mutual_pairs(
      bool includes_created) const {
    std::map<TunnelName, Submission> candidates;
    for (Submission submission : plan_.waves | std::views::join) {
      const auto created = created_revisions_.find(submission.row_index);
      if (includes_created && created != created_revisions_.end()) {
        submission.expected_revision = created->second;
      } else if (!can_repeat(submission.row_index)) {
        continue;
      }
      if (!submission.omits_partner) {
        candidates.emplace(get_tunnel_name(submission.row_index), submission);
      }
    }
    const auto get_partner_name = [&](const Submission& submission) {
      const TunnelRequest& request = plan_.rows[submission.row_index].request;
      return TunnelName{request.head_end, request.spec.constraints.diverse_from};
    };
    std::vector<std::pair<Submission, Submission>> pairs;
    for (const auto& [name, submission] : candidates) {
      if (const auto partner = candidates.find(get_partner_name(submission));
          partner != candidates.end() && get_partner_name(partner->second) == name &&
          network_.tunnels.contains(name) && !network_.tunnels.contains(partner->first)) {
        pairs.emplace_back(submission, partner->second);
      }
    }
    return pairs;
  }

  std::vector<bool> preview_pairs(std::span<const std::pair<Submission, Submission>> pairs) {
    std::vector<Request> previews;
    for (const auto& [saved, created] : pairs) {
      previews.emplace_back(plan_.rows[saved.row_index].request.head_end,
                            make_pair_preview(job_, saved, created.row_index));
    }
    complete_requests(previews);
    std::vector<bool> verdicts;
    verdicts.reserve(previews.size());
    for (const Request& preview : previews) {
      verdicts.push_back(preview.reply.has_value());
    }
    return verdicts;
  }

  std::vector<bool> model_pairs(std::span<const std::pair<Submission, Submission>> pairs) {
    std::vector<RequestPair> requests;
    for (const auto& [saved, created] : pairs) {
      requests.push_back({plan_.rows[saved.row_index].request, plan_.rows[created.row_index].request});
    }
    return pairs.empty() ? std::vector<bool>() : check_pair_feasibility(target_.read_network(), requests);
  }

  // A new tunnel may need the links of a saved one whose row names it, and that row needs the new tunnel to
  // exist. So the new one is first saved without diverse_from. Unlike a saved tunnel, it can be deleted
  // again. With `holds_down` it has no path while the saved one changes, so either may take the bandwidth of
  // the other.
  void repeat_mutual_pairs(bool holds_down) {
    const std::vector<std::pair<Submission, Submission>> pairs = list_mutual_pairs(holds_down);
    // A pair that has no paths must change nothing, and preempt nothing.
    std::vector<bool> has_paths = holds_down ? model_pairs(pairs) : preview_pairs(pairs);
    const auto is_protected = [this](const auto& pair) {
      return plan_.rows[pair.first.row_index].request.spec.protection == Protection::kStandby ||
             plan_.rows[pair.second.row_index].request.spec.protection == Protection::kStandby;
    };
    if (!holds_down && std::ranges::any_of(pairs, is_protected)) {  // A preview has one path for each tunnel.
      const std::vector<bool> has_all_paths = model_pairs(pairs);
      for (std::size_t index = 0; index < pairs.size(); ++index) {
        has_paths[index] = has_paths[index] && (has_all_paths[index] || !is_protected(pairs[index]));
      }
    }
    std::vector<std::vector<Submission>> waves;
    for (std::size_t index = 0, pair_count = 0; index < pairs.size(); ++index) {
      if (!has_paths[index]) {
        continue;
      }
      if (pair_count++ % kMaxWaveSize == 0) {
        waves.resize(waves.size() + 3);
      }
      const auto& [saved, created] = pairs[index];
      const std::span steps = std::span(waves).last(3);
      steps[0].push_back({.row_index = created.row_index,
                          .omits_partner = true,
                          .expected_revision = created.expected_revision,
                          .holds_down = holds_down});
      steps[1].push_back(saved);
      steps[2].push_back(created);
    }
    repeat_waves(waves);
  }

  // A conditional write fails if an attempt whose outcome was unknown, or another client, has saved the same
  // values. Another client's tunnel must not count as provisional, since it would be changed or deleted.
  void accept_saved_values(const Submission& submission, Request& request) {
    if (request.reply || request.reply.error().code != ErrorCode::kRevisionMismatch ||
        (submission.omits_partner && !request.has_unknown_attempt)) {
      return;
    }
    const auto& command = std::get<PutTunnel>(request.command);
    ApiResult<TunnelView> saved = target_.read_tunnel({request.head_end, command.name});
    if (saved && saved->spec == command.spec) {
      request.reply = TunnelResult{.tunnel = std::move(*saved)};
    } else if (!saved && request.has_unknown_attempt && is_outcome_unknown(saved.error().code)) {
      request.reply = tl::unexpected(saved.error());
    }
  }

  // Undoes the first write of each row whose second write was refused.
  void delete_provisional_tunnels() {
    std::vector<Request> requests;
    std::vector<ChangeError*> errors;
    std::erase_if(provisional_revisions_, [&](const auto& entry) {
      const auto error = results_.row_errors.find(entry.first);
      if (error == results_.row_errors.end()) {
        return false;
      }
      const TunnelRequest& tunnel = plan_.rows[entry.first].request;
      requests.emplace_back(tunnel.head_end, DeleteTunnel{tunnel.name, entry.second});
      errors.push_back(&error->second);
      created_revisions_.erase(entry.first);
      return true;
    });
    complete_requests(requests);
    for (std::size_t index = 0; index < requests.size(); ++index) {
      const Reply& reply = requests[index].reply;
      errors[index]->may_have_effect = !reply && reply.error().code != ErrorCode::kNotFound;
      if (errors[index]->may_have_effect) {
        errors[index]->message +=
            "; the tunnel was first saved without diverse_from, and deleting it failed: " +
            reply.error().message;
      }
    }
  }

  void record_reply(const Submission& submission, const Request& request) {
    const std::size_t row_index = submission.row_index;
    const Reply& reply = request.reply;
    last_waves_[row_index] = wave_number_;
    results_.down_reasons.erase(row_index);
    if (!reply) {
      results_.row_errors.emplace(row_index, make_change_error(request));
    } else if (const auto* result = std::get_if<TunnelResult>(&*reply)) {
      if (submission.omits_partner) {
        provisional_revisions_.emplace(row_index, result->tunnel.revision);
      } else {
        provisional_revisions_.erase(row_index);
      }
      if (result->is_created || created_revisions_.contains(row_index)) {
        created_revisions_[row_index] = result->tunnel.revision;
      }
      results_.victims.insert(result->victims.begin(), result->victims.end());
      if (!result->tunnel.is_up && !submission.holds_down &&
          result->tunnel.revision != submission.expected_revision) {
        results_.down_reasons.emplace(row_index, result->tunnel.reason.value_or(Reason{}).message);
      }
    }
  }

  void complete_requests(std::vector<Request>& requests) {
    std::vector<Request*> pending;
    for (Request& request : requests) {
      if (const auto error = unanswered_.find(request.head_end); error != unanswered_.end()) {
        request.reply = tl::unexpected(error->second);
      } else {
        pending.push_back(&request);
      }
    }
    for (int attempt = 0; attempt < kMaxAttemptCount && !pending.empty(); ++attempt) {
      if (attempt > 0) {
        target_.sleep_for(attempt * kRetryDelay);
      }
      target_.send_requests(std::vector<RouterRequest*>(pending.begin(), pending.end()));
      std::erase_if(pending, [](const Request* request) {
        return request->reply || !is_outcome_unknown(request->reply.error().code);
      });
      for (Request* request : pending) {
        request->has_unknown_attempt = true;
      }
    }
    for (const Request* request : pending) {
      if (request->reply.error().code != ErrorCode::kTimeout) {
        unanswered_.emplace(request->head_end, request->reply.error());
      }
    }
  }

  void report_progress(std::size_t answered_count) {
    answered_count_ += answered_count;
    target_.report_progress(answered_count_, total_count_);
  }

  ChangeTarget& target_;
  ChangeJob& job_;
  const ChangePlan& plan_;
  const NetworkState& network_;
  const ChangeOptions& options_;
  RouterErrors& unanswered_;
  std::size_t total_count_;
  std::size_t answered_count_ = 0;
  ChangeResults results_;
  std::size_t wave_number_ = 0;
  std::map<std::size_t, std::size_t> last_waves_;  // By row index, the number of the wave that last sent it.
  // By row index, for the tunnels that are saved without their partner so far.
  std::map<std::size_t, std::uint64_t> provisional_revisions_;
  std::map<std::size_t, std::uint64_t>
      created_revisions_;  // By row index, for the tunnels that this run created.
};

template <typename Element>
void submit_in_waves(const std::vector<Element>& elements, const auto& submit_wave) {
  for (std::size_t first = 0; first < elements.size(); first += kMaxWaveSize) {
    submit_wave(std::span(elements).subspan(first, std::min(kMaxWaveSize, elements.size() - first)));
  }
}

// A saved tunnel goes before a request of the same or a lower priority. So the rows of `waves` leave what the
// deletions and decreases have released to the down tunnels that this returns, and do not race with them. In
// a backup, the paths say which tunnels are to be up.
std::vector<TunnelName> list_preceding_tunnels(const ChangeJob& job,
                                               std::span<const std::vector<Submission>> waves) {
  if (waves.empty() || job.options.is_backup || (job.plan.deletions.empty() && job.plan.decreases.empty())) {
    return {};
  }
  std::set<TunnelName> changing_names;
  Priority lowest_priority = 0;
  for (const Submission& submission : waves | std::views::join) {
    if (const TunnelRequest& request = job.plan.rows[submission.row_index].request;
        needs_path(request, job.network)) {
      changing_names.insert({request.head_end, request.name});
      lowest_priority = std::max(lowest_priority, request.spec.priority);
    }
  }
  std::vector<TunnelName> names;
  for (const auto& [name, tunnel] : job.network.tunnels) {
    if (tunnel.path.empty() && tunnel.spec.priority <= lowest_priority && !changing_names.contains(name) &&
        !std::ranges::binary_search(job.plan.deletions, name)) {
      names.push_back(name);
    }
  }
  return names;
}

}  // namespace

ChangeResults submit_changes(ChangeTarget& target, ChangeJob& job, RouterErrors& unanswered) {
  const ChangePlan& plan = job.plan;
  ChangeSubmitter submitter(target, job, unanswered);
  RestoreHolds holds(target, job.network.tunnels, unanswered);
  const auto submit_wave = [&](std::span<const Submission> wave) {
    holds.hold_paths(plan.held_tunnels, {});
    submitter.submit_wave(wave);
  };
  submit_in_waves(plan.confirmations, submit_wave);
  const std::vector<TunnelName> deletions =
      choose_safe_deletions(target, job, plan.deletions, submitter.get_results());
  submit_in_waves(deletions, [&](std::span<const TunnelName> wave) {
    holds.hold_paths(plan.held_tunnels, {});
    submitter.submit_deletions(wave);
  });
  const auto decreases_end = std::ranges::find_if(plan.waves, [&](const std::vector<Submission>& wave) {
    return !std::ranges::binary_search(plan.decreases, wave.front().row_index);
  });
  std::for_each(plan.waves.begin(), decreases_end, submit_wave);
  if (const auto names = list_preceding_tunnels(job, {decreases_end, plan.waves.end()}); !names.empty()) {
    target.wait_for_restorations(names);
  }
  std::for_each(decreases_end, plan.waves.end(), submit_wave);
  if (!job.options.is_backup) {
    submitter.repeat_blocked_rows();
    return std::move(submitter.get_results());
  }
  return_blockers_to_paths(target, job, plan.held_tunnels, submitter.get_results(), unanswered);
  // The tunnels that have returned may now keep the held ones down.
  std::vector<TunnelName> late_deletions;
  std::ranges::set_difference(plan.deletions, deletions, std::back_inserter(late_deletions));
  late_deletions = choose_safe_deletions(target, job, std::move(late_deletions), submitter.get_results());
  submit_in_waves(late_deletions,
                  [&](std::span<const TunnelName> wave) { submitter.submit_deletions(wave); });
  // The victims of a write depend on what the others release and take, so those with free paths go first.
  for (const bool allows_preemption : {false, true}) {
    if (submitter.repeat_refused_restores(allows_preemption) || !late_deletions.empty()) {
      return_blockers_to_paths(target, job, {}, submitter.get_results(), unanswered);
    }
    late_deletions.clear();
  }
  return std::move(submitter.get_results());
}

}  // namespace pomona
