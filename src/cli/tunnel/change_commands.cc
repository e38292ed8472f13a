#include <fmt/core.h>

#include "cli/common/router_query.h"
#include "cli/tunnel/network_names.h"
#include "cli/tunnel/related_tunnels.h"
#include "cli/tunnel/tunnel_commands.h"
#include "cli/tunnel/tunnel_options.h"
#include "cli/tunnel/tunnel_output.h"
#include "cli/tunnel/tunnel_reference.h"

namespace pomona {
namespace {

struct TunnelCommandOptions {
  std::string reference;
  std::string head_end;
  TunnelPatch patch;
  std::optional<std::uint64_t> expected_revision;
};

ExitStatus patch_tunnel(Application& application, const TunnelCommandOptions& options) {
  if (encode_json(options.patch).empty()) {
    throw CliError(ExitStatus::kUsage, "give at least one field to change");
  }
  const TunnelName tunnel = resolve_tunnel(application, options.reference, TunnelUse::kChange);
  require_known_names(application, tunnel.head_end, apply_patch({}, options.patch).constraints);
  const PatchTunnel command{tunnel.name, options.patch, options.expected_revision};
  const CommandResult result = require_write_result(submit_command(application, tunnel.head_end, command));
  print_document(application.get_options().is_json, encode_reply(result), print_tunnel);
  note_unchanged_reverse(application, std::get<TunnelResult>(result).tunnel);
  return ExitStatus::kDone;
}

ExitStatus delete_tunnel(Application& application, const TunnelCommandOptions& options) {
  const TunnelName tunnel = resolve_tunnel(application, options.reference, TunnelUse::kChange);
  const ApiResult<TunnelView> saved =
      application.get_client().call_router(tunnel.head_end, make_tunnel_call(tunnel.name));
  require_write_result(
      submit_command(application, tunnel.head_end, DeleteTunnel{tunnel.name, options.expected_revision}));
  print_document(application.get_options().is_json, {{"deleted", encode_json(tunnel)}},
                 [&](const Json& /*document*/) {
                   print_line(fmt::format("Deleted {}/{}", tunnel.head_end, tunnel.name));
                 });
  if (saved) {
    note_remaining_partners(application, *saved);
  }
  return ExitStatus::kDone;
}

ExitStatus switch_tunnel(Application& application, const TunnelCommandOptions& options) {
  const TunnelName tunnel = resolve_tunnel(application, options.reference, TunnelUse::kChange);
  Reply reply = submit_command(application, tunnel.head_end, SwitchTunnel{tunnel.name});
  if (!reply && reply.error().code == ErrorCode::kUnavailable) {
    reply.error().message += "; a repeat may switch back, so first check with `pomona tunnel show`";
  }
  print_document(application.get_options().is_json, encode_reply(require_value(std::move(reply))),
                 print_tunnel);
  return ExitStatus::kDone;
}

ExitStatus reoptimize_tunnels(Application& application, const TunnelCommandOptions& options) {
  RouterErrors unanswered;
  const auto replies = query_routers(application, select_routers(application, options.head_end),
                                     make_command_call(ReoptimizeTunnels{}), unanswered);
  if (options.head_end.empty()) {
    add_unlisted_neighbors(application, unanswered);
  }
  return print_answers(
      application, {{"started_head_end_count", replies.size()}}, unanswered, [](const Json& document) {
        print_fields(document, {{"Head-ends that started a pass", "/started_head_end_count"}});
      });
}

void add_revision_option(CLI::App& command, TunnelCommandOptions& options) {
  command
      .add_option("--if-revision", options.expected_revision,
                  "Change nothing unless the tunnel has this revision")
      ->check([](const std::string& text) {
        return text == std::to_string(kAnyRevision) ? text + " is not a revision" : "";
      })
      ->type_name("N");
}

}  // namespace

void add_tunnel_change_commands(Application& application) {
  const auto options = std::make_shared<TunnelCommandOptions>();
  const auto add_command = [&](const char* name, const char* description, auto run) -> CLI::App& {
    return application.add_command(add_tunnel_group(application), name, description,
                                   [&application, options, run] { return run(application, *options); });
  };

  CLI::App& resize = add_command("resize", "Change a tunnel's bandwidth, make-before-break", patch_tunnel);
  add_tunnel_argument(resize, options->reference);
  add_bandwidth_option(resize, "BANDWIDTH,--bandwidth", options->patch)->required();
  add_revision_option(resize, *options);

  CLI::App& set =
      add_command("set", "Change fields of a tunnel; the value none removes a constraint", patch_tunnel);
  set.alias("modify");
  add_tunnel_argument(set, options->reference);
  add_tunnel_field_options(set, options->patch);
  add_revision_option(set, *options);

  CLI::App& deletion = add_command("delete", "Delete a tunnel", delete_tunnel);
  add_tunnel_argument(deletion, options->reference);
  add_revision_option(deletion, *options);

  add_tunnel_argument(add_command("switch", "Exchange the active and the standby path", switch_tunnel),
                      options->reference);

  add_command("reoptimize", "Move tunnels to better paths, make-before-break", reoptimize_tunnels)
      .add_option("HEAD_END", options->head_end, "Default: every router");
}

}  // namespace pomona
