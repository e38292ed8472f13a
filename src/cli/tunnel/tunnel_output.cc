#include "cli/tunnel/tunnel_output.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "cli/common/cli_error.h"
#include "cli/common/output.h"
#include "formats/workload/tunnel_requests.h"

namespace pomona {

void print_tunnel(const Json& tunnel) {
  Json fields = tunnel;
  for (Json& hop : fields["explicit_hops"]) {
    hop = format_explicit_hop({hop["router"], hop["strict"]});
  }
  if (tunnel["protection"] == "none") {
    fields.erase("protection");
  }
  if (tunnel.value("diverse_from", "").empty()) {
    fields.erase("diversity");
  }
  if (tunnel["standby_path"].empty()) {
    fields.erase("standby_delay_us");
  }
  print_fields(fields, {{"Name", "/name"},
                        {"Head-end", "/head_end"},
                        {"Tail-end", "/tail_end"},
                        {"State", "/state"},
                        {"Reason", "/reason/code"},
                        {"Details", "/reason/message"},
                        {"Path", "/path"},
                        {"Last path", "/last_path"},
                        {"Path delay", tunnel["path"].empty() ? "/path" : "/path_delay_us"},
                        {"Path changed", "/path_changed_unix_us"},
                        {"Protection", "/protection"},
                        {"Standby path", "/standby_path"},
                        {"Standby delay", "/standby_delay_us"},
                        {"No standby because", "/standby_reason/message"},
                        {"Bandwidth", "/bandwidth_mbps"},
                        {"Priority", "/priority"},
                        {"Max delay", "/max_delay_us"},
                        {"Max hops", "/max_hops"},
                        {"Include groups", "/include_admin_groups"},
                        {"Exclude groups", "/exclude_admin_groups"},
                        {"Exclude SRLGs", "/exclude_srlgs"},
                        {"Explicit hops", "/explicit_hops"},
                        {"Diverse from", "/diverse_from"},
                        {"Required diversity", "/diversity"},
                        {"Achieved diversity", "/achieved_diversity"},
                        {"Prefixes", "/prefixes"},
                        {"Customer", "/customer"},
                        {"Description", "/description"},
                        {"Revision", "/revision"}});
  for (const char* key : {"reason", "standby_reason"}) {
    if (!tunnel[key].is_null()) {
      const Json& links = tunnel[key]["blocking_links"];
      print_table_unless_empty(links, choose_blocking_link_columns(links));
    }
  }
  if (tunnel.contains("victims")) {
    print_table_unless_empty(tunnel["victims"], {{"HEAD-END", "/head_end"}, {"PREEMPTED TUNNEL", "/name"}});
    if (const auto count = tunnel.value("unlisted_victim_count", 0U); count > 0) {
      fmt::print("Further preempted tunnels, whose names did not arrive in time: {}\n", count);
    }
  }
  print_table_unless_empty(
      tunnel["history"],
      {{"TIME", "/time_unix_us"}, {"STATE", "/state"}, {"CAUSE", "/cause"}, {"DETAILS", "/message"}});
}

CommandResult require_write_result(Reply reply) {
  if (!reply && is_outcome_unknown(reply.error().code)) {
    reply.error().message += "; the outcome is unknown, so repeat the command";
  }
  return require_value(std::move(reply));
}

}  // namespace pomona
