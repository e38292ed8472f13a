#include "cli/tunnel/change_report.h"

#include <fmt/core.h>

namespace pomona {
namespace {

constexpr std::size_t kMaxPrintedRowCount = 50;

void print_first_rows(const Json& rows, const std::vector<Column>& columns) {
  if (rows.empty()) {
    return;
  }
  const std::size_t count = std::min(rows.size(), kMaxPrintedRowCount);
  print_table(Json::array_t(rows.begin(), rows.begin() + static_cast<std::ptrdiff_t>(count)), columns);
  print_line(count < rows.size() ? fmt::format("and {} more, which --json lists\n", rows.size() - count)
                                 : "");
}

}  // namespace

Json describe_changes(std::span<const TunnelRow> rows, const NetworkState& network, const ChangePlan& plan,
                      const ChangeResults& results) {
  std::map<std::string, std::size_t> counts{{"created", 0}, {"changed", 0}, {"deleted", 0}, {"refused", 0}};
  Json changes = Json::array();
  const auto add_change = [&](const TunnelName& name, const char* outcome, const auto& errors,
                              const auto& key) -> Json& {
    Json& change = changes.emplace_back(encode_json(name));
    const auto error = errors.find(key);
    if (error != errors.end()) {
      outcome = "refused";
      change["error"] = encode_error(error->second);
    }
    change["outcome"] = outcome;
    ++counts[outcome];
    return change;
  };
  std::size_t unchanged_count = 0;
  for (std::size_t index = 0; index < rows.size(); ++index) {
    const TunnelName name{rows[index].request.head_end, rows[index].request.name};
    const auto existing = network.tunnels.find(name);
    if (existing != network.tunnels.end() && existing->second.spec == rows[index].request.spec) {
      ++unchanged_count;
    } else {
      add_change(name, existing == network.tunnels.end() ? "created" : "changed", results.row_errors,
                 index)["row"] = rows[index].row_number;
    }
  }
  for (const TunnelName& name : plan.deletions) {
    add_change(name, "deleted", results.deletion_errors, name);
  }
  Json document = counts;
  document.update({{"unchanged", unchanged_count},
                   {"changes", std::move(changes)},
                   {"preempted", encode_json(std::vector(results.victims.begin(), results.victims.end()))}});
  return document;
}

void print_changes(const Json& document) {
  const bool is_dry_run = document["dry_run"];
  for (const std::string_view outcome : {"changed", "deleted", "refused"}) {
    Json rows = Json::array();
    std::ranges::copy_if(document["changes"], std::back_inserter(rows), [&](const Json& change) {
      return change["outcome"] == outcome && (is_dry_run || change.contains("error"));
    });
    print_first_rows(rows, {{"OUTCOME", "/outcome"},
                            {"ROW", "/row"},
                            {"HEAD-END", "/head_end"},
                            {"NAME", "/name"},
                            {"REASON", "/error/message"}});
  }
  print_first_rows(document["preempted"], {{"HEAD-END", "/head_end"}, {"PREEMPTED TUNNEL", "/name"}});
  print_fields(document, {{"Created", "/created"},
                          {"Changed", "/changed"},
                          {"Unchanged", "/unchanged"},
                          {"Deleted", "/deleted"},
                          {"Refused", "/refused"},
                          {"Drains saved", "/drains_saved"},
                          {"Drains cleared", "/drains_cleared"}});
  if (is_dry_run) {
    print_line("This dry run changed nothing. It tried each tunnel alone, without diverse_from.");
  }
}

}  // namespace pomona
