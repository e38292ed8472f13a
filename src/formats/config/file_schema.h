// The tables and keys of a router's TOML file. `binder` is a TableReader or a TableWriter.
#pragma once

#include "formats/config/router_config.h"
#include "formats/config/toml_values.h"

namespace pomona {

struct LinkTable {
  LinkSettings settings;
  LinkConfig config;
  std::optional<Mbps> reservable_mbps;  // Defaults to the capacity.
};

struct ReplicaTable {
  std::string name;
  Endpoint address;
};

struct LimitsTable {
  HostLimits& host;
  std::size_t& max_tunnels;
  std::size_t& max_change_bytes;
};

// The keys of the root table that ConfigOverrides may set.
struct OverrideTable {
  RouterConfig& config;
};

// In the file, a link or a replica is one table. RouterConfig splits it between the protocol and the host.
struct RootTable {
  RouterConfig config;
  std::vector<LinkTable> links;
  std::optional<std::vector<ReplicaTable>> replicas;  // An absent key differs from an empty list.
};

void bind_fields(auto& binder, LinkTable& link) {
  binder.bind_required("name", link.settings.name);
  binder.bind_required("neighbor", link.settings.neighbor);
  binder.bind_required("address", link.config.address);
  binder.bind_required("capacity_mbps", link.settings.capacity_mbps);
  binder.bind_optional("reservable_mbps", link.reservable_mbps);
  binder.bind_optional("metric", link.settings.metric);
  binder.bind_optional("delay_us", DurationField<Duration>{link.settings.delay});
  binder.bind_optional("srlgs", link.settings.srlgs);
  binder.bind_optional("admin_groups", link.settings.admin_groups);
  binder.bind_optional("keepalive_interval_ms", link.settings.timers.keepalive_interval_ms);
  binder.bind_optional("hold_time_ms", link.settings.timers.hold_time_ms);
  binder.bind_optional("load_mbps", link.config.load_mbps);
  binder.bind_optional("emulated_delay_us", DurationField<Duration>{link.config.emulated_delay});
  binder.bind_optional("emulated_loss_percent", link.config.emulated_loss_percent);
  binder.bind_optional("emulated_state", link.config.emulated_state);
}

void bind_fields(auto& binder, ReplicaTable& replica) {
  binder.bind_required("name", replica.name);
  binder.bind_required("address", replica.address);
}

void bind_fields(auto& binder, ApiConfig& api) {
  binder.bind_optional("listen", api.listen);
  binder.bind_required("admin_token_file", api.admin_token_file);
  binder.bind_optional("read_only_token_file", api.read_only_token_file);
  binder.bind_optional("certificate_file", api.certificate_file);
  binder.bind_optional("private_key_file", api.private_key_file);
}

void bind_fields(auto& binder, LimitsTable& limits) {
  binder.bind_optional("max_tunnels", limits.max_tunnels);
  binder.bind_optional("max_body_bytes", limits.host.max_body_bytes);
  binder.bind_optional("max_api_connections", limits.host.max_api_connections);
  binder.bind_optional("max_unauthenticated_connections", limits.host.max_unauthenticated_connections);
  binder.bind_optional("max_event_bytes", limits.host.max_event_bytes);
  binder.bind_optional("max_outage_bytes", limits.host.max_outage_bytes);
  binder.bind_optional("max_outage_age_days", limits.host.max_outage_age_days);
  binder.bind_optional("max_change_bytes", limits.max_change_bytes);
}

void bind_fields(auto& binder, Timers& timers) {
  using Milliseconds = DurationField<std::chrono::milliseconds>;
  binder.bind_optional("keepalive_interval_ms", Milliseconds{timers.keepalive_interval});
  binder.bind_optional("hold_time_ms", Milliseconds{timers.hold_time});
  binder.bind_optional("bandwidth_pacing_interval_ms", Milliseconds{timers.bandwidth_pacing_interval});
  binder.bind_optional("record_max_age_ms", Milliseconds{timers.record_max_age});
  binder.bind_optional("request_timeout_ms", Milliseconds{timers.request_timeout});
}

void bind_fields(auto& binder, RestorationPolicy& restoration) {
  binder.bind_optional("feedback", restoration.feedback);
  binder.bind_optional("detours", restoration.detours);
  binder.bind_optional("plans", restoration.plans);
}

void bind_fields(auto& binder, OverrideTable& table) {
  RouterConfig& config = table.config;
  LimitsTable limits{config.limits, config.settings.max_tunnels, config.settings.max_change_bytes};
  binder.bind_optional("tls_group", config.tls_group);
  binder.bind_optional("log_level", config.log_level);
  binder.bind_table("limits", limits);
  binder.bind_table("timers", config.settings.timers);
}

void bind_fields(auto& binder, RootTable& root) {
  RouterConfig& config = root.config;
  OverrideTable overridable{config};
  bind_fields(binder, overridable);
  binder.bind_required("name", config.settings.name);
  binder.bind_optional("network_id", config.settings.network_id);
  binder.bind_optional("generation", config.settings.generation);
  binder.bind_required("data_directory", config.data_directory);
  binder.bind_optional("listen", config.listen);
  binder.bind_required("network_key_file", config.network_key_file);
  binder.bind_optional("flooding", config.settings.flooding);
  binder.bind_optional("emulation", config.is_emulation_enabled);
  binder.bind_table("api", config.api);
  binder.bind_table("restoration", config.settings.restoration);
  binder.bind_tables("links", root.links);
  binder.bind_tables("replicas", root.replicas);
}

}  // namespace pomona
