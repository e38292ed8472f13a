#include "formats/workload/topology.h"

#include <cmath>
#include <map>
#include <set>

#include "core/model/field_checks.h"
#include "core/model/settings.h"
#include "formats/api/codec.h"
#include "formats/workload/topology_json.h"
#include "formats/workload/workload_files.h"

namespace pomona {
namespace {

using NameSet = std::set<std::string_view>;

ErrorMessage find_new_name_error(std::string_view field, std::string_view name, NameSet& earlier_names) {
  if (ErrorMessage error = find_name_error(field, name)) {
    return error;
  }
  if (!earlier_names.insert(name).second) {
    return fmt::format("{} \"{}\" occurs twice", field, name);
  }
  return std::nullopt;
}

ErrorMessage find_group_error(std::string_view field, const std::vector<std::string>& groups) {
  NameSet names;
  for (const std::string& group : groups) {
    if (ErrorMessage error = find_new_name_error(field, group, names)) {
      return error;
    }
  }
  return std::nullopt;
}

ErrorMessage find_topology_link_error(const TopologyLink& link, const NameSet& routers) {
  const auto find_end_error = [&](const std::string& router) {
    return routers.contains(router) ? ErrorMessage()
                                    : fmt::format("the router \"{:.80}\" is not in routers", router);
  };
  for (const ErrorMessage& error :
       {find_end_error(link.a), find_end_error(link.b), find_group_error("srlgs", link.srlgs),
        find_group_error("admin_groups", link.admin_groups),
        find_group_error("admin_groups", get_link_direction(link, link.b).admin_groups)}) {
    if (error) {
      return fmt::format("link \"{}\": {}", link.name, *error);
    }
  }
  if (ErrorMessage error = find_link_error(link.a, make_link_settings(link, link.a))) {
    return error;
  }
  const ErrorMessage error =
      link.b_to_a ? find_link_error(link.b, make_link_settings(link, link.b)) : std::nullopt;
  return error ? ErrorMessage("b_to_a of " + *error) : std::nullopt;
}

// A direction as the file states it. A null field counts as missing.
struct DirectionFields {
  std::optional<Mbps> capacity_mbps;
  std::optional<Mbps> reservable_mbps;
  std::optional<std::uint32_t> metric;
  std::optional<Duration> delay;
  std::optional<std::vector<std::string>> admin_groups;
};

LinkDirection complete_direction(const DirectionFields& fields, const LinkDirection& defaults) {
  return {fields.capacity_mbps.value_or(defaults.capacity_mbps),
          fields.reservable_mbps.value_or(fields.capacity_mbps.value_or(defaults.reservable_mbps)),
          fields.metric.value_or(defaults.metric), fields.delay.value_or(defaults.delay),
          fields.admin_groups.value_or(defaults.admin_groups)};
}

void visit_optional_direction_fields(auto& fields, DirectionFields& direction) {
  fields.add_optional("reservable_mbps", direction.reservable_mbps);
  fields.add_optional("metric", direction.metric);
  fields.add_optional("delay_us", direction.delay);
  fields.add_optional("admin_groups", direction.admin_groups);
}

void visit_fields(auto& fields, DirectionFields& direction) {
  fields.add_optional("capacity_mbps", direction.capacity_mbps);
  visit_optional_direction_fields(fields, direction);
  fields.refuse_unknown_fields();
}

// Leaves `value` unchanged if the field is missing or null.
template <typename Value>
void add_nullable_field(auto& fields, std::string_view key, Value& value) {
  std::optional<Value> field;
  fields.add_optional(key, field);
  if (field) {
    value = std::move(*field);
  }
}

nlohmann::ordered_json encode_direction(const LinkDirection& direction) {
  return {{"capacity_mbps", direction.capacity_mbps},
          {"reservable_mbps", direction.reservable_mbps},
          {"metric", direction.metric},
          {"delay_us", direction.delay.count()},
          {"admin_groups", direction.admin_groups}};
}

std::string format_router(const TopologyRouter& router) {
  nlohmann::ordered_json object{{"name", router.name}};
  if (!router.site.empty()) {
    object["site"] = router.site;
  }
  if (router.latitude) {
    object["latitude"] = *router.latitude;
  }
  if (router.longitude) {
    object["longitude"] = *router.longitude;
  }
  return object.dump(-1, ' ', false, Json::error_handler_t::replace);
}

std::string format_link(const TopologyLink& link) {
  nlohmann::ordered_json object{{"name", link.name}, {"a", link.a}, {"b", link.b}};
  object.update(encode_direction(get_link_direction(link, link.a)));
  object["srlgs"] = link.srlgs;
  if (link.timers.keepalive_interval_ms) {
    object["keepalive_interval_ms"] = *link.timers.keepalive_interval_ms;
  }
  if (link.timers.hold_time_ms) {
    object["hold_time_ms"] = *link.timers.hold_time_ms;
  }
  if (link.b_to_a) {
    object["b_to_a"] = encode_direction(*link.b_to_a);
  }
  return object.dump();
}

}  // namespace

namespace codec {

// Other fields of a router are annotations, which change no behavior. topology_json.cc has the same list.
void visit_fields(auto& fields, TopologyRouter& router) {
  fields.add("name", router.name);
  add_nullable_field(fields, "site", router.site);
  fields.add_optional("latitude", router.latitude);
  fields.add_optional("longitude", router.longitude);
}

void visit_fields(auto& fields, TopologyLink& link) {
  fields.add("name", link.name);
  fields.add("a", link.a);
  fields.add("b", link.b);
  DirectionFields forward;
  fields.add("capacity_mbps", forward.capacity_mbps.emplace());
  visit_optional_direction_fields(fields, forward);
  add_nullable_field(fields, "srlgs", link.srlgs);
  fields.add_optional("keepalive_interval_ms", link.timers.keepalive_interval_ms);
  fields.add_optional("hold_time_ms", link.timers.hold_time_ms);
  DirectionFields reverse;
  add_nullable_field(fields, "b_to_a", reverse);
  fields.refuse_unknown_fields();
  const LinkDirection a_to_b = complete_direction(forward, {});
  set_link_directions(link, a_to_b, complete_direction(reverse, a_to_b));
}

void visit_fields(auto& fields, Topology& topology) {
  add_nullable_field(fields, "name", topology.name);
  fields.add("routers", topology.routers);
  fields.add("links", topology.links);
}

}  // namespace codec

LinkDirection get_link_direction(const TopologyLink& link, std::string_view from) {
  if (link.b_to_a && from == link.b) {
    return *link.b_to_a;
  }
  return {link.capacity_mbps, link.reservable_mbps, link.metric, link.delay, link.admin_groups};
}

void set_link_directions(TopologyLink& link, const LinkDirection& a_to_b, const LinkDirection& b_to_a) {
  link.capacity_mbps = a_to_b.capacity_mbps;
  link.reservable_mbps = a_to_b.reservable_mbps;
  link.metric = a_to_b.metric;
  link.delay = a_to_b.delay;
  link.admin_groups = a_to_b.admin_groups;
  link.b_to_a = b_to_a == a_to_b ? std::nullopt : std::optional(b_to_a);
}

LinkSettings make_link_settings(const TopologyLink& link, const std::string& router) {
  LinkDirection direction = get_link_direction(link, router);
  return {.name = link.name,
          .neighbor = link.a == router ? link.b : link.a,
          .capacity_mbps = direction.capacity_mbps,
          .reservable_mbps = direction.reservable_mbps,
          .metric = direction.metric,
          .delay = direction.delay,
          .srlgs = link.srlgs,
          .admin_groups = std::move(direction.admin_groups),
          .timers = link.timers};
}

ErrorMessage find_position_error(const TopologyRouter& router) {
  for (const auto& [field, degrees, maximum] :
       {std::tuple("latitude", router.latitude, 90), std::tuple("longitude", router.longitude, 360)}) {
    if (std::abs(degrees.value_or(0)) > maximum) {
      return fmt::format("router \"{}\": {} is {}; expected -{} to {}", router.name, field, *degrees, maximum,
                         maximum);
    }
  }
  return std::nullopt;
}

ErrorMessage find_topology_size_error(std::size_t router_count, std::size_t link_count) {
  if (router_count > kMaxTopologyRouters) {
    return fmt::format("routers has {} entries; the limit is {}", router_count, kMaxTopologyRouters);
  }
  if (link_count > kMaxTopologyLinks) {
    return fmt::format("links has {} entries; the limit is {}", link_count, kMaxTopologyLinks);
  }
  return std::nullopt;
}

std::optional<std::string> find_topology_error(const Topology& topology) {
  if (topology.routers.empty()) {
    return fmt::format("routers has 0 entries; expected 1 to {}", kMaxTopologyRouters);
  }
  if (ErrorMessage error = find_topology_size_error(topology.routers.size(), topology.links.size())) {
    return error;
  }
  NameSet routers;
  for (const TopologyRouter& router : topology.routers) {
    if (ErrorMessage error = find_new_name_error("router name", router.name, routers)) {
      return error;
    }
    if (ErrorMessage error = find_position_error(router)) {
      return error;
    }
  }
  NameSet links;
  std::map<std::string_view, std::size_t> link_counts;
  for (const TopologyLink& link : topology.links) {
    if (ErrorMessage error = find_new_name_error("link name", link.name, links)) {
      return error;
    }
    if (ErrorMessage error = find_topology_link_error(link, routers)) {
      return error;
    }
    for (const std::string* router : {&link.a, &link.b}) {
      if (++link_counts[*router] > kMaxLinkCount) {
        return fmt::format("link \"{}\": {} has more than {} links", link.name, *router, kMaxLinkCount);
      }
    }
  }
  return std::nullopt;
}

tl::expected<Topology, std::string> parse_topology(std::string_view text) {
  Decoded<Topology> topology = parse_topology_json(text, decode_json<Topology>);
  if (ErrorMessage error = topology ? find_topology_error(*topology) : std::nullopt) {
    return tl::unexpected(std::move(*error));
  }
  return topology;
}

tl::expected<Topology, std::string> read_topology(const std::filesystem::path& path) {
  std::error_code ignored;
  return (is_directory(path, ignored) ? find_workload_file(path, kTopologyFileName) : path)
      .and_then([](const std::filesystem::path& file) { return parse_file(file, parse_topology); });
}

std::string format_topology(const Topology& topology) {
  // One router or link a line keeps the file easy to edit and to compare.
  std::vector<std::string> routers(topology.routers.size());
  std::ranges::transform(topology.routers, routers.begin(), format_router);
  std::vector<std::string> links(topology.links.size());
  std::ranges::transform(topology.links, links.begin(), format_link);
  return fmt::format("{{\n  \"name\": {},\n  \"routers\": [\n    {}\n  ],\n  \"links\": [\n    {}\n  ]\n}}\n",
                     format_json(topology.name), fmt::join(routers, ",\n    "), fmt::join(links, ",\n    "));
}

}  // namespace pomona
