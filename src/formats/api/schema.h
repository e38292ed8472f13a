// The fields of every type of the API that has a JSON form.
#pragma once

#include "core/model/events.h"
#include "formats/api/bodies.h"
#include "formats/api/codec.h"

namespace pomona::codec {

// Requests

void visit_fields(auto& fields, Is<ExplicitHop> auto& hop) {
  fields.add("router", hop.router);
  fields.add_optional("strict", hop.strict);
  fields.refuse_unknown_fields();
}

void visit_spec_fields(auto& fields, Is<TunnelSpec> auto& spec) {
  fields.add("tail_end", spec.tail_end);
  fields.add("bandwidth_mbps", spec.bandwidth_mbps);
  fields.add_optional("priority", spec.priority);
  fields.add_optional("max_delay_us", spec.constraints.max_delay);
  fields.add_optional("max_hops", spec.constraints.max_hops);
  fields.add_optional("include_admin_groups", spec.constraints.include_admin_groups);
  fields.add_optional("exclude_admin_groups", spec.constraints.exclude_admin_groups);
  fields.add_optional("exclude_srlgs", spec.constraints.exclude_srlgs);
  fields.add_optional("explicit_hops", spec.constraints.explicit_hops);
  fields.add_optional("diverse_from", spec.constraints.diverse_from);
  fields.add_optional("diversity", spec.constraints.diversity);
  fields.add_optional("protection", spec.protection);
  fields.add_optional("description", spec.description);
  fields.add_optional("prefixes", spec.prefixes);
  fields.add_optional("customer", spec.customer);
}

void visit_fields(auto& fields, Is<TunnelSpec> auto& spec) {
  visit_spec_fields(fields, spec);
  fields.refuse_unknown_fields();
}

void visit_fields(auto& fields, Is<RestoreOptions> auto& restore) {
  fields.add_optional("path", restore.path);
  fields.add_if_set("standby_path", restore.standby_path);
  fields.add_if_set("moves_unchanged", restore.moves_unchanged);
  fields.add_if_set("hold_down", restore.hold_down);
  fields.add_if_set("hold_down_standby", restore.hold_down_standby);
  fields.add_if_set("requires_free_path", restore.requires_free_path);
  fields.refuse_unknown_fields();
}

void visit_fields(auto& fields, Is<TunnelBody> auto& body) {
  visit_spec_fields(fields, body.spec);
  fields.add_if_set("restore", body.restore);
  fields.refuse_unknown_fields();
}

void visit_fields(auto& fields, Is<PreviewBody> auto& body) {
  visit_spec_fields(fields, body.spec);
  fields.add_if_set("partner", body.partner);
  fields.add_if_set("restore", body.restore);
  fields.refuse_unknown_fields();
}

void visit_fields(auto& fields, Is<PutTunnel> auto& command) {
  fields.add("name", command.name);
  visit_spec_fields(fields, command.spec);
  fields.add_if_set("expected_revision", command.expected_revision);
  fields.add_if_set("restore", command.restore);
  fields.refuse_unknown_fields();
}

void visit_fields(auto& fields, Is<TunnelPatch> auto& patch) {
  fields.add_if_set("tail_end", patch.tail_end);
  fields.add_if_set("bandwidth_mbps", patch.bandwidth_mbps);
  fields.add_if_set("priority", patch.priority);
  fields.add_if_set("max_delay_us", patch.max_delay);
  fields.add_if_set("max_hops", patch.max_hops);
  fields.add_if_set("include_admin_groups", patch.include_admin_groups);
  fields.add_if_set("exclude_admin_groups", patch.exclude_admin_groups);
  fields.add_if_set("exclude_srlgs", patch.exclude_srlgs);
  fields.add_if_set("explicit_hops", patch.explicit_hops);
  fields.add_if_set("diverse_from", patch.diverse_from);
  fields.add_if_set("diversity", patch.diversity);
  fields.add_if_set("protection", patch.protection);
  fields.add_if_set("description", patch.description);
  fields.add_if_set("prefixes", patch.prefixes);
  fields.add_if_set("customer", patch.customer);
  fields.refuse_unknown_fields();
}

void visit_fields(auto& fields, Is<LinkLoad> auto& load) {
  fields.add("link", load.link);
  fields.add("load_mbps", load.load_mbps);
  fields.refuse_unknown_fields();
}

void visit_fields(auto& fields, Is<LoadBody> auto& body) {
  fields.add("load_mbps", body.load_mbps);
  fields.add_optional("expiry_ms", body.expiry);
  fields.refuse_unknown_fields();
}

void visit_fields(auto& fields, Is<LoadsBody> auto& body) {
  fields.add("loads", body.loads);
  fields.add_optional("expiry_ms", body.expiry);
  fields.refuse_unknown_fields();
}

void visit_fields(auto& fields, Is<LinkEmulation> auto& change) {
  fields.add("link", change.link);
  fields.add("state", change.state);
  fields.refuse_unknown_fields();
}

void visit_fields(auto& fields, Is<EmulationBody> auto& body) {
  fields.add("state", body.state);
  fields.refuse_unknown_fields();
}

void visit_fields(auto& fields, Is<EmulationsBody> auto& body) {
  fields.add("links", body.links);
  fields.add_if_set("at_unix_us", body.due_time);
  fields.refuse_unknown_fields();
}

void visit_fields(auto& fields, Is<RecoverBody> auto& body) {
  fields.add("accept_data_loss", body.accept_data_loss);
  fields.refuse_unknown_fields();
}

// Tunnels

void visit_fields(auto& fields, Is<TunnelName> auto& tunnel) {
  fields.add("head_end", tunnel.head_end);
  fields.add("name", tunnel.name);
}

void visit_fields(auto& fields, Is<BlockingLink> auto& link) {
  fields.add("link", link.link);
  fields.add("from", link.from);
  fields.add("constraint", link.constraint);
  fields.add("requested_mbps", link.requested_mbps);
  fields.add("available_mbps", link.available_mbps);
}

void visit_fields(auto& fields, Is<Reason> auto& reason) {
  fields.add("code", reason.code);
  fields.add("message", reason.message);
  fields.add("blocking_links", reason.blocking_links);
}

void visit_fields(auto& fields, Is<HistoryEntry> auto& entry) {
  fields.add("time_unix_us", entry.time);
  fields.add("state", UpOrDown{entry.is_up});
  fields.add("cause", entry.cause);
  fields.add("message", entry.message);
}

void visit_fields(auto& fields, Is<TunnelView> auto& tunnel) {
  fields.add("name", tunnel.name);
  fields.add("head_end", tunnel.head_end);
  visit_spec_fields(fields, tunnel.spec);
  fields.add("revision", tunnel.revision);
  fields.add("state", UpOrDown{tunnel.is_up});
  fields.add("path", tunnel.path);
  fields.add("last_path", tunnel.last_path);
  fields.add("path_delay_us", tunnel.path_delay);
  fields.add("path_changed_unix_us", tunnel.path_changed);
  fields.add("reason", tunnel.reason);
  fields.add_optional("standby_path", tunnel.standby_path);
  fields.add_optional("standby_delay_us", tunnel.standby_delay);
  fields.add_optional("standby_reason", tunnel.standby_reason);
  fields.add_optional("achieved_diversity", tunnel.achieved_diversity);
  fields.add("history", tunnel.history);
}

// The HTTP status carries is_created.
void visit_fields(auto& fields, Is<TunnelResult> auto& result) {
  visit_fields(fields, result.tunnel);
  fields.add("victims", result.victims);
  fields.add_optional("unlisted_victim_count", result.unlisted_victim_count);
}

void visit_fields(auto& fields, Is<PathPreview> auto& preview) {
  fields.add("path", preview.path);
  fields.add_optional("standby_path", preview.standby_path);
  fields.add("metric", preview.metric);
  fields.add("path_delay_us", preview.delay);
  fields.add("needs_preemption", preview.needs_preemption);
  fields.add("max_tunnels", preview.max_tunnels);
}

void visit_fields(auto& fields, Is<TraceHop> auto& hop) {
  fields.add("router", hop.router);
  fields.add("in_label", hop.in_label);
  fields.add("out_link", hop.out_link);
  fields.add("out_label", hop.out_label);
}

void visit_fields(auto& fields, Is<TraceResult> auto& trace) {
  fields.add("hops", trace.hops);
  fields.add("complete", trace.is_complete);
}

// Errors and batches

void visit_fields(auto& fields, Is<ErrorBody> auto& error) {
  fields.add_optional("code", error.code);
  fields.add_optional("message", error.message);
  fields.add_if_set("blocking_links", error.blocking_links);
  fields.add_if_set("blocking_tunnels", error.blocking_tunnels);
}

void visit_fields(auto& fields, Is<BatchLineBody> auto& line) {
  fields.add("index", line.index);
  fields.add("name", line.name);
  fields.add("status", line.status);
  fields.add_if_set("tunnel", line.tunnel);
  fields.add_if_set("error", line.error);
}

// Links, database, routes and status

void visit_fields(auto& fields, Is<ReservationView> auto& reservation) {
  fields.add("head_end", reservation.tunnel.head_end);
  fields.add("tunnel", reservation.tunnel.name);
  fields.add("bandwidth_mbps", reservation.bandwidth_mbps);
  fields.add("priority", reservation.priority);
}

void visit_fields(auto& fields, Is<LinkView> auto& link) {
  fields.add("name", link.name);
  fields.add("neighbor", link.neighbor);
  fields.add("state", UpOrDown{link.is_up});
  fields.add("capacity_mbps", link.capacity_mbps);
  fields.add("reservable_mbps", link.reservable_mbps);
  fields.add("reserved_mbps", link.reserved_mbps);
  fields.add("peak_reserved_mbps", link.peak_reserved_mbps);
  fields.add("load_mbps", link.load_mbps);
  fields.add("congested", link.is_congested);
  fields.add("drained", link.is_drained);
  fields.add("srlgs", link.srlgs);
  fields.add("admin_groups", link.admin_groups);
  fields.add("metric", link.metric);
  fields.add("delay_us", link.delay);
  fields.add_optional("unstable", link.is_unstable);
  fields.add_if_set("measured_delay_us", link.measured_delay);
  fields.add_if_set("keepalive_interval_ms", link.timers.keepalive_interval_ms);
  fields.add_if_set("hold_time_ms", link.timers.hold_time_ms);
  fields.add_if_set("load_age_us", link.load_age);
  fields.add_if_set("claims", link.claims);
  fields.add("reservations", link.reservations);
}

void visit_fields(auto& fields, Is<RecordView> auto& record) {
  fields.add("origin", record.origin);
  fields.add("kind", record.kind);
  fields.add("incarnation", record.incarnation);
  fields.add("sequence", record.sequence);
  fields.add("content_hash", Hex{record.content_hash});
}

void visit_fields(auto& fields, Is<DatabaseLinkView> auto& link) {
  fields.add("name", link.name);
  fields.add("from", link.from);
  fields.add("to", link.to);
  fields.add("metric", link.metric);
  fields.add("delay_us", link.delay);
  fields.add("capacity_mbps", link.capacity_mbps);
  fields.add("reservable_mbps", link.reservable_mbps);
  fields.add("unreserved_mbps", link.unreserved_mbps);
  fields.add("load_mbps", link.load_mbps);
  fields.add("drained", link.is_drained);
  fields.add("srlgs", link.srlgs);
  fields.add("admin_groups", link.admin_groups);
}

void visit_fields(auto& fields, Is<DatabaseView> auto& database) {
  fields.add("digest", Hex{database.digest});
  fields.add("records", database.records);
  fields.add("links", database.links);
}

void visit_fields(auto& fields, Is<NextHop> auto& hop) {
  fields.add("link", hop.link);
  fields.add("router", hop.router);
}

void visit_fields(auto& fields, Is<RouteView> auto& route) {
  fields.add("destination", route.destination);
  fields.add("metric", route.metric);
  fields.add("next_hops", route.next_hops);
}

void visit_fields(auto& fields, Is<Drain> auto& drain) {
  fields.add("kind", drain.kind);
  fields.add("name", drain.name);
}

void visit_fields(auto& fields, Is<ReplicaView> auto& replica) {
  fields.add("name", replica.name);
  fields.add("connected", replica.is_connected);
  fields.add("caught_up", replica.is_caught_up);
  fields.add("epoch", replica.epoch);
  fields.add("index", replica.index);
  fields.add("failure", replica.failure);
  fields.add_optional("lacks_outages", replica.lacks_outages);
}

void visit_fields(auto& fields, Is<StatusView> auto& status) {
  fields.add("name", status.name);
  fields.add("version", status.version);
  fields.add("boot_id", Hex{status.boot_id});
  fields.add("ready", status.is_ready);
  fields.add("not_ready_reason", status.not_ready_reason);
  fields.add("database_digest", Hex{status.database_digest});
  fields.add("topology_digest", Hex{status.topology_digest});
  fields.add("routes_changed_unix_us", status.routes_changed);
  fields.add("database_changed_unix_us", status.database_changed);
  fields.add("link_count", status.link_count);
  fields.add("up_link_count", status.up_link_count);
  fields.add("reachable_router_count", status.reachable_router_count);
  fields.add("up_tunnel_count", status.up_tunnel_count);
  fields.add("down_tunnel_count", status.down_tunnel_count);
  fields.add_optional("missing_standby_count", status.missing_standby_count);
  fields.add_if_set("max_tunnels", status.max_tunnels);
  fields.add("has_unadvertised_changes", status.has_unadvertised_changes);
  fields.add("has_pending_work", status.has_pending_work);
  fields.add_optional("has_pending_moves", status.has_pending_moves);
  fields.add_optional("restarting", status.is_restarting);
  fields.add_optional("restart_error", status.restart_error);
  fields.add("replicas", status.replicas);
  fields.add("drains", status.drains);
  fields.add_optional("configuration_error", status.configuration_error);
  fields.add_if_set("api_certificate_expiry_unix_us", status.api_certificate_expiry);
  fields.add_if_set("api_certificate_digest", status.api_certificate_digest);
  fields.add_if_set("secret_counts", status.secret_counts);
  fields.add_if_set("secrets_digest", status.secrets_digest);
  fields.add_if_set("log_level", status.log_level);
  fields.add_if_set("settings_digest", status.settings_digest);
  fields.add_if_set("peer_address_digest", status.peer_address_digest);
  fields.add_if_set("switch_error", status.switch_error);
  fields.add_if_set("switch_verified_unix_us", status.switch_verified);
  fields.add("counters", status.counters);
}

// Forwarding

void visit_fields(auto& fields, Is<ForwardingEntry> auto& entry) {
  fields.add("action", entry.action);
  fields.add("head_end", entry.tunnel.head_end);
  fields.add("tunnel", entry.tunnel.name);
  fields.add("prefixes", entry.prefixes);
  fields.add("in_label", entry.in_label);
  fields.add("out_link", entry.out_link);
  fields.add("out_label", entry.out_label);
  fields.add_optional("unconfirmed", entry.is_unconfirmed);
}

void visit_fields(auto& fields, Is<ForwardingView> auto& table) {
  fields.add("boot_id", Hex{table.boot_id});
  fields.add("version", table.version);
  fields.add("last_number", table.last_number);
  fields.add("entries", table.entries);
}

void visit_fields(auto& fields, Is<AcknowledgeForwarding> auto& acknowledgment) {
  fields.add("boot_id", Hex{acknowledgment.boot_id});
  fields.add("version", acknowledgment.version);
  fields.refuse_unknown_fields();
}

void visit_fields(auto& fields, Is<ReportSwitch> auto& report) {
  fields.add("boot_id", Hex{report.boot_id});
  fields.add_optional("error", report.error);
  fields.add_if_set("links", report.links);
  fields.refuse_unknown_fields();
}

// Events

void visit_fields(auto& fields, Is<SetupTrace> auto& setup) {
  fields.add("queueing_us", setup.queueing);
  fields.add("retrying_us", setup.retrying);
  fields.add("signaling_us", setup.signaling);
  fields.add("attempt_count", setup.attempt_count);
  fields.add("search_count", setup.search_count);
  fields.add("detour_count", setup.detour_count);
  fields.add("used_plan", setup.used_plan);
  fields.add_optional("gives_way", setup.gives_way);
}

void visit_fields(auto& fields, Is<TunnelEvent> auto& event) {
  fields.add("name", event.name);
  fields.add("state", event.state);
  fields.add("cause", event.cause);
  fields.add("bandwidth_mbps", event.bandwidth_mbps);
  fields.add("priority", event.priority);
  fields.add("revision", event.revision);
  fields.add("path", event.path);
  fields.add_optional("standby_path", event.standby_path);
  fields.add("setup", event.setup);
  fields.add_if_set("preemptor", event.preemptor);
}

void visit_fields(auto& fields, Is<LedgerEvent> auto& event) {
  fields.add("link_id", Hex{event.link});
  fields.add("tunnel_id", Hex{event.tunnel});
  fields.add("bandwidth_mbps", event.bandwidth_mbps);
  fields.add("reserved_mbps", event.reserved_mbps);
  fields.add("reservable_mbps", event.reservable_mbps);
  fields.add_optional("claimed_mbps", event.claimed_mbps);
}

void visit_fields(auto& fields, Is<AdjacencyEvent> auto& event) {
  fields.add("link", event.link);
  fields.add("state", UpOrDown{event.is_up});
  fields.add("message", event.message);
}

void visit_fields(auto& fields, Is<CongestionEvent> auto& event) {
  fields.add("link", event.link);
  fields.add("excess_mbps", event.excess_mbps);
}

void visit_fields(auto& fields, Is<AlarmEvent> auto& event) {
  fields.add("code", event.code);
  fields.add("message", event.message);
}

void visit_fields(auto& fields, Is<ForwardingEvent> auto& event) {
  fields.add("version", event.version);
  fields.add("removed", event.is_removed);
  fields.add("entry", event.entry);
}

void visit_fields(auto& fields, Is<RecordedEvent> auto& recorded) {
  fields.add("number", recorded.number);
  fields.add("time_unix_us", recorded.time);
  auto kind = static_cast<EventKind>(recorded.event.index());
  fields.add("kind", kind);
  if constexpr (!std::is_const_v<std::remove_reference_t<decltype(recorded)>>) {
    static const auto empty_events = std::to_array<Event>(
        {TunnelEvent{}, LedgerEvent{}, AdjacencyEvent{}, CongestionEvent{}, AlarmEvent{}, ForwardingEvent{}});
    static_assert(std::tuple_size_v<decltype(empty_events)> == std::variant_size_v<Event>);
    recorded.event = empty_events.at(static_cast<std::size_t>(kind));
  }
  std::visit([&](auto& event) { visit_fields(fields, event); }, recorded.event);
}

void visit_fields(auto& fields, Is<EventPage> auto& page) {
  fields.add("boot_id", Hex{page.boot_id});
  fields.add("missed_count", page.missed_count);
  fields.add("last_number", page.last_number);
  fields.add("events", page.events);
}

}  // namespace pomona::codec
