#include "cli/tunnel/tunnel_reference.h"

#include <fmt/format.h>

#include "cli/common/router_query.h"

namespace pomona {

void add_tunnel_argument(CLI::App& command, std::string& reference) {
  command.add_option("TUNNEL", reference, "HEAD_END/NAME, or NAME if it is unique")->required();
}

TunnelName split_tunnel_reference(const std::string& reference) {
  const std::size_t slash = reference.find('/');
  const bool has_head_end = slash != std::string::npos;
  TunnelName tunnel{has_head_end ? reference.substr(0, slash) : "",
                    reference.substr(has_head_end ? slash + 1 : 0)};
  if (!is_valid_name(tunnel.name) || (has_head_end && !is_valid_name(tunnel.head_end))) {
    throw CliError(ExitStatus::kUsage, fmt::format("\"{}\" is not HEAD_END/NAME or NAME; a name matches {}",
                                                   reference, kNamePattern));
  }
  return tunnel;
}

TunnelName resolve_tunnel(Application& application, const std::string& reference, TunnelUse use) {
  const TunnelName tunnel = split_tunnel_reference(reference);
  const std::vector<std::string> routers = select_routers(application, tunnel.head_end);
  if (routers.size() == 1) {
    return {routers.front(), tunnel.name};
  }
  RouterErrors errors;
  const auto matches = query_routers(application, routers, make_tunnel_call(tunnel.name), errors);
  std::erase_if(errors, [](const auto& entry) { return entry.second.code == ErrorCode::kNotFound; });
  add_unlisted_neighbors(application, errors);
  std::vector<std::string> candidates;
  candidates.reserve(matches.size());
  for (const auto& [head_end, view] : matches) {
    candidates.push_back(head_end + "/" + tunnel.name);
  }
  if (matches.size() > 1) {
    throw CliError(ExitStatus::kUsage,
                   fmt::format("{} is ambiguous: {}", tunnel.name, fmt::join(candidates, ", ")));
  }
  if (!errors.empty() && (matches.empty() || use == TunnelUse::kChange)) {
    const auto& [router, error] = *errors.begin();
    throw CliError(
        {error.code, fmt::format("{} may also have a tunnel {}, so name it as {} ({})", router, tunnel.name,
                                 candidates.empty() ? "HEAD_END/NAME" : candidates.front(), error.message)});
  }
  if (matches.empty()) {
    throw CliError({ErrorCode::kNotFound, fmt::format("no router has a tunnel {}", tunnel.name)});
  }
  return {matches.begin()->first, tunnel.name};
}

}  // namespace pomona
