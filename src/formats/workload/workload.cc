#include "formats/workload/workload.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <set>

#include "core/model/field_checks.h"
#include "formats/workload/workload_files.h"

namespace pomona {
namespace {

using Status = tl::expected<void, std::string>;

// Finds the names in an action that the topology lacks.
class ReferenceChecker {
 public:
  ReferenceChecker(const Topology& topology, const TopologyIndex& index)
      : topology_(&topology), index_(&index) {}

  ErrorMessage operator()(const TunnelRequest& request) const {
    ErrorMessage error = check_router(request.head_end);
    error = error ? error : check_router(request.spec.tail_end);
    for (const ExplicitHop& hop : request.spec.constraints.explicit_hops) {
      error = error ? error : check_router(hop.router);
    }
    for (const std::string& srlg : request.spec.constraints.exclude_srlgs) {
      error = error ? error : check_srlg(srlg);
    }
    return error;
  }
  ErrorMessage operator()(const AddTunnelAction& add) const { return (*this)(add.request); }
  ErrorMessage operator()(const ResizeTunnelAction& resize) const { return check_router(resize.head_end); }
  ErrorMessage operator()(const DeleteTunnelAction& deletion) const {
    return check_router(deletion.head_end);
  }
  ErrorMessage operator()(const CutAction& cut) const { return check_target(cut.target); }
  ErrorMessage operator()(const RepairAction& repair) const { return check_target(repair.target); }
  ErrorMessage operator()(const SetLoadAction& load) const {
    if (ErrorMessage error = check_link(load.link)) {
      return error;
    }
    const TopologyLink& link = topology_->links[*index_->find_link(load.link)];
    if (load.from != link.a && load.from != link.b) {
      return fmt::format("from is \"{}\"; the link {} joins {} and {}", load.from, link.name, link.a, link.b);
    }
    return std::nullopt;
  }
  ErrorMessage operator()(const DrainAction& action) const {
    const auto& [kind, name] = action.drain;
    if (kind == DrainKind::kRouter) {
      return check_router(name);
    }
    return kind == DrainKind::kLink ? check_link(name) : check_srlg(name);
  }
  ErrorMessage operator()(const auto& process_action) const { return check_router(process_action.router); }

 private:
  static ErrorMessage check_presence(bool is_present, std::string_view kind, std::string_view name) {
    return is_present ? ErrorMessage() : fmt::format("the topology has no {} \"{:.80}\"", kind, name);
  }
  [[nodiscard]] ErrorMessage check_router(std::string_view name) const {
    return check_presence(index_->find_router(name).has_value(), "router", name);
  }
  [[nodiscard]] ErrorMessage check_link(std::string_view name) const {
    return check_presence(index_->find_link(name).has_value(), "link", name);
  }
  [[nodiscard]] ErrorMessage check_srlg(std::string_view name) const {
    return check_presence(!index_->get_srlg_links(name).empty(), "SRLG", name);
  }
  [[nodiscard]] ErrorMessage check_target(const CutTarget& target) const {
    return target.kind == CutTargetKind::kLink ? check_link(target.name) : check_srlg(target.name);
  }

  const Topology* topology_;
  const TopologyIndex* index_;
};

// Adds the tunnels and the events to a workload that has its topology.
class WorkloadBuilder {
 public:
  WorkloadBuilder(Workload& workload, bool is_backup)
      : workload_(&workload), index_(workload.topology), is_backup_(is_backup) {}

  Status add_tunnels(std::string_view text) {
    auto table = parse_tunnel_table(text);
    if (!table) {
      return tl::unexpected(table.error());
    }
    for (const std::string& column : table->ignored_columns) {
      workload_->warnings.push_back(
          fmt::format("{}: ignored the column \"{:.80}\"", kTunnelsFileName, column));
    }
    workload_->tunnels.reserve(table->rows.size());
    for (TunnelRow& row : table->rows) {
      // A saved tunnel may exclude an SRLG that has been retired since.
      std::erase_if(row.request.spec.constraints.exclude_srlgs, [&](const std::string& srlg) {
        const bool is_retired = is_backup_ && index_.get_srlg_links(srlg).empty();
        if (is_retired) {
          workload_->warnings.push_back(fmt::format("{}: row {}: ignored the retired SRLG \"{}\"",
                                                    kTunnelsFileName, row.row_number, srlg));
        }
        return is_retired;
      });
      if (const ErrorMessage error = ReferenceChecker(workload_->topology, index_)(row.request)) {
        return tl::unexpected(fmt::format("row {}: {}", row.row_number, *error));
      }
      workload_->tunnels.push_back(std::move(row.request));
    }
    return {};
  }

