#include "cli/tunnel/tunnel_options.h"

#include <fmt/format.h>

#include <boost/locale/encoding_utf.hpp>

#include "formats/units/quantities.h"
#include "formats/workload/tunnel_requests.h"

namespace pomona {
namespace {

constexpr std::string_view kNone = "none";

// Adds an option whose text `parse` turns into the value of `field`.
template <typename Value, typename Parser>
CLI::Option* add_parsed_option(CLI::App& command, const std::string& name, std::optional<Value>& field,
                               Parser parse, const std::string& description) {
  const auto set_field = [&field, parse, name](const std::string& text) {
    const Decoded<Value> value = parse(text);
    if (!value) {
      throw CLI::ValidationError(name, value.error());
    }
    field = *value;
  };
  return command.add_option_function<std::string>(name, set_field, description);
}

template <typename Element>
CLI::Option* add_list_option(CLI::App& command, const std::string& name,
                             std::optional<std::vector<Element>>& field,
                             Element (*parse_element)(const std::string&), const std::string& description) {
  const auto set_field = [&field, parse_element](const std::vector<std::string>& texts) {
    field.emplace();
    if (texts.size() != 1 || texts.front() != kNone) {
      std::ranges::transform(texts, std::back_inserter(*field), parse_element);
    }
  };
  return command.add_option_function<std::vector<std::string>>(name, set_field, description)
      ->delimiter(',')
      ->allow_extra_args(false)
      ->type_name("NAME");
}

std::string copy_text(const std::string& text) {
  return text;
}

Decoded<std::uint32_t> parse_count(const std::string& text) {
  return parse_whole_number(text).and_then([&](std::int64_t number) -> Decoded<std::uint32_t> {
    if (!std::in_range<std::uint32_t>(number)) {
      return tl::unexpected(fmt::format("{} is out of range", number));
    }
    return static_cast<std::uint32_t>(number);
  });
}

Decoded<std::optional<std::uint32_t>> parse_hop_bound(const std::string& text) {
  return text == kNone ? Decoded<std::optional<std::uint32_t>>() : parse_count(text);
}

Decoded<std::optional<Duration>> parse_delay_bound(const std::string& text) {
  if (text == kNone) {
    return std::nullopt;
  }
  return parse_delay(text, {});
}

Decoded<std::string> parse_optional_name(const std::string& text) {
  return text == kNone ? "" : text;
}

template <typename Enum>
Decoded<Enum> parse_choice(const std::string& text) {
  if (const std::optional<Enum> value = parse_enum<Enum>(text)) {
    return *value;
  }
  return tl::unexpected(fmt::format("\"{:.80}\" is not {}", text, fmt::join(get_enum_names(Enum{}), " or ")));
}

// The conversion skips invalid bytes.
Decoded<std::string> parse_free_text(const std::string& text) {
  if (boost::locale::conv::utf_to_utf<char>(text) != text) {
    return tl::make_unexpected("the text is not UTF-8");
  }
  return text;
}

}  // namespace

CLI::Option* add_bandwidth_option(CLI::App& command, const std::string& name, TunnelPatch& patch) {
  return add_parsed_option(command, name, patch.bandwidth_mbps, parse_bandwidth,
                           "Such as 500M or 10G; Mbit/s without a unit")
      ->type_name("RATE");
}

void add_tunnel_field_options(CLI::App& command, TunnelPatch& patch) {
  add_parsed_option(command, "--to,--tail-end", patch.tail_end, copy_text, "The tail-end")
      ->type_name("ROUTER");
  add_bandwidth_option(command, "--bandwidth", patch);
  add_parsed_option(command, "--priority", patch.priority, parse_count, "0 (highest) to 7 (default)")
      ->type_name("N");
  add_parsed_option(command, "--max-delay", patch.max_delay, parse_delay_bound,
                    "The one-way delay bound, such as 12ms")
      ->type_name("TIME");
  add_parsed_option(command, "--max-hops", patch.max_hops, parse_hop_bound, "The most links of the path")
      ->type_name("N");
  add_list_option(command, "--include-admin-groups", patch.include_admin_groups, copy_text,
                  "Use only links that have one of these groups");
  add_list_option(command, "--exclude-admin-groups", patch.exclude_admin_groups, copy_text,
                  "Avoid links that have one of these groups");
  add_list_option(command, "--exclude-srlgs", patch.exclude_srlgs, copy_text,
                  "Avoid the links of these SRLGs");
  add_list_option(command, "--explicit-hops", patch.explicit_hops, parse_explicit_hop,
                  "Routers to visit in order, each ROUTER (strict) or ROUTER:loose");
  add_parsed_option(command, "--diverse-from", patch.diverse_from, parse_optional_name,
                    "Share no link and no SRLG with this tunnel of the same head-end")
      ->type_name("NAME");
  add_parsed_option(command, "--diversity", patch.diversity, parse_choice<Diversity>,
                    "node: also share no transit router with that tunnel; link (default): only if possible")
      ->type_name("LEVEL");
  add_parsed_option(
      command, "--protection", patch.protection, parse_choice<Protection>,
      "standby: reserve a second path that shares no link, SRLG or transit router; none (default)")
      ->type_name("KIND");
  add_list_option(command, "--prefix,--prefixes", patch.prefixes, copy_text,
                  "Send the IPv4 traffic for these destinations into the tunnel")
      ->type_name("PREFIX");
  add_parsed_option(command, "--description", patch.description, parse_free_text, "Free text");
  add_parsed_option(command, "--customer", patch.customer, parse_free_text,
                    "Free text, by which lists and reports filter");
}

// A hop's strictness describes the segment that ends at it, so it moves to the segment's other end.
TunnelSpec reverse_tunnel_spec(const std::string& head_end, const TunnelSpec& spec) {
  std::vector<ExplicitHop> hops = spec.constraints.explicit_hops;
  if (hops.empty() || hops.back().router != spec.tail_end) {
    hops.push_back({spec.tail_end, /*strict=*/false});
  }
  std::string previous_router = head_end;
  for (ExplicitHop& hop : hops) {
    std::swap(hop.router, previous_router);
  }
  std::ranges::reverse(hops);
  if (!hops.back().strict) {
    hops.pop_back();
  }
  TunnelSpec reversed = spec;
  reversed.tail_end = head_end;
  reversed.prefixes.clear();  // They lie behind the tail-end.
  reversed.constraints.explicit_hops = std::move(hops);
  return reversed;
}

}  // namespace pomona
