#include "cli/tunnel/tunnel_commands.h"

#include <fmt/format.h>

#include "cli/common/router_query.h"
#include "cli/tunnel/saved_drains.h"
#include "formats/backup/backup.h"

namespace pomona {
namespace {

struct ExportOptions {
  std::string directory;
  bool replaces = false;
  bool is_partial_accepted = false;
};

// A link uses the larger value of its two ends, and an end without one has its router's, which is taken to be
// the default.
LinkTimers combine_link_timers(const LinkTimers& first, const LinkTimers& second) {
  const auto combine = [&](std::optional<std::uint32_t> LinkTimers::* field, Duration default_value) {
    const std::optional<std::uint32_t> larger_ms = std::max(first.*field, second.*field);
    const bool is_used =
        (first.*field && second.*field) || std::chrono::milliseconds(larger_ms.value_or(0)) > default_value;
    return is_used ? larger_ms : std::nullopt;
  };
  return {combine(&LinkTimers::keepalive_interval_ms, Timers{}.keepalive_interval),
          combine(&LinkTimers::hold_time_ms, Timers{}.hold_time)};
}

// Adds what `router` configures. Until the other end is added, both directions have these values.
void add_link_end(std::map<std::string, TopologyLink>& links, const std::string& router,
                  const LinkView& view) {
  const auto [a, b] = std::minmax(router, view.neighbor);
  const auto [entry, is_new] = links.try_emplace(view.name, TopologyLink{.name = view.name, .a = a, .b = b});
  TopologyLink& link = entry->second;
  if (link.a != a || link.b != b) {
    print_error_line(
        fmt::format("pomona: warning: {0} joins {1} and {2}, so the backup lacks the link {0} of {3} to {4}",
                    link.name, link.a, link.b, router, view.neighbor));
    return;
  }
  const LinkDirection own{view.capacity_mbps, view.reservable_mbps, view.metric, view.delay,
                          view.admin_groups};
  const LinkDirection other = is_new ? own : get_link_direction(link, view.neighbor);
  set_link_directions(link, router == a ? own : other, router == a ? other : own);
  link.timers = is_new ? view.timers : combine_link_timers(link.timers, view.timers);
  for (const std::string& srlg : view.srlgs) {
    if (std::ranges::count(link.srlgs, srlg) == 0) {
      link.srlgs.push_back(srlg);
    }
  }
}

// The routers' own link lists include the links that are down, which a database lacks.
Topology read_live_topology(Application& application, const LinksByRouter& router_links) {
  std::vector<std::string> routers = select_routers(application);
  std::set<std::string> known_routers(routers.begin(), routers.end());
  std::map<std::string, TopologyLink> links;
  for (const auto& [router, views] : router_links) {
    for (const LinkView& view : views) {
      add_link_end(links, router, view);
      if (known_routers.insert(view.neighbor).second) {
        routers.push_back(view.neighbor);
      }
    }
  }
  Topology topology;
  for (const std::string& router : routers) {
    topology.routers.push_back({.name = router});
  }
  for (auto& [name, link] : links) {
    topology.links.push_back(std::move(link));
  }
  return topology;
}

// Routers know neither sites nor positions, nor which end of a link is `a`. A lab's topology file does.
void add_annotations(Topology& topology, const Topology& lab_topology) {
  const TopologyIndex index(lab_topology);
  topology.name = lab_topology.name;
  for (TopologyRouter& router : topology.routers) {
    if (const auto match = index.find_router(router.name)) {
      router = lab_topology.routers[*match];
    }
  }
  for (TopologyLink& link : topology.links) {
    if (const auto match = index.find_link(link.name); match && lab_topology.links[*match].a == link.b) {
      set_link_directions(link, get_link_direction(link, link.b), get_link_direction(link, link.a));
      std::swap(link.a, link.b);
    }
  }
}

Backup read_live_backup(Application& application, RouterErrors& unanswered) {
  const LinksByRouter links = query_network_links(application, unanswered);
  Backup backup{.topology = read_live_topology(application, links)};
  if (const GlobalOptions& global = application.get_options();
      global.inventory_file.empty() && global.api_url.empty()) {
    add_annotations(backup.topology,
                    require_value(read_topology(application.get_lab_directory()), ExitStatus::kFailed));
  }
  // A router answers for its tunnels only once it has caught up, so its drains are read after them.
  for (auto& [head_end, tunnels] :
       query_routers(application, list_answering_routers(links), make_tunnels_call(), unanswered)) {
    std::ranges::sort(tunnels, {}, &TunnelView::name);
    for (TunnelView& tunnel : tunnels) {
      if (tunnel.is_up) {
        backup.paths.emplace(TunnelName{head_end, tunnel.name}, std::move(tunnel.path));
      }
      if (!tunnel.standby_path.empty()) {
        backup.standby_paths.emplace(TunnelName{head_end, tunnel.name}, std::move(tunnel.standby_path));
      }
      backup.tunnels.push_back({std::move(tunnel.name), head_end, std::move(tunnel.spec)});
    }
  }
  for (RouterDrain& drain : read_router_drains(application, links, unanswered)) {
    backup.drains.merge(drain.equivalents);
  }
  for (const auto& [router, error] : unanswered) {
    backup.missing_routers.emplace(router, error.message);
  }
  return backup;
}

ExitStatus run_export(Application& application, const ExportOptions& options) {
  const std::string previous_version = read_backup_version(options.directory);
  if (!options.replaces && has_directory_content(options.directory)) {
    throw CliError(
        ExitStatus::kUsage,
        fmt::format("{} is not empty; choose a new directory, or pass --replace", options.directory));
  }
  RouterErrors unanswered;
  const Backup backup = read_live_backup(application, unanswered);
  const bool is_written = unanswered.empty() || options.is_partial_accepted;
  if (is_written) {
    require_value(write_backup(backup, options.directory, previous_version), ExitStatus::kFailed);
  }
  const Json summary{{"directory", options.directory},
                     {"written", is_written},
                     {"routers", backup.topology.routers.size()},
                     {"links", backup.topology.links.size()},
                     {"tunnels", backup.tunnels.size()},
                     {"drains", backup.drains.size()}};
  return print_answers(application, summary, unanswered, [&](const Json& document) {
    if (!is_written) {
      print_line("Wrote nothing, because the backup would be incomplete. --partial writes it anyway.");
      return;
    }
    print_fields(document, {{"Backup", "/directory"},
                            {"Routers", "/routers"},
                            {"Links", "/links"},
                            {"Tunnels", "/tunnels"},
                            {"Drains", "/drains"}});
  });
}

}  // namespace

void add_export_command(Application& application) {
  const auto options = std::make_shared<ExportOptions>();
  CLI::App& command = application.add_command(
      application.get_root(), "export", "Save the topology, tunnels and drains as a backup",
      [&application, options] { return run_export(application, *options); });
  command.add_option("DIR", options->directory, "A new or empty directory")->required();
  command.add_flag("--replace", options->replaces, "Replace the backup that DIR holds");
  command.add_flag("--partial", options->is_partial_accepted, "Write it even if some routers do not answer");
}

}  // namespace pomona