  Status add_events(const std::string& text) {
    std::size_t line_number = 0;
    for (const absl::string_view line : absl::StrSplit(absl::StripPrefix(text, "\xEF\xBB\xBF"), '\n')) {
      ++line_number;
      if (absl::StripAsciiWhitespace(line).empty()) {
        continue;
      }
      auto event = parse_workload_event({line.data(), line.size()});
      if (const ErrorMessage error = event ? find_event_error(*event) : event.error()) {
        return tl::unexpected(fmt::format("line {}: {}", line_number, *error));
      }
      if (const auto* snapshot = std::get_if<SnapshotDiskAction>(&event->action)) {
        routers_with_snapshot_.insert(snapshot->router);
      }
      workload_->events.push_back(std::move(*event));
    }
    return {};
  }

 private:
  [[nodiscard]] ErrorMessage find_event_error(const WorkloadEvent& event) const {
    if (!workload_->events.empty() && event.at < workload_->events.back().at) {
      return "at_ms is less than on the previous line; sort the events by at_ms";
    }
    const auto* start = std::get_if<StartRouterAction>(&event.action);
    if (start != nullptr && start->disk == DiskChoice::kSnapshot &&
        !routers_with_snapshot_.contains(start->router)) {
      return fmt::format("disk is \"snapshot\", but no earlier snapshot_disk event names {}", start->router);
    }
    return find_reference_error(event.action, workload_->topology, index_);
  }

  Workload* workload_;
  TopologyIndex index_;
  bool is_backup_;
  std::set<std::string> routers_with_snapshot_;
};

}  // namespace

std::optional<std::string> find_reference_error(const WorkloadAction& action, const Topology& topology,
                                                const TopologyIndex& index) {
  return std::visit(ReferenceChecker(topology, index), action);
}

tl::expected<Workload, std::string> read_workload(const std::filesystem::path& directory) {
  const auto parse_workload_file = [&](std::string_view name, const auto& parse) {
    return find_workload_file(directory, name).and_then([&](const auto& path) {
      return parse_file(path, parse);
    });
  };
  auto topology = parse_workload_file(kTopologyFileName, parse_topology);
  if (!topology) {
    return tl::unexpected(topology.error());
  }
  Workload workload{.topology = std::move(*topology)};
  WorkloadBuilder builder(workload, /*is_backup=*/exists(directory / "drains.csv"));
  return parse_workload_file(kTunnelsFileName, std::bind_front(&WorkloadBuilder::add_tunnels, &builder))
      .and_then([&] {
        return parse_workload_file(kEventsFileName, std::bind_front(&WorkloadBuilder::add_events, &builder));
      })
      .map([&] { return std::move(workload); });
}

tl::expected<void, std::string> add_workload_tunnels(Workload& workload, const std::filesystem::path& path) {
  WorkloadBuilder builder(workload, /*is_backup=*/false);
  return parse_file(path, std::bind_front(&WorkloadBuilder::add_tunnels, &builder));
}

tl::expected<void, std::string> write_workload(const Workload& workload,
                                               const std::filesystem::path& directory, bool is_compressed) {
  std::error_code ignored;
  const auto write_workload_file = [&](std::string_view name, std::string_view content) {
    const auto get_path = [&](bool has_suffix) {
      return directory / fmt::format("{}{}", name, has_suffix ? ".gz" : "");
    };
    // A reader refuses a directory that has both forms of a file.
    return write_file(get_path(is_compressed), content).map([&] {
      remove(get_path(!is_compressed), ignored);
    });
  };
  std::string events;
  for (const WorkloadEvent& event : workload.events) {
    events += format_workload_event(event) + '\n';
  }
  return create_directory_tree(directory)
      .and_then([&] { return write_workload_file(kTopologyFileName, format_topology(workload.topology)); })
      .and_then(
          [&] { return write_workload_file(kTunnelsFileName, format_tunnel_requests(workload.tunnels)); })
      .and_then([&] { return write_workload_file(kEventsFileName, events); });
}

}  // namespace pomona
