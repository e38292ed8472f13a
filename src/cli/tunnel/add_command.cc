#include <fmt/core.h>

#include "cli/common/router_query.h"
#include "cli/tunnel/add_preview.h"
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
  bool must_survive = false;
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
void print_directions(const Application& application, const std::vector<Json>& directions) {
  const Json document =
      directions.size() == 1 ? directions[0] : Json{{"forward", directions[0]}, {"reverse", directions[1]}};
  print_document(application.get_options().is_json, document, [&](const Json& /*document*/) {
    print_tunnel(directions[0]);
    if (directions.size() > 1) {
      print_line("");
      print_tunnel(directions[1]);
    }
  });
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

TunnelSpec sort_unordered_lists(TunnelSpec spec) {
  for (auto* list : {&spec.prefixes, &spec.constraints.exclude_srlgs, &spec.constraints.include_admin_groups,
                     &spec.constraints.exclude_admin_groups}) {
    std::ranges::sort(*list);
  }
  return spec;
}

// A customer's circuit may happen to have the same name. The PUT is conditional on what this has read.
Addition prepare_addition(Application& application, const AddOptions& options, TunnelName tunnel,
                          TunnelSpec spec, bool is_reverse = false) {
  if (const std::optional<std::string> error = find_spec_error(tunnel.head_end, tunnel.name, spec)) {
    throw CliError(ExitStatus::kUsage, *error);
  }
  ApiResult<TunnelView> previous =
      application.get_client().call_router(tunnel.head_end, make_tunnel_call(tunnel.name));
  if (!previous && previous.error().code == ErrorCode::kNotFound) {
    return {std::move(tunnel), std::move(spec)};
  }
  if (is_reverse) {  // No option sets them.
    spec.prefixes = require_value(previous).spec.prefixes;
  }
  if (sort_unordered_lists(require_value(previous).spec) == sort_unordered_lists(spec)) {
    spec = previous->spec;
  }
  if (previous->spec != spec && !options.allows_replacement) {
    throw CliError(ExitStatus::kFailed,
                   fmt::format("{}/{} exists with other values; use `tunnel set`, or --replace",
                               tunnel.head_end, tunnel.name));
  }
  return {std::move(tunnel), std::move(spec), std::move(*previous)};
}

bool is_repeat(const Addition& addition) {
  return addition.previous && addition.previous->spec == addition.spec;
}

// A concurrent run of the same command may have saved the tunnel, which makes `addition` a repeat. Returns
// `failure` if it has not, and an error with an unknown outcome if the head-end does not tell.
Reply adopt_concurrent_addition(Application& application, Addition& addition, const Reply& failure) {
  ApiResult<TunnelView> saved =
      application.get_client().call_router(addition.tunnel.head_end, make_tunnel_call(addition.tunnel.name));
  if (!saved && is_outcome_unknown(saved.error().code)) {
    return tl::unexpected(saved.error());
  }
  if (!saved || saved->spec != addition.spec) {
    return failure;
  }
  addition.previous = *saved;
  return TunnelResult{.tunnel = std::move(*saved)};
}

Reply submit_addition(Application& application, Addition& addition) {
  const auto& [tunnel, spec, previous] = addition;
  const Reply reply =
      submit_command(application, tunnel.head_end,
                     PutTunnel{tunnel.name, spec, previous ? previous->revision : kNoRevision});
  return reply || is_outcome_unknown(reply.error().code)
             ? reply
             : adopt_concurrent_addition(application, addition, reply);
}

// Undoes `forward`, which has `revision`, after `reverse` failed with `error`. Returns that error with what
// became of `forward`, or the reverse direction if a concurrent run has saved it meanwhile.
Reply roll_back_addition(Application& application, const Addition& forward, std::uint64_t revision,
                         Addition& reverse, CommandError error) {
  const auto& [head_end, name] = forward.tunnel;
  error.message = "the reverse direction failed: " + error.message;
  if (is_outcome_unknown(error.code)) {
    error.message += "; its outcome is unknown and the forward direction is saved, so repeat the command";
    return tl::unexpected(error);
  }
  if (is_repeat(forward)) {
    error.message += fmt::format(
        "; the forward direction was saved earlier and remains; to delete it, run `pomona tunnel delete "
        "{}/{}`",
        head_end, name);
    return tl::unexpected(error);
  }
  const Reply reply =
      submit_command(application, head_end,
                     forward.previous ? Command(PutTunnel{name, forward.previous->spec, revision})
                                      : DeleteTunnel{name, revision});
  error.message +=
      reply ? "; the forward direction was rolled back"
            : fmt::format("; rolling back {}/{} failed too: {}", head_end, name, reply.error().message);
  return adopt_concurrent_addition(application, reverse, tl::unexpected(error))
      .map_error([&](const CommandError& /*read_error*/) { return error; });
}

// A repeat leaves the revision as it is, so no precondition keeps one run from rolling back a forward
// direction on which another relies. Instead, each run reads the other's direction after its own last write,
// so at least one of them notices, and adds the forward direction again.
std::vector<Json> add_both_directions(Application& application, const AddOptions& options, Addition& forward,
                                      Addition& reverse) {
  // A rollback cannot undo a preemption.
  if (forward.spec.priority < kLowestPriority && !is_repeat(forward) && !is_repeat(reverse)) {
    if (Reply preview = submit_command(application, reverse.tunnel.head_end,
                                       PreviewTunnel{reverse.tunnel.name, reverse.spec});
        !preview && preview.error().code == ErrorCode::kRefused) {
      preview.error().message =
          "the reverse direction failed: " + preview.error().message + "; nothing was changed";
      throw CliError(preview.error());
    }
  }
  CommandResult forward_result = require_write_result(submit_addition(application, forward));
  Reply reverse_reply = submit_addition(application, reverse);
  const bool may_be_rolled_back = !reverse_reply || is_repeat(forward);
  if (!reverse_reply) {
    const TunnelResult& result = std::get<TunnelResult>(forward_result);
    for (const TunnelName& victim : result.victims) {
      print_error_line(
          fmt::format("pomona: the forward direction has preempted {}/{}", victim.head_end, victim.name));
    }
    reverse_reply = require_value(
        roll_back_addition(application, forward, result.tunnel.revision, reverse, reverse_reply.error()));
  }
  if (may_be_rolled_back) {
    try {
      forward = prepare_addition(application, options, forward.tunnel, forward.spec);
      forward_result = require_write_result(submit_addition(application, forward));
    } catch (const CliError& failure) {
      CommandError error = failure.get_error();
      error.message =
          "the reverse direction is saved, but confirming the forward direction failed: " + error.message;
      throw CliError(error);
    }
  }
  return {encode_reply(forward_result), encode_reply(reverse_reply)};
}

ExitStatus add_tunnel(Application& application, const AddOptions& options) {
  const TunnelName tunnel{find_head_end(application, options),
                          split_tunnel_reference(options.reference).name};
  const TunnelSpec spec = apply_patch({}, options.patch);
  std::vector additions{prepare_addition(application, options, tunnel, spec)};
  require_known_names(application, tunnel.head_end, spec.constraints);
  if (options.is_bidirectional) {
    additions.push_back(prepare_addition(application, options, {spec.tail_end, tunnel.name},
                                         reverse_tunnel_spec(tunnel.head_end, spec), /*is_reverse=*/true));
  }
  if (options.is_dry_run) {
    std::vector<TunnelView> views;
    std::ranges::transform(additions, std::back_inserter(views), [](const Addition& addition) {
      return TunnelView{
          .name = addition.tunnel.name, .head_end = addition.tunnel.head_end, .spec = addition.spec};
    });
    return preview_addition(application, std::move(views), options.must_survive);
  }
  std::vector<Json> directions;
  if (options.is_bidirectional) {
    directions = add_both_directions(application, options, additions.front(), additions.back());
  } else {
    directions.push_back(encode_reply(require_write_result(submit_addition(application, additions.front()))));
  }
  print_directions(application, directions);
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
  CLI::Option* dry_run =
      add.add_flag("--dry-run", options->is_dry_run,
                   "Show the path and the tunnels that it would preempt, and reserve nothing");
  add.add_flag("--survive", options->must_survive,
               "Also show the tunnels that a single failure could then leave down")
      ->needs(dry_run);
  add.add_flag("--bidirectional", options->is_bidirectional, "Add both directions, or neither");
  add.add_flag("--replace", options->allows_replacement, "Replace an existing tunnel of this name");
}

}  // namespace pomona
