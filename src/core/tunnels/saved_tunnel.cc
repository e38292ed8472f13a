#include "core/tunnels/saved_tunnel.h"

#include "core/wire/saved_requests.pb.h"

namespace pomona {

std::string make_tunnel_key(std::string_view name) {
  return std::string(kTunnelKeyPrefix).append(name);
}

std::string encode_saved_tunnel(const TunnelSpec& spec, const std::string& previous_value,
                                std::uint64_t kept_revision) {
  const Constraints& constraints = spec.constraints;
  wire::SavedTunnel saved;
  if (!saved.ParseFromString(previous_value)) {
    saved.Clear();
  }
  saved.clear_max_delay_us();
  saved.clear_max_hops();
  saved.clear_explicit_hops();
  saved.set_kept_revision(kept_revision);
  saved.set_tail_end(spec.tail_end);
  saved.set_bandwidth_mbps(static_cast<std::uint64_t>(spec.bandwidth_mbps));
  saved.set_priority(spec.priority);
  saved.set_description(spec.description);
  saved.set_customer(spec.customer);
  saved.set_diverse_from(constraints.diverse_from);
  saved.set_requires_node_diversity(constraints.diversity == Diversity::kNode);
  saved.set_has_standby_protection(spec.protection == Protection::kStandby);
  if (constraints.max_delay) {
    saved.set_max_delay_us(static_cast<std::uint64_t>(constraints.max_delay->count()));
  }
  if (constraints.max_hops) {
    saved.set_max_hops(*constraints.max_hops);
  }
  const auto copy_names = [](const std::vector<std::string>& names, auto* field) {
    field->Assign(names.begin(), names.end());
  };
  copy_names(constraints.include_admin_groups, saved.mutable_include_admin_groups());
  copy_names(constraints.exclude_admin_groups, saved.mutable_exclude_admin_groups());
  copy_names(constraints.exclude_srlgs, saved.mutable_exclude_srlgs());
  copy_names(spec.prefixes, saved.mutable_prefixes());
  for (const ExplicitHop& hop : constraints.explicit_hops) {
    wire::SavedTunnel::ExplicitHop& saved_hop = *saved.add_explicit_hops();
    saved_hop.set_router(hop.router);
    saved_hop.set_strict(hop.strict);
  }
  return saved.SerializeAsString();
}

std::uint64_t decode_revision(const std::string& bytes, std::uint64_t index) {
  wire::SavedTunnel saved;
  return saved.ParseFromString(bytes) && saved.kept_revision() != 0 ? saved.kept_revision() : index;
}

std::optional<TunnelSpec> decode_saved_tunnel(const std::string& bytes) {
  wire::SavedTunnel saved;
  if (!saved.ParseFromString(bytes)) {
    return std::nullopt;
  }
  const auto copy_names = [](const auto& field) {
    return std::vector<std::string>(field.begin(), field.end());
  };
  TunnelSpec spec{.tail_end = saved.tail_end(),
                  .bandwidth_mbps = static_cast<Mbps>(saved.bandwidth_mbps()),
                  .priority = saved.priority(),
                  .constraints = {.include_admin_groups = copy_names(saved.include_admin_groups()),
                                  .exclude_admin_groups = copy_names(saved.exclude_admin_groups()),
                                  .exclude_srlgs = copy_names(saved.exclude_srlgs()),
                                  .diverse_from = saved.diverse_from()},
                  .description = saved.description(),
                  .prefixes = copy_names(saved.prefixes()),
                  .customer = saved.customer()};
  spec.constraints.diversity = saved.requires_node_diversity() ? Diversity::kNode : Diversity::kLink;
  spec.protection = saved.has_standby_protection() ? Protection::kStandby : Protection::kNone;
  if (saved.has_max_delay_us()) {
    spec.constraints.max_delay = Duration(saved.max_delay_us());
  }
  if (saved.has_max_hops()) {
    spec.constraints.max_hops = saved.max_hops();
  }
  for (const wire::SavedTunnel::ExplicitHop& hop : saved.explicit_hops()) {
    spec.constraints.explicit_hops.push_back({hop.router(), hop.strict()});
  }
  return spec;
}

}  // namespace pomona
