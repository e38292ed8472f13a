#include <fmt/core.h>

#include "cli/common/router_query.h"
#include "cli/tunnel/network_names.h"
#include "cli/tunnel/tunnel_commands.h"
#include "cli/tunnel/tunnel_options.h"
#include "cli/tunnel/tunnel_output.h"
#include "cli/tunnel/tunnel_reference.h"

namespace pomona {
namespace {

struct AddOptions {
  std::string reference;
  std::string head_end;
  TunnelPatch patch;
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

std::string find_head_end(Application& application, const AddOptions& options) {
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

// A customer's circuit may happen to have the same name. The PUT is conditional on what this has read.
Addition prepare_addition(Application& application, const AddOptions& options, TunnelName tunnel,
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
  const std::uint64_t expected_revision = previous ? previous->revision : kNoRevision;
  return submit_command(application, tunnel.head_end,
                        is_dry_run ? Command(PreviewTunnel{tunnel.name, spec})
                                   : PutTunnel{tunnel.name, spec, expected_revision});
}

// Undoes `forward` after the reverse direction failed with `error`, and returns what became of it.
std::string roll_back_addition(Application& application, const Addition& forward, const TunnelView& added,
                               const CommandError& error) {
  if (is_outcome_unknown(error.code)) {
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

ExitStatus add_tunnel(Application& application, const AddOptions& options) {
  const TunnelName tunnel{find_head_end(application, options),
                          split_tunnel_reference(options.reference).name};
  const TunnelSpec spec = apply_patch({}, options.patch);
  const Addition forward = prepare_addition(application, options, tunnel, spec);
  require_known_names(application, tunnel.head_end, spec.constraints);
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

}  // namespace

void add_tunnel_add_command(Application& application) {
  const auto options = std::make_shared<AddOptions>();
  CLI::App& add =
      application.add_command(add_tunnel_group(application), "add", "Signal and save a tunnel",
                              [&application, options] { return add_tunnel(application, *options); });
  add.add_option("TUNNEL", options->reference, "HEAD_END/NAME, or NAME with --from")->required();
  add.add_option("--from,--head-end", options->head_end, "The head-end")->type_name("ROUTER");
  add_tunnel_field_options(add, options->patch);
  add.get_option("--to")->required();
  add.get_option("--bandwidth")->required();
  add.add_flag("--dry-run", options->is_dry_run, "Show the path, and reserve nothing");
  add.add_flag("--bidirectional", options->is_bidirectional, "Add both directions, or neither");
  add.add_flag("--replace", options->allows_replacement, "Replace an existing tunnel of this name");
}

}  // namespace pomona
