#include "cli/tunnel/change_requests.h"

namespace pomona {

PutTunnel make_write_request(const ChangePlan& plan, const Submission& submission,
                             const ChangeOptions& options) {
  const TunnelRequest& tunnel = plan.rows[submission.row_index].request;
  PutTunnel request{tunnel.name, tunnel.spec, submission.expected_revision};
  if (submission.omits_partner) {
    request.spec.constraints.diverse_from.clear();
  }
  if (options.is_backup) {
    const auto path = options.paths.find({tunnel.head_end, tunnel.name});
    request.restore = path == options.paths.end() ? RestoreOptions() : RestoreOptions{path->second};
  }
  if (submission.holds_down) {
    request.restore = RestoreOptions{.hold_down = true};
  }
  return request;
}

PreviewFactory::PreviewFactory(const ChangePlan& plan, const NetworkState& network,
                               const ChangeOptions& options)
    : plan_(plan), network_(network), options_(options), submitted_specs_(index_submitted_specs(plan)) {}

PreviewTunnel PreviewFactory::make_request(const Submission& submission) const {
  const TunnelRequest& tunnel = plan_.rows[submission.row_index].request;
  PreviewTunnel request{tunnel.name, remove_retired_exclusions(tunnel.spec)};
  request.restore = make_write_request(plan_, submission, options_).restore;
  const TunnelName partner{tunnel.head_end, tunnel.spec.constraints.diverse_from};
  if (const auto submitted = submitted_specs_.find(partner); submitted != submitted_specs_.end()) {
    if (needs_path({partner.name, partner.head_end, *submitted->second}, network_)) {
      request.partner = remove_retired_exclusions(*submitted->second);
    }
  } else if (!network_.tunnels.contains(partner) || std::ranges::binary_search(plan_.deletions, partner)) {
    request.spec.constraints.diverse_from.clear();
  }
  return request;
}

PreviewTunnel PreviewFactory::make_reversed_request(const Submission& submission) const {
  PreviewTunnel request = make_request(submission);
  std::swap(request.spec, request.partner.value());
  request.spec.constraints.diverse_from =
      std::exchange(request.name, std::exchange(request.partner->constraints.diverse_from, ""));
  return request;
}

// The plan allows such a name only where the write does, in a restore or a saved tunnel. It excludes no link.
TunnelSpec PreviewFactory::remove_retired_exclusions(TunnelSpec spec) const {
  std::erase_if(spec.constraints.exclude_srlgs,
                [&](const std::string& name) { return !network_.names.srlgs.contains(name); });
  std::erase_if(spec.constraints.exclude_admin_groups,
                [&](const std::string& name) { return !network_.names.admin_groups.contains(name); });
  return spec;
}

}  // namespace pomona
