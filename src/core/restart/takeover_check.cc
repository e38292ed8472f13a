#include "core/restart/takeover_check.h"

#include <fmt/format.h>

#include "core/adjacency/adjacency_table.h"
#include "core/wire/handover.pb.h"

namespace pomona {
namespace {

using std::chrono::milliseconds;

// What kMaxEvidenceAge leaves after the refreshed age of 600 ms, for the silence and the round trips.
constexpr Duration kMaxEvidencePause = milliseconds(1300);
// Assumed until a rehearsal has measured it.
constexpr Duration kUsualSilence = milliseconds(300);
// The export and the import of a hop that a sample omits.
constexpr Duration kSilencePerHop{10};

std::optional<std::string> find_expiring_lsp(const HandoverModules& modules, Duration silence,
                                             const std::function<bool(LinkId)>& lacks_datagrams) {
  // The next program's evidence arrives one round trip after its start, or else with its connection.
  const auto get_resumption_time = [&](LinkId link) {
    return link == kNoLink ? Duration{}
                           : modules.signaling.get_evidence().get_round_trip(link) *
                                 (lacks_datagrams(link) ? kResumptionRoundTripCount : 1);
  };
  std::optional<std::string> cause;
  modules.signaling.get_hops().for_each_hop([&](const Hop& hop) {
    if (cause || !hop.is_established()) {
      return;
    }
    const LinkId link = std::ranges::max({hop.get_in_link(), hop.get_out_link()}, {}, get_resumption_time);
    const Duration round_trips = modules.signaling.estimate_round_trip(hop) + get_resumption_time(link);
    if (round_trips + silence > kMaxEvidencePause) {
      cause = fmt::format(
          "the evidence for {}/{} would expire: the round trips of its path and of its longer link at {}{} "
          "add up "
          "to {} ms; the limit is {} ms. Move or delete that tunnel first",
          hop.path.name.head_end, hop.path.name.name, modules.settings.name,
          lacks_datagrams(link) ? ", which needs four without UDP," : "", round_trips / milliseconds(1),
          (kMaxEvidencePause - silence) / milliseconds(1));
    }
  });
  return cause;
}

// A change of the capacity or the timers moves no tunnel, as long as the reservations fit.
std::optional<std::string> find_link_conflict(const wire::HandoverLink& encoded,
                                              const RouterSettings& settings,
                                              const RouterSettings& next_settings) {
  const auto next = std::ranges::find(next_settings.links, encoded.name(), &LinkSettings::name);
  if (!encoded.has_hops()) {
    return std::nullopt;
  }
  if (next == next_settings.links.end() || next->neighbor != encoded.neighbor()) {
    return fmt::format("the link {} to {} carries tunnels, but the configuration lacks it", encoded.name(),
                       encoded.neighbor());
  }
  if (encoded.reserved_mbps() > next->reservable_mbps) {
    return fmt::format("the link {} has {} Mbit/s reserved, but its reservable_mbps is {}", next->name,
                       encoded.reserved_mbps(), next->reservable_mbps);
  }
  const LinkSettings& link = *std::ranges::find(settings.links, encoded.name(), &LinkSettings::name);
  for (const auto& [key, is_changed] :
       {std::pair("metric", link.metric != next->metric), std::pair("delay_us", link.delay != next->delay),
        std::pair("srlgs", !std::ranges::is_permutation(link.srlgs, next->srlgs)),
        std::pair("admin_groups", !std::ranges::is_permutation(link.admin_groups, next->admin_groups))}) {
    if (is_changed) {
      return fmt::format("the link {} carries tunnels, but the configuration changes its {}", link.name, key);
    }
  }
  return std::nullopt;
}

std::optional<std::string> find_settings_conflict(const wire::Handover& handover,
                                                  const RouterSettings& settings,
                                                  const RouterSettings& next_settings) {
  // Only a reload proves that the new replicas can take over.
  if (!std::ranges::is_permutation(settings.replicas, next_settings.replicas)) {
    return fmt::format("the replicas change from [{}] to [{}]", fmt::join(settings.replicas, ", "),
                       fmt::join(next_settings.replicas, ", "));
  }
  for (const wire::HandoverLink& link : handover.links()) {
    if (auto conflict = find_link_conflict(link, settings, next_settings)) {
      return conflict;
    }
  }
  return std::nullopt;
}

// The labels that are assigned tell how many hops the whole state has.
Duration estimate_omitted_silence(const wire::Handover& handover) {
  const wire::HandoverLabels& labels = handover.labels();
  const std::int64_t assigned_count = std::int64_t{labels.next_label()} - labels.released_labels_size() -
                                      (labels.is_in_range() ? labels.range_start() : kMinLabel);
  return handover.sample_size() == 0 ? Duration{}
                                     : kSilencePerHop * std::max<std::int64_t>(assigned_count, 0);
}

}  // namespace

std::optional<std::string> find_too_long_path(const HandoverModules& modules) {
  return find_expiring_lsp(modules, kUsualSilence, [&](LinkId link) {
    return modules.link_state.get_adjacencies().find_adjacency(link)->lacks_datagrams();
  });
}

std::optional<std::string> find_takeover_error(const HandoverModules& modules,
                                               std::string_view handover_bytes,
                                               const RouterSettings& next_settings, Duration silence) {
  wire::Handover handover;
  handover.ParseFromArray(handover_bytes.data(), static_cast<int>(handover_bytes.size()));
  if (const auto conflict = find_settings_conflict(handover, modules.settings, next_settings)) {
    return *conflict + "; apply a changed configuration with a reload first";
  }
  // The real restart may be a quarter slower.
  const Duration expected_silence = (silence + estimate_omitted_silence(handover)) * 5 / 4;
  if (expected_silence > kMaxEvidencePause) {
    return fmt::format(
        "{} would be silent for up to {} ms, and the evidence of its tunnels lasts {} ms; try again on a "
        "less "
        "busy machine, or move tunnels away from the router",
        modules.settings.name, expected_silence / milliseconds(1), kMaxEvidencePause / milliseconds(1));
  }
  std::set<LinkId> links_without_datagrams;
  for (const wire::HandoverLink& link : handover.links()) {
    if (link.lacks_datagrams()) {
      links_without_datagrams.insert(make_link_id(link.name()));
    }
  }
  return find_expiring_lsp(modules, expected_silence,
                           [&](LinkId link) { return links_without_datagrams.contains(link); });
}

}  // namespace pomona
