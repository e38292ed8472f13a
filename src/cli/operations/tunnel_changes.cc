#include <fmt/core.h>

#include "cli/common/router_query.h"
#include "cli/operations/operations_commands.h"
#include "cli/operations/tunnel_options.h"
#include "cli/operations/tunnel_support.h"

namespace pomona {
namespace {

struct ChangeOptions {
  std::string reference;
  std::string head_end;
  TunnelPatch patch;
  std::optional<std::uint64_t> expected_revision;
  bool is_dry_run = false;
  bool is_bidirectional = false;
  bool allows_replacement = false;
};

// One direction that `tunnel add` requests.
struct Addition {
  TunnelName tunnel;
  TunnelSpec spec;
  std::optional<TunnelView> previous;
};

Reply submit_command(Application& application, const std::string& router, const Command& command) {
  return application.get_client().call_router(router, make_command_call(command));
}

// One direction prints its own document, and two print {"forward", "reverse"}.
void print_directions(const Application& application, const std::vector<Json>& directions,
                      const std::function<void(const Json&)>& print_direction) {
  const Json document =
      directions.size() == 1 ? directions[0] : Json{{"forward", directions[0]}, {"reverse", directions[1]}};
  print_document(application.get_options().is_json, document, [&](const Json& /*document*/) {
    print_direction(directions[0]);
    if (directions.size() > 1) {
      print_line("");
      print_direction(directions[1]);
    }
  });
}

void print_preview(const Json& preview) {
  print_fields(preview, {{"Path", "/path"},
                         {"Metric", "/metric"},
                         {"Path delay", "/path_delay_us"},
                         {"Needs preemption", "/needs_preemption"}});
}

std::string find_head_end(Application& application, const ChangeOptions& options) {
  const std::string named = split_tunnel_reference(options.reference).head_end;
  if (!named.empty() && !options.head_end.empty() && named != options.head_end) {
    throw CliError(ExitStatus::kUsage,
                   fmt::format("--from {} contradicts {}", options.head_end, options.reference));
  }
  const std::vector<std::string> routers =
      select_routers(application, named.empty() ? options.head_end : named);
  if (routers.size() != 1) {
    throw CliError(ExitStatus::kUsage, "name the head-end, as HEAD_END/NAME or with --from");
  }
  return routers.front();
}

// The API's PUT would replace a customer's circuit that happens to have the same name, so this checks first.
Addition prepare_addition(Application& application, const ChangeOptions& options, TunnelName tunnel,
                          TunnelSpec spec) {
  if (const std::optional<std::string> error = find_spec_error(tunnel.head_end, tunnel.name, spec)) {
    throw CliError(ExitStatus::kUsage, *error);
  }
  ApiResult<TunnelView> previous =
      application.get_client().call_router(tunnel.head_end, make_tunnel_call(tunnel.name));
  if (!previous && previous.error().code == ErrorCode::kNotFound) {
    return {std::move(tunnel), std::move(spec)};
  }
  if (require_value(previous).spec != spec && !options.allows_replacement) {
    throw CliError(ExitStatus::kFailed,
                   fmt::format("{}/{} exists with other values; use `tunnel set`, or --replace",
                               tunnel.head_end, tunnel.name));
  }
  return {std::move(tunnel), std::move(spec), std::move(*previous)};
}

Reply submit_addition(Application& application, const Addition& addition, bool is_dry_run) {
  const auto& [tunnel, spec, previous] = addition;
  const auto expected_revision = previous ? std::optional(previous->revision) : std::nullopt;
  return submit_command(application, tunnel.head_end,
                        is_dry_run ? Command(PreviewTunnel{tunnel.name, spec})
                                   : PutTunnel{tunnel.name, spec, expected_revision});
}

// Undoes `forward` after the reverse direction failed with `error`, and returns what became of it.
std::string roll_back_addition(Application& application, const Addition& forward, const TunnelView& added,
                               const CommandError& error) {
  if (error.code >= ErrorCode::kNotReady) {
    return "its outcome is unknown and the forward direction is saved, so repeat the command";
  }
  const Command undo = forward.previous
                           ? Command(PutTunnel{added.name, forward.previous->spec, added.revision})
                           : DeleteTunnel{added.name, added.revision};
  const Reply reply = submit_command(application, added.head_end, undo);
  return reply ? "the forward direction was rolled back"
               : fmt::format("rolling back {}/{} failed too: {}", added.head_end, added.name,
                             reply.error().message);
}

ExitStatus add_tunnel(Application& application, const ChangeOptions& options) {
  const TunnelName tunnel{find_head_end(application, options),
                          split_tunnel_reference(options.reference).name};
  const TunnelSpec spec = apply_patch({}, options.patch);
  const Addition forward = prepare_addition(application, options, tunnel, spec);
  std::optional<Addition> reverse;
  if (options.is_bidirectional) {
    reverse = prepare_addition(application, options, {spec.tail_end, tunnel.name},
                               reverse_tunnel_spec(tunnel.head_end, spec));
  }
  const CommandResult forward_result =
      require_value(submit_addition(application, forward, options.is_dry_run));
  std::vector<Json> directions;
  directions.push_back(encode_reply(forward_result));
  if (reverse) {
    Reply reply = submit_addition(application, *reverse, options.is_dry_run);
    if (!reply) {
      CommandError& error = reply.error();
      error.message = "the reverse direction failed: " + error.message;
      if (const auto* added = std::get_if<TunnelResult>(&forward_result)) {
        error.message += "; " + roll_back_addition(application, forward, added->tunnel, error);
      }
      throw CliError(error);
    }
    directions.push_back(encode_reply(reply));
  }
  print_directions(application, directions, options.is_dry_run ? print_preview : print_tunnel);
  return ExitStatus::kDone;
}

ExitStatus patch_tunnel(Application& application, const ChangeOptions& options) {
  if (encode_json(options.patch).empty()) {
    throw CliError(ExitStatus::kUsage, "give at least one field to change");
  }
  const TunnelName tunnel = resolve_tunnel(application, options.reference, TunnelUse::kChange);
  const PatchTunnel command{tunnel.name, options.patch, options.expected_revision};
  print_document(application.get_options().is_json,
                 encode_reply(require_value(submit_command(application, tunnel.head_end, command))),
                 print_tunnel);
  return ExitStatus::kDone;
}

ExitStatus delete_tunnel(Application& application, const ChangeOptions& options) {
  const TunnelName tunnel = resolve_tunnel(application, options.reference, TunnelUse::kChange);
  require_value(
      submit_command(application, tunnel.head_end, DeleteTunnel{tunnel.name, options.expected_revision}));
  print_document(application.get_options().is_json, {{"deleted", encode_json(tunnel)}},
                 [&](const Json& /*document*/) {
                   print_line(fmt::format("Deleted {}/{}", tunnel.head_end, tunnel.name));
                 });
  return ExitStatus::kDone;
}

ExitStatus reoptimize_tunnels(Application& application, const ChangeOptions& options) {
  RouterErrors unanswered;
  const auto replies = query_routers(application, select_routers(application, options.head_end),
                                     make_command_call(ReoptimizeTunnels{}), unanswered);
  return print_answers(
      application, {{"started_head_end_count", replies.size()}}, unanswered, [](const Json& document) {
        print_fields(document, {{"Head-ends that started a pass", "/started_head_end_count"}});
      });
}

void add_revision_option(CLI::App& command, ChangeOptions& options) {
  command
      .add_option("--if-revision", options.expected_revision,
                  "Change nothing unless the tunnel has this revision")
      ->type_name("N");
}

}  // namespace

void add_tunnel_change_commands(Application& application) {
  const auto options = std::make_shared<ChangeOptions>();
  const auto add_command = [&](const char* name, const char* description, auto run) -> CLI::App& {
    return application.add_command(add_tunnel_group(application), name, description,
                                   [&application, options, run] { return run(application, *options); });
  };

  CLI::App& add = add_command("add", "Signal and save a tunnel", add_tunnel);
  add.add_option("TUNNEL", options->reference, "HEAD_END/NAME, or NAME with --from")->required();
  add.add_option("--from,--head-end", options->head_end, "The head-end")->type_name("ROUTER");
  add_tunnel_field_options(add, options->patch);
  add.get_option("--to")->required();
  add.get_option("--bandwidth")->required();
  add.add_flag("--dry-run", options->is_dry_run, "Show the path, and reserve nothing");
  add.add_flag("--bidirectional", options->is_bidirectional, "Add both directions, or neither");
  add.add_flag("--replace", options->allows_replacement, "Replace an existing tunnel of this name");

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

  add_command("reoptimize", "Move tunnels to better paths, make-before-break", reoptimize_tunnels)
      .add_option("HEAD_END", options->head_end, "Default: every router");
}

}  // namespace pomona
