#include "cli/tunnel/related_tunnels.h"

#include <fmt/core.h>

#include "cli/common/router_query.h"
#include "cli/tunnel/tunnel_options.h"
#include "formats/units/quantities.h"

namespace pomona {
namespace {

void print_note(const std::string& text) {
  print_error_line("pomona: note: " + text);
}

// `tunnel add --bidirectional` gives both directions one name.
std::optional<TunnelView> find_reverse_tunnel(Application& application, const TunnelView& tunnel) {
  const std::string& tail_end = tunnel.spec.tail_end;
  if (std::ranges::count(select_routers(application), tail_end) == 0) {
    return std::nullopt;
  }
  ApiResult<TunnelView> reverse =
      application.get_client().call_router(tail_end, make_tunnel_call(tunnel.name));
  if (!reverse && reverse.error().code != ErrorCode::kNotFound) {
    print_note(fmt::format("{} did not answer, so a reverse direction {}/{} may exist, and is unchanged",
                           tail_end, tail_end, tunnel.name));
  }
  return reverse && reverse->spec.tail_end == tunnel.head_end ? std::optional(std::move(*reverse))
                                                              : std::nullopt;
}

}  // namespace

void note_unchanged_reverse(Application& application, const TunnelView& tunnel) {
  const std::optional<TunnelView> reverse = find_reverse_tunnel(application, tunnel);
  if (!reverse || apply_patch(reverse->spec, {.prefixes = std::vector<std::string>()}) ==
                      reverse_tunnel_spec(tunnel.head_end, tunnel.spec)) {
    return;
  }
  const std::string name = fmt::format("{}/{}", reverse->head_end, reverse->name);
  if (reverse->spec.bandwidth_mbps != tunnel.spec.bandwidth_mbps) {
    print_note(fmt::format(
        "the reverse direction {0} still has {1}; to change both, also run `pomona tunnel resize {0} {2}`",
        name, format_bandwidth(reverse->spec.bandwidth_mbps), format_bandwidth(tunnel.spec.bandwidth_mbps)));
  } else {
    print_note(
        fmt::format("the reverse direction {0} is unchanged; to change both, also run `pomona tunnel set "
                    "{0}` with these options",
                    name));
  }
}

void note_remaining_partners(Application& application, const TunnelView& deleted) {
  if (const std::optional<TunnelView> reverse = find_reverse_tunnel(application, deleted)) {
    print_note(fmt::format(
        "the reverse direction {0}/{1} remains; to delete both, also run `pomona tunnel delete {0}/{1}`",
        reverse->head_end, reverse->name));
  }
  for (const TunnelView& other : application.get_client()
                                     .call_router(deleted.head_end, make_tunnels_call())
                                     .value_or(std::vector<TunnelView>())) {
    if (other.spec.constraints.diverse_from == deleted.name ||
        deleted.spec.constraints.diverse_from == other.name) {
      print_note(fmt::format(
          "the diverse partner {0}/{1} remains; to delete both, also run `pomona tunnel delete {0}/{1}`",
          other.head_end, other.name));
    }
  }
}

}  // namespace pomona
