// The fields of the records' types that have a JSON form.
#pragma once

#include "core/model/records.h"
#include "formats/api/bodies.h"
#include "formats/api/codec.h"

namespace pomona::codec {

void visit_fields(auto& fields, Is<DrainBody> auto& body) {
  fields.add_optional("reason", body.reason);
  fields.refuse_unknown_fields();
}

void visit_fields(auto& fields, Is<OutageView> auto& outage) {
  fields.add("id", outage.id);
  fields.add("head_end", outage.head_end);
  fields.add("name", outage.name);
  fields.add("customer", outage.customer);
  fields.add("bandwidth_mbps", outage.bandwidth_mbps);
  fields.add("start_unix_us", outage.start);
  fields.add("end_unix_us", outage.end);
  fields.add("cause", outage.cause);
  fields.add("links", outage.links);
  fields.add("srlgs", outage.srlgs);
  fields.add_optional("routers", outage.routers);
  fields.add("message", outage.message);
  fields.add_optional("ends_with_deletion", outage.ends_with_deletion);
}

void visit_fields(auto& fields, Is<UnixInterval> auto& interval) {
  fields.add("start_unix_us", interval.start);
  fields.add("end_unix_us", interval.end);
}

void visit_fields(auto& fields, Is<FormerNeighbor> auto& neighbor) {
  fields.add("router", neighbor.router);
  fields.add("removal_time_unix_us", neighbor.removal_time);
}

void visit_fields(auto& fields, Is<UnknownTunnelPeriod> auto& period) {
  fields.add("name", period.name);
  visit_fields(fields, period.time);
}

void visit_fields(auto& fields, Is<OutagePage> auto& page) {
  fields.add("outages", page.outages);
  fields.add("next_cursor", page.next_cursor);
  fields.add("unknown_periods", page.unknown_periods);
  fields.add_optional("unknown_tunnel_periods", page.unknown_tunnel_periods);
  fields.add("has_tunnel", page.has_tunnel);
  fields.add_optional("former_neighbors", page.former_neighbors);
}

void visit_fields(auto& fields, Is<AvailabilityView> auto& tunnel) {
  fields.add("head_end", tunnel.head_end);
  fields.add("name", tunnel.name);
  fields.add("customer", tunnel.customer);
  fields.add("service_us", tunnel.service_time);
  fields.add("downtime_us", tunnel.downtime);
  fields.add("unknown_us", tunnel.unknown_time);
  fields.add("outage_count", tunnel.outage_count);
  fields.add("longest_outage_us", tunnel.longest_outage);
  fields.add("deleted", tunnel.is_deleted);
}

void visit_fields(auto& fields, Is<AvailabilityReport> auto& report) {
  fields.add("tunnels", report.tunnels);
  fields.add("complete_since_unix_us", report.complete_since);
  fields.add_optional("former_neighbors", report.former_neighbors);
  fields.add_optional("unlisted_service_ms", report.unlisted_service_ms);
  fields.add_optional("unlisted_unknown_ms", report.unlisted_unknown_ms);
}

void visit_fields(auto& fields, Is<ChangeView> auto& change) {
  fields.add("time_unix_us", change.time);
  fields.add("user", change.user);
  fields.add("head_end", change.head_end);
  fields.add("action", change.action);
  fields.add("name", change.name);
  fields.add_if_set("kind", change.drain_kind);
  fields.add("before", change.before);
  fields.add("after", change.after);
  fields.add("reason", change.reason);
}

void visit_fields(auto& fields, Is<ChangeList> auto& list) {
  fields.add("changes", list.changes);
  fields.add("complete_since_unix_us", list.complete_since);
}

void visit_fields(auto& fields, Is<DrainView> auto& view) {
  fields.add("kind", view.drain.kind);
  fields.add("name", view.drain.name);
  fields.add_optional("time_unix_us", view.time);
  fields.add_optional("user", view.user);
  fields.add_optional("reason", view.reason);
}

}  // namespace pomona::codec
