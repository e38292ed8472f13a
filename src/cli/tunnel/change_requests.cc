#include "cli/tunnel/change_requests.h"

namespace pomona {
namespace {

// The plan allows such a name only where the write does, in a restore or a saved tunnel. It excludes no link.
TunnelSpec remove_retired_exclusions(TunnelSpec spec, const NetworkNames& names) {
  std::erase_if(spec.constraints.exclude_srlgs,
                [&](const std::string& name) { return !names.srlgs.contains(name); });
  std::erase_if(spec.constraints.exclude_admin_groups,
                [&](const std::string& name) { return !names.admin_groups.contains(name); });
  return spec;
}

}  // namespace

PutTunnel make_write_request(const ChangePlan& plan, const Submission& submission,
                             const ChangeOptions& options) {
  const TunnelRequest& tunnel = plan.rows[submission.row_index].request;
  PutTunnel request{tunnel.name, tunnel.spec, submission.expected_revision};
  request.is_from_backup = options.is_backup || options.is_backup_table;
  if (submission.omits_partner) {
    request.spec.constraints.diverse_from.clear();
    request.spec.constraints.diversity = Diversity::kLink;
  }
  if (options.is_backup && submission.mode != RestoreMode::kOrdinary) {
    const auto path = options.paths.find({tunnel.head_end, tunnel.name});
    request.restore = path == options.paths.end() ? RestoreOptions() : RestoreOptions{path->second};
    if (const auto standby = options.standby_paths.find({tunnel.head_end, tunnel.name});
        standby != options.standby_paths.end()) {
      request.restore->standby_path = standby->second;
    }
    if (submission.mode == RestoreMode::kFreePathOnly) {
      request.restore->requires_free_path = true;
    }
  }
  if (submission.holds_down) {
    request.restore = RestoreOptions{.hold_down = true};
  }
  return request;
}

PreviewTunnel make_pair_preview(const ChangeJob& job, const Submission& submission,
                                std::size_t partner_row_index) {
  PutTunnel write = make_write_request(job.plan, submission, job.options);
  return {write.name, remove_retired_exclusions(std::move(write.spec), job.network.names),
          remove_retired_exclusions(job.plan.rows[partner_row_index].request.spec, job.network.names),
          std::move(write.restore)};
}

}  // namespace pomona
