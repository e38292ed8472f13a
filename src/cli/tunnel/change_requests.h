// The request that `apply` sends for a submission of its plan.
#pragma once

#include "cli/tunnel/change_plan.h"
#include "core/model/commands.h"

namespace pomona {

// The write of a backup's row is a restore, which the router saves even if the tunnel does not fit.
PutTunnel make_write_request(const ChangePlan& plan, const Submission& submission,
                             const ChangeOptions& options);

// Makes the requests of a dry run, in which no earlier row has been saved.
class PreviewFactory {
 public:
  PreviewFactory(const ChangePlan& plan, const NetworkState& network, const ChangeOptions& options);

  [[nodiscard]] PreviewTunnel make_request(const Submission& submission) const;
  // Tries the tunnel that the row names in diverse_from first, and the row as its partner.
  [[nodiscard]] PreviewTunnel make_reversed_request(const Submission& submission) const;

 private:
  [[nodiscard]] TunnelSpec remove_retired_exclusions(TunnelSpec spec) const;

  const ChangePlan& plan_;
  const NetworkState& network_;
  const ChangeOptions& options_;
  std::map<TunnelName, const TunnelSpec*> submitted_specs_;
};

}  // namespace pomona
