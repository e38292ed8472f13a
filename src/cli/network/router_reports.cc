#include "cli/network/router_reports.h"

#include <fmt/core.h>
#include <sys/mman.h>

#include "cli/common/output.h"
#include "formats/deployment/lab_directory.h"
#include "formats/deployment/secrets_directory.h"

namespace pomona {

RouterReports fetch_router_reports(const Application& application, const std::filesystem::path& root,
                                   const RouterApis& apis) {
  constexpr int kUnauthorizedStatus = 401;
  // During a rotation the last inventory has the token that more routers accept.
  auto inventory = read_inventory(root / "inventory.json").or_else([&](const std::string& /*error*/) {
    return make_inventory({}, {}, root / "secrets");
  });
  if (!inventory) {
    return {};
  }
  const std::string certificates =
      require_value(read_known_certificates(root / "secrets", require_value(read_plan(root / "plan.json"))));
  const FileDescriptor ca_file(memfd_create("certificates", MFD_CLOEXEC));
  if (write(ca_file.get(), certificates.data(), certificates.size()) != std::ssize(certificates)) {
    throw CliError(ExitStatus::kFailed, "cannot buffer the certificates: " + format_system_error());
  }
  inventory->ca_file = certificates.empty() ? "" : fmt::format("/proc/self/fd/{}", ca_file.get());
  const std::vector<RouterApis::value_type> targets(apis.begin(), apis.end());
  inventory->routers.clear();
  for (const auto& [router, api] : targets) {
    inventory->routers.push_back({.name = router + " at " + format_api_url(api), .api = format_api_url(api)});
  }
  ClientOptions options = application.get_client_options();
  options.fan_out = targets.size();  // A network that is out of reach costs one timeout.
  const auto client = require_value(ApiClient::create(*inventory, options));

  RouterReports reports;
  std::vector<std::string> answering_names;
  std::vector<RouterReport*> answering_reports;
  const ApiCall<StatusView> call = make_status_call();
  client->request_from_routers(
      client->get_router_names(), call.request,
      [&](std::size_t index, const ApiResult<ApiResponse>& response) {
        const auto& [router, api] = targets[index];
        const ApiResult<StatusView> status = response.and_then(call.decode_response);
        if (status && status->name == router) {
          RouterReport report{api, status->boot_id, status->is_ready};
          for (const ReplicaView& replica : status->replicas) {
            report.is_caught_up_by_replica.emplace(replica.name,
                                                   replica.is_connected && replica.is_caught_up);
          }
          answering_names.push_back(inventory->routers[index].name);
          answering_reports.push_back(&reports.emplace(router, std::move(report))->second);
        } else if (response && response->status == kUnauthorizedStatus) {
          reports.emplace(router, RouterReport{api});  // It runs, and has missed a rotation of the token.
        }
      });
  const auto links_call = make_links_call(false);
  client->request_from_routers(
      answering_names, links_call.request, [&](std::size_t index, const ApiResult<ApiResponse>& response) {
        if (const auto links = response.and_then(links_call.decode_response)) {
          RouterReport& report = *answering_reports[index];
          report.link_count = links->size();
          std::ranges::transform(*links, std::back_inserter(report.neighbors), &LinkView::neighbor);
        }
      });
  return reports;
}

void record_rollout(const Application& application) {
  const auto root = application.find_deployment_directory();
  if (!root || !has_unconfirmed_rollout(require_value(read_plan(*root / "plan.json")))) {
    return;
  }
  const LabDirectory directory(*root / ".");
  try {
    const FileDescriptor lock = directory.lock_files();
    const DeploymentPlan plan = confirm_rollout(
        require_value(read_plan(directory.get_plan_file())),
        [&](const RouterApis& apis) { return fetch_router_reports(application, *root, apis); });
    require_value(write_plan(directory.get_plan_file(), plan), ExitStatus::kFailed);
  } catch (const std::runtime_error& error) {
    // The network has passed its check, whether or not this user may write to the directory.
    print_error_line(fmt::format("pomona: the rollout is not recorded in plan.json: {}", error.what()));
  }
}

}  // namespace pomona
