#include "formats/workload/topology.h"

#include <set>

#include "core/model/field_checks.h"
#include "core/model/settings.h"
#include "formats/workload/json_fields.h"
#include "formats/workload/workload_files.h"

namespace pomona {
namespace {

using NameSet = std::set<std::string_view>;

constexpr Duration kMaxLinkDelay = std::chrono::seconds(2);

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
        find_group_error("admin_groups", link.admin_groups)}) {
    if (error) {
      return fmt::format("link \"{}\": {}", link.name, *error);
    }
  }
  return find_link_error(link.a, make_link_settings(link, link.a));
}

// Other fields of a router are annotations, which change no behavior.
Decoded<TopologyRouter> decode_router(const Json& object) {
  JsonFields fields(object);
  return fields.make_result(TopologyRouter{.name = fields.take_text("name"),
                                           .site = fields.take_text("site", ""),
                                           .latitude = fields.take_optional_number("latitude", -90, 90),
                                           .longitude = fields.take_optional_number("longitude", -360, 360)});
}

Decoded<TopologyLink> decode_link(const Json& object) {
  JsonFields fields(object);
  TopologyLink link;
  link.name = fields.take_text("name");
  link.a = fields.take_text("a");
  link.b = fields.take_text("b");
  link.capacity_mbps = fields.take_integer("capacity_mbps", kMaxMbps);
  link.reservable_mbps = fields.take_integer("reservable_mbps", kMaxMbps, link.capacity_mbps);
  link.metric = static_cast<std::uint32_t>(fields.take_integer("metric", kMaxMetric, link.metric));
  link.delay = Duration(fields.take_integer("delay_us", kMaxLinkDelay.count(), 0));
  link.srlgs = fields.take_text_list("srlgs");
  link.admin_groups = fields.take_text_list("admin_groups");
  fields.refuse_remaining_fields();
  return fields.make_result(std::move(link));
}

template <typename Element>
std::vector<Element> take_elements(JsonFields& fields, std::string_view key,
                                   Decoded<Element> (*decode)(const Json&)) {
  std::vector<Element> elements;
  for (const Json& object : fields.take_array(key)) {
    Decoded<Element> element = decode(object);
    if (!element) {
      fields.add_error(fmt::format("{}[{}]: {}", key, elements.size(), element.error()));
      break;
    }
    elements.push_back(std::move(*element));
  }
  return elements;
}

Decoded<Topology> decode_topology(const Json& object) {
  JsonFields fields(object);
  Topology topology{.name = fields.take_text("name", ""),
                    .routers = take_elements(fields, "routers", decode_router),
                    .links = take_elements(fields, "links", decode_link)};
  if (ErrorMessage error = find_topology_error(topology)) {
    fields.add_error(std::move(*error));
  }
  return fields.make_result(std::move(topology));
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
  return nlohmann::ordered_json{{"name", link.name},
                                {"a", link.a},
                                {"b", link.b},
                                {"capacity_mbps", link.capacity_mbps},
                                {"reservable_mbps", link.reservable_mbps},
                                {"metric", link.metric},
                                {"delay_us", link.delay.count()},
                                {"srlgs", link.srlgs},
                                {"admin_groups", link.admin_groups}}
      .dump();
}

}  // namespace

LinkSettings make_link_settings(const TopologyLink& link, const std::string& router) {
  return {.name = link.name,
          .neighbor = link.a == router ? link.b : link.a,
          .capacity_mbps = link.capacity_mbps,
          .reservable_mbps = link.reservable_mbps,
          .metric = link.metric,
          .delay = link.delay,
          .srlgs = link.srlgs,
          .admin_groups = link.admin_groups};
}

std::optional<std::string> find_topology_error(const Topology& topology) {
  if (topology.routers.empty() || topology.routers.size() > kMaxTopologyRouters) {
    return fmt::format("routers has {} entries; expected 1 to {}", topology.routers.size(),
                       kMaxTopologyRouters);
  }
  if (topology.links.size() > kMaxTopologyLinks) {
    return fmt::format("links has {} entries; the limit is {}", topology.links.size(), kMaxTopologyLinks);
  }
  NameSet routers;
  for (const TopologyRouter& router : topology.routers) {
    if (ErrorMessage error = find_new_name_error("router name", router.name, routers)) {
      return error;
    }
  }
  NameSet links;
  for (const TopologyLink& link : topology.links) {
    if (ErrorMessage error = find_new_name_error("link name", link.name, links)) {
      return error;
    }
    if (ErrorMessage error = find_topology_link_error(link, routers)) {
      return error;
    }
  }
  return std::nullopt;
}

tl::expected<Topology, std::string> parse_topology(std::string_view text) {
  return parse_json(text).and_then(decode_topology);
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
