#include "testbed/checked_sim/trace.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include "core/model/overloaded.h"
#include "formats/api/calls.h"

namespace pomona {
namespace {

std::string format_settings(const RouterSettings& settings) {
  std::string text = fmt::format("replicas [{}]", fmt::join(settings.replicas, " "));
  for (const LinkSettings& link : settings.links) {
    text += fmt::format("; {} {}/{} Mbit/s metric {} delay {} us [{}] [{}]", link.name, link.reservable_mbps,
                        link.capacity_mbps, link.metric, link.delay.count(), fmt::join(link.srlgs, " "),
                        fmt::join(link.admin_groups, " "));
  }
  return text;
}

std::string format_command(const Command& command) {
  if (const auto* reconfigure = std::get_if<Reconfigure>(&command)) {
    return "reconfigure: " + format_settings(reconfigure->settings);
  }
  const ApiRequest request = make_command_call(command).request;
  return fmt::format(
      "{} {} {}{}", request.method, request.target, request.body,
      request.expected_revision ? fmt::format(" If-Match: {}", *request.expected_revision) : "");
}

std::string format_reply(const Reply& reply) {
  if (!reply) {
    return fmt::format("{}: {}", get_enum_name(reply.error().code), reply.error().message);
  }
  const auto* result = std::get_if<TunnelResult>(&*reply);
  return result == nullptr ? "ok"
                           : fmt::format("ok: {} revision {} [{}], {} victims", result->tunnel.name,
                                         result->tunnel.revision, fmt::join(result->tunnel.path, " "),
                                         result->victims.size());
}

}  // namespace

void Trace::write_note(std::string_view text) const {
  write_line("-", text);
}

void Trace::write_network() const {
  for (const TopologyRouter& router : simulator_.get_topology().routers) {
    const RouterSettings& settings = simulator_.get_settings(router.name);
    const RestorationPolicy& policy = settings.restoration;
    write_line(router.name, fmt::format("flooding {}, feedback {}, detours {}, plans {}, {}",
                                        get_enum_name(settings.flooding), policy.feedback, policy.detours,
                                        policy.plans, format_settings(settings)));
  }
}

void Trace::write_action(const WorkloadAction& action) const {
  if (options_.write_line) {
    write_note(format_workload_event({simulator_.get_time() - Environment::kStartTime, action}));
  }
}

void Trace::write_call(const std::string& router, std::uint64_t number, const Command& command) {
  if (!options_.write_line) {
    return;
  }
  if (const auto* put = std::get_if<PutTunnel>(&command)) {
    tunnel_names_[make_tunnel_id(make_router_id(router), put->name)] =
        fmt::format("{}/{}", router, put->name);
  }
  write_line(router, fmt::format("call {} {}", number, format_command(command)));
}

void Trace::write_reply(const std::string& router, std::uint64_t number, const Reply& reply) const {
  if (options_.write_line) {
    write_line(router, fmt::format("reply {} {}", number, format_reply(reply)));
  }
}

void Trace::write_event(const std::string& router, const Event& event) const {
  if (!options_.write_line) {
    return;
  }
  const auto format_event = Overloaded{
      [&](const TunnelEvent& tunnel) {
        return fmt::format(
            "tunnel {}/{} {} by {}: {} Mbit/s, priority {}, revision {} [{}]{}", router, tunnel.name,
            get_enum_name(tunnel.state), get_enum_name(tunnel.cause), tunnel.bandwidth_mbps, tunnel.priority,
            tunnel.revision, fmt::join(tunnel.path, " "),
            tunnel.standby_path.empty() ? ""
                                        : fmt::format(", standby [{}]", fmt::join(tunnel.standby_path, " ")));
      },
      [&](const LedgerEvent& ledger) {
        return fmt::format("ledger {} reserves {} for {}: {} of {}", get_link_name(ledger.link),
                           ledger.bandwidth_mbps, tunnel_names_.at(ledger.tunnel), ledger.reserved_mbps,
                           ledger.reservable_mbps);
      },
      [](const AdjacencyEvent& adjacency) {
        return fmt::format("adjacency {} {} {}", adjacency.link, adjacency.is_up ? "up" : "down",
                           adjacency.message);
      },
      [](const CongestionEvent& congestion) {
        return fmt::format("congestion {} excess {}", congestion.link, congestion.excess_mbps);
      },
      [](const ForwardingEvent& forwarding) {
        const ForwardingEntry& entry = forwarding.entry;
        return fmt::format("forwarding {} {} of {}/{}: {} to {} {}",
                           forwarding.is_removed ? "removes" : "sets", get_enum_name(entry.action),
                           entry.tunnel.head_end, entry.tunnel.name, entry.in_label, entry.out_link,
                           entry.out_label);
      },
      [](const AlarmEvent& alarm) { return fmt::format("alarm {}: {}", alarm.code, alarm.message); }};
  write_line(router, std::visit(format_event, event));
}

void Trace::write_frames(const std::string& router, const Output& output) const {
  if (!options_.includes_frames) {
    return;
  }
  for (const LinkFrame& frame : output.link_frames) {
    write_line(router,
               fmt::format("frame {} {}", get_link_name(frame.link), absl::BytesToHexString(frame.bytes)));
  }
  for (const auto& [link, bytes] : output.link_datagrams) {
    write_line(router, fmt::format("datagram {} {}", get_link_name(link), absl::BytesToHexString(bytes)));
  }
  for (const SessionFrame& frame : output.session_frames) {
    write_line(router, fmt::format("session {}>{} {}", frame.session.owner, frame.session.replica,
                                   absl::BytesToHexString(frame.bytes)));
  }
}

void Trace::write_line(std::string_view router, std::string_view text) const {
  if (options_.write_line) {
    const std::chrono::duration<double> elapsed = simulator_.get_time() - Environment::kStartTime;
    options_.write_line(fmt::format("{:11.6f} {:<3} {}", elapsed.count(), router, text));
  }
}

std::string_view Trace::get_link_name(LinkId link) const {
  return std::ranges::find(simulator_.get_topology().links, link,
                           [](const TopologyLink& candidate) { return make_link_id(candidate.name); })
      ->name;
}

}  // namespace pomona
