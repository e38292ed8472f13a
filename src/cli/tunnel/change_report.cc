#include "cli/tunnel/change_report.h"

#include <fmt/format.h>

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

// Returns {"FIELD": {"old", "new"}} for each field that differs.
Json describe_changed_fields(const TunnelSpec& old_spec, const TunnelSpec& new_spec) {
  const Json old_fields = encode_json(old_spec);
  const Json new_fields = encode_json(new_spec);
  Json fields = Json::object();
  for (const auto& [key, value] : new_fields.items()) {
    if (old_fields[key] != value) {
      fields[key] = {{"old", old_fields[key]}, {"new", value}};
    }
  }
  return fields;
}

std::string format_change_details(const Json& change) {
  if (change.contains("error")) {
    return change["error"]["message"];
  }
  std::vector<std::string> parts;
  const Json fields = change.value("fields", Json::object());
  for (const auto& [key, values] : fields.items()) {
    parts.push_back(
        fmt::format("{}: {} -> {}", key, format_field(key, values["old"]), format_field(key, values["new"])));
  }
  return fmt::to_string(fmt::join(parts, "; "));
}

}  // namespace

Json describe_changes(const NetworkState& network, const ChangePlan& plan, const ChangeResults& results) {
  std::map<std::string, std::size_t> counts{{"created", 0}, {"changed", 0}, {"unchanged", 0},
                                            {"deleted", 0}, {"refused", 0}, {"unknown", 0}};
  Json changes = Json::array();
  const auto add_change = [&](const TunnelName& name, const char* outcome, const auto& errors,
                              const auto& key) -> Json& {
    Json& change = changes.emplace_back(encode_json(name));
    const auto error = errors.find(key);
    if (error != errors.end()) {
      outcome = error->second.may_have_effect ? "unknown" : "refused";
      change["error"] = encode_error(error->second);
    }
    change["outcome"] = outcome;
    ++counts[outcome];
    return change;
  };
  const std::vector<TunnelRow>& rows = plan.rows;
  for (std::size_t index = 0; index < rows.size(); ++index) {
    const TunnelName name{rows[index].request.head_end, rows[index].request.name};
    const auto existing = network.tunnels.find(name);
    const bool is_new = existing == network.tunnels.end();
    const bool is_unchanged = !is_new && existing->second.spec == rows[index].request.spec;
    if (is_unchanged && !results.row_errors.contains(index) && !results.down_reasons.contains(index) &&
        !results.standby_reasons.contains(index) && !results.uncertain_rows.contains(index)) {
      ++counts["unchanged"];
      continue;
    }
    const char* saved_outcome = is_unchanged ? "unchanged" : "changed";
    Json& change = add_change(name, is_new ? "created" : saved_outcome, results.row_errors, index);
    change["row"] = rows[index].row_number;
    if (const auto reason = results.down_reasons.find(index); reason != results.down_reasons.end()) {
      change["down_reason"] = reason->second;
    }
    if (const auto reason = results.standby_reasons.find(index); reason != results.standby_reasons.end()) {
      change["standby_reason"] = reason->second;
    }
    if (results.uncertain_rows.contains(index)) {
      change["uncertain"] = true;
    }
    if (!is_new) {
      change["fields"] = describe_changed_fields(existing->second.spec, rows[index].request.spec);
    }
  }
  for (const TunnelName& name : plan.deletions) {
    add_change(name, "deleted", results.deletion_errors, name);
  }
  Json document = counts;
  document.update({{"down", results.down_reasons.size()},
                   {"without_standby", results.standby_reasons.size()},
                   {"changes", std::move(changes)},
                   {"preempted", encode_json(std::vector(results.victims.begin(), results.victims.end()))}});
  if (!results.uncertain_rows.empty()) {
    const auto count_range = [&](const auto& failures) {
      const std::size_t min_count = std::ranges::count_if(
          failures, [&](const auto& failure) { return !results.uncertain_rows.contains(failure.first); });
      return Json{{"min", min_count}, {"max", min_count + results.uncertain_rows.size()}};
    };
    document.update({{"refused_range", count_range(results.row_errors)},
                     {"down_range", count_range(results.down_reasons)}});
  }
  return document;
}

void print_changes(const Json& document) {
  const bool is_dry_run = document["dry_run"];
  for (const std::string_view outcome : {"changed", "deleted", "refused", "unknown"}) {
    Json rows = Json::array();
    for (const Json& change : document["changes"]) {
      // A real run has listed its deletions before it began.
      if (change["outcome"] == outcome && (is_dry_run || outcome != "deleted")) {
        rows.emplace_back(change)["details"] = format_change_details(change);
      }
    }
    print_first_rows(rows, {{"OUTCOME", "/outcome"},
                            {"ROW", "/row"},
                            {"HEAD-END", "/head_end"},
                            {"NAME", "/name"},
                            {"DETAILS", "/details"}});
  }
  const auto select_changes = [&](const char* key) {
    Json rows = Json::array();
    std::ranges::copy_if(document["changes"], std::back_inserter(rows),
                         [key](const Json& change) { return change.contains(key); });
    return rows;
  };
  print_first_rows(select_changes("down_reason"),
                   {{"HEAD-END", "/head_end"}, {"SAVED BUT DOWN", "/name"}, {"REASON", "/down_reason"}});
  print_first_rows(select_changes("standby_reason"),
                   {{"HEAD-END", "/head_end"}, {"WITHOUT STANDBY", "/name"}, {"REASON", "/standby_reason"}});
  const Json uncertain_rows = select_changes("uncertain");
  print_first_rows(
      uncertain_rows,
      {{"UNCERTAIN ROW", "/row"}, {"HEAD-END", "/head_end"}, {"NAME", "/name"}, {"PREDICTED", "/outcome"}});
  print_first_rows(document["preempted"], {{"HEAD-END", "/head_end"}, {"PREEMPTED TUNNEL", "/name"}});
  print_first_rows(document.value("may_be_preempted", Json::array()),
                   {{"HEAD-END", "/head_end"}, {"MAY BE PREEMPTED", "/name"}});
  print_fields(document, {{"Created", "/created"},
                          {"Changed", "/changed"},
                          {"Unchanged", "/unchanged"},
                          {"Deleted", "/deleted"},
                          {"Refused", "/refused"},
                          {"Outcome unknown", "/unknown"},
                          {"Saved but down", "/down"},
                          {"Drains saved", "/drains_saved"},
                          {"Drains cleared", "/drains_cleared"}});
  if (is_dry_run) {
    print_line("This dry run changed nothing.");
  }
  if (!uncertain_rows.empty()) {
    print_line(
        fmt::format("Not exact: the real run may differ for {} uncertain rows. They race with other rows, or "
                    "with tunnels that move or return.",
                    uncertain_rows.size()));
    const auto format_range = [&](const char* key) {
      return fmt::format("{} to {}", document[key]["min"].get<std::size_t>(),
                         document[key]["max"].get<std::size_t>());
    };
    print_line(fmt::format(
        "So {} rows may be refused{}.", format_range("refused_range"),
        document.contains("drains_saved") ? ", and " + format_range("down_range") + " saved but down" : ""));
  }
}

}  // namespace pomona
