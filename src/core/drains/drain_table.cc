#include "core/drains/drain_table.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <algorithm>

#include "core/database/record_codec.h"
#include "core/wire/saved_requests.pb.h"

namespace pomona {
namespace {

constexpr std::string_view kKeyPrefix = "drain/";
constexpr std::string_view kLinkedPrefix =
    "linked,";  // Of a neighbor's generation, until its last link is removed.

// Like all keys below kNoteKeyPrefix, these are no requests.
constexpr std::string_view kAdvertisersKeyPrefix = "note/advertisers/";  // And the name of an SRLG.
constexpr std::string_view kGenerationKeyPrefix = "note/generation/";    // And the name of a neighbor.

constexpr std::string_view kNewNamePrefix = "=";  // In the value of a link's drain.

// Calls `visit(name, value)` for each key that is `prefix` and a name.
void visit_entries(const LogEntries& entries, std::string_view prefix, const auto& visit) {
  for (auto entry = entries.lower_bound(prefix); entry != entries.end() && entry->first.starts_with(prefix);
       ++entry) {
    visit(entry->first.substr(prefix.size()), entry->second.value);
  }
}

std::string make_advertisers_key(const Drain& drain) {
  return std::string(kAdvertisersKeyPrefix) + drain.name;
}

std::string make_key(const Drain& drain) {
  return fmt::format("{}{}/{}", kKeyPrefix, get_enum_name(drain.kind), drain.name);
}

std::string make_note_key(const Drain& drain) {
  return std::string(kNoteKeyPrefix) + make_key(drain);
}

DrainId make_drain_id(const Drain& drain) {
  return DrainId{to_integer(make_group_id(make_key(drain)))};
}

// A record lists this while its router has not caught up, and so may lack drains. No SRLG has an empty name.
DrainId make_catching_up_id() {
  return make_drain_id({DrainKind::kSrlg, ""});
}

// A record lists this for an adopted drain whose advertisers are unreachable. Other routers adopt the drain,
// but save no advertiser for it, so routers that retain it do not keep each other drained.
DrainId make_retained_id(const Drain& drain) {
  return DrainId{to_integer(make_group_id("retained/" + make_key(drain)))};
}

// Returns whether `link` is the new name of a drained link that has left `settings`. That is each new link to
// its neighbor, unless a new name is saved and still configured.
bool is_new_name(const LinkSettings& link, const std::vector<std::string>& identity,
                 const RouterSettings& settings) {
  const auto is_listed = [&](const std::string& text) {
    return std::find(identity.begin() + 1, identity.end(), text) != identity.end();
  };
  const auto is_saved_name = [&](const LinkSettings& other) {
    return is_listed(std::string(kNewNamePrefix) + other.name);
  };
  return identity.front() == link.neighbor && !is_listed(link.name) &&
         (is_saved_name(link) || std::ranges::none_of(settings.links, is_saved_name));
}

// Returns the value for a drained link that has left `settings`.
std::string make_renamed_value(const std::vector<std::string>& identity, const RouterSettings& settings) {
  std::string value = identity.front();
  bool has_new_name = false;
  for (const LinkSettings& link : settings.links) {
    if (link.neighbor == identity.front()) {
      const bool is_renamed = is_new_name(link, identity, settings);
      has_new_name |= is_renamed;
      value += fmt::format(",{}{}", is_renamed ? kNewNamePrefix : "", link.name);
    }
  }
  return has_new_name ? value : absl::StrJoin(identity, ",");
}

bool concerns_router(const Drain& drain, const RouterSettings& settings) {
  return (drain.kind == DrainKind::kRouter && drain.name == settings.name) ||
         std::ranges::any_of(settings.links, [&](const LinkSettings& link) {
           return drain.kind == DrainKind::kSrlg
                      ? std::ranges::count(link.srlgs, drain.name) > 0
                      : drain.name == (drain.kind == DrainKind::kLink ? link.name : link.neighbor);
         });
}

}  // namespace

std::optional<Drain> parse_drain_key(std::string_view key) {
  if (!key.starts_with(kKeyPrefix)) {
    return std::nullopt;
  }
  key.remove_prefix(kKeyPrefix.size());
  const std::size_t separator = key.find('/');
  const std::optional<DrainKind> kind = parse_enum<DrainKind>(key.substr(0, separator));
  return kind ? std::optional(Drain{*kind, std::string(key.substr(separator + 1))}) : std::nullopt;
}

DrainTable::DrainTable(Context& context, const RouterSettings& settings, const StoredState& stored_state,
                       RequestLog& log)
    : context_(context),
      settings_(settings),
      log_(log),
      first_generation_neighbors_(context, settings, stored_state) {
  load_drains();
}

void DrainTable::submit_command(RequestId request, const SetDrain& command,
                                const RouterSettings& next_settings) {
  const Drain& drain = command.drain;
  // A saved drain can be cleared even after its link has left the configuration.
  if (!concerns_router(drain, settings_) && !drains_.contains(drain)) {
    context_.send_reply(
        request, make_error(ErrorCode::kNotFound, fmt::format("{} has no {} \"{:.80}\"", settings_.name,
                                                              get_enum_name(drain.kind), drain.name)));
  } else if (auto error = log_.find_write_error()) {
    context_.send_reply(request, tl::unexpected(std::move(*error)));
  } else if (auto limit_error = find_limit_error(command, next_settings)) {
    context_.send_reply(request, tl::unexpected(std::move(*limit_error)));
  } else {
    if (drain.kind == DrainKind::kSrlg && !command.is_drained) {
      log_.append(make_advertisers_key(drain), "");
    }
    const auto value = command.is_drained ? std::optional(make_value(drain)) : std::nullopt;
    pending_commands_.push_back({append_drain(command, value), request,
                                 context_.now.monotonic + settings_.timers.request_timeout, command});
  }
}

// A repeat is no change, unless it gives another reason.
std::uint64_t DrainTable::append_drain(const SetDrain& command, std::optional<std::string> value) {
  const Drain& drain = command.drain;
  bool was_drained = drains_.contains(drain);
  std::string reason = describe_drain(drain).reason;
  for (const PendingCommand& other : pending_commands_) {
    if (other.command && other.command->drain == drain) {
      was_drained = other.command->is_drained;
      if (!was_drained || !other.command->reason.empty()) {
        reason = was_drained ? other.command->reason : "";
      }
    }
  }
  if (was_drained == command.is_drained &&
      (!was_drained || command.reason.empty() || command.reason == reason)) {
    return log_.append(make_key(drain), std::move(value));
  }
  const auto get_state = [](bool is_drained) {
    return is_drained ? std::optional<std::string_view>("") : std::nullopt;
  };
  const Change change{command.user,
                      drain.name,
                      get_state(was_drained),
                      get_state(command.is_drained),
                      get_enum_name(drain.kind),
                      command.reason,
                      context_.clock_id,
                      context_.now.monotonic};
  log_.append(make_note_key(drain),
              value ? std::optional(encode_change(change, context_.now.wall)) : std::nullopt);
  return log_.append_change(make_key(drain), std::move(value), change);
}

DrainView DrainTable::describe_drain(const Drain& drain) const {
  const auto entry = log_.get_entries().find(make_note_key(drain));
  wire::SavedChange note;
  if (entry == log_.get_entries().end() || !note.ParseFromString(entry->second.value)) {
    return {drain};
  }
  return {drain, UnixTime(Duration(note.time_unix_us())), note.user(), note.reason()};
}

std::optional<CommandError> DrainTable::find_limit_error(const SetDrain& command,
                                                         const RouterSettings& next_settings) const {
  if (!command.is_drained || !needs_advertising(command.drain) || drains_.contains(command.drain)) {
    return std::nullopt;
  }
  const std::size_t max_count =
      std::min(compute_max_drain_count(settings_), compute_max_drain_count(next_settings));
  if (count_advertised_drains({command.drain}) <= max_count) {
    return std::nullopt;
  }
  return CommandError{
      ErrorCode::kLimitExceeded,
      fmt::format("beside its links and groups, the topology record of {} holds only {} drains of "
                  "SRLGs and neighbors; clear one, or drain the links by name",
                  settings_.name, max_count)};
}

std::optional<CommandError> DrainTable::find_reconfigure_error(const RouterSettings& new_settings) const {
  const std::size_t drain_count = count_advertised_drains();
  const std::size_t max_count = compute_max_drain_count(new_settings);
  if (max_count >= std::min(drain_count, compute_max_drain_count(settings_))) {
    return std::nullopt;
  }
  return CommandError{
      ErrorCode::kLimitExceeded,
      fmt::format("beside these links and groups, the topology record of {} holds only {} of its "
                  "{} drains of SRLGs and neighbors; clear drains, or shorten the names",
                  settings_.name, max_count, drain_count)};
}

bool DrainTable::needs_advertising(const Drain& drain) const {
  return drain.kind == DrainKind::kSrlg || (drain.kind == DrainKind::kRouter && drain.name != settings_.name);
}

std::size_t DrainTable::count_advertised_drains(std::set<Drain> added_drains) const {
  for (const PendingCommand& pending : pending_commands_) {
    if (pending.command && pending.command->is_drained) {
      added_drains.insert(pending.command->drain);
    }
  }
  added_drains.insert(drains_.begin(), drains_.end());
  return std::ranges::count_if(added_drains, [this](const Drain& drain) { return needs_advertising(drain); });
}

void DrainTable::load_drains() {
  drains_.clear();
  link_identities_.clear();
  drained_neighbors_.clear();
  advertisers_.clear();
  neighbor_generations_.clear();
  const LogEntries& entries = log_.get_entries();
  visit_entries(entries, kAdvertisersKeyPrefix, [this](const std::string& srlg, const std::string& value) {
    std::set<RouterId>& routers = advertisers_[{DrainKind::kSrlg, srlg}];
    for (const auto text : absl::StrSplit(value, ',')) {
      if (std::uint64_t id = 0; absl::SimpleAtoi(text, &id)) {
        routers.insert(RouterId{id});
      }
    }
  });
  visit_entries(entries, kGenerationKeyPrefix, [this](const std::string& router, const std::string& value) {
    std::ignore = absl::SimpleAtoi(value, &neighbor_generations_[router]);
  });
  for (auto entry = entries.lower_bound(kKeyPrefix);
       entry != entries.end() && entry->first.starts_with(kKeyPrefix); ++entry) {
    if (std::optional<Drain> drain = parse_drain_key(entry->first)) {
      if (drain->kind == DrainKind::kLink) {
        link_identities_.emplace(drain->name, absl::StrSplit(entry->second.value, ','));
      } else if (drain->kind == DrainKind::kRouter && drain->name != settings_.name) {
        std::uint64_t generation = 0;
        const std::string& value = entry->second.value;
        const bool is_linked = value.starts_with(kLinkedPrefix);
        drained_neighbors_[drain->name] =
            absl::SimpleAtoi(value.substr(is_linked ? kLinkedPrefix.size() : 0), &generation)
                ? DrainedNeighbor{generation, !is_linked}
                : DrainedNeighbor{};
      }
      drains_.insert(std::move(*drain));
    }
  }
}

std::set<Drain> DrainTable::get_drains() const {
  std::set<Drain> drains = drains_;
  std::erase_if(drains, [&](const Drain& drain) {
    const auto entry = log_.get_entries().find(make_key(drain));
    return entry == log_.get_entries().end() || entry->second.index > log_.get_known_commit_index();
  });
  drains.insert(unadvertised_drains_.begin(), unadvertised_drains_.end());
  return drains;
}

bool DrainTable::finish_commands() {
  bool has_commit = false;
  while (!pending_commands_.empty() && pending_commands_.front().index <= log_.get_commit_index()) {
    if (pending_commands_.front().deadline != kNever) {
      context_.send_reply(pending_commands_.front().request, Done{});
    }
    pending_commands_.pop_front();
    has_commit = true;
  }
  for (PendingCommand& command : pending_commands_) {
    if (command.deadline <= context_.now.monotonic) {
      command.deadline = kNever;
      context_.send_reply(command.request,
                          tl::unexpected(log_.find_write_error().value_or(CommandError{
                              ErrorCode::kTimeout, "the request log has not committed the drain"})));
    }
  }
  if (has_commit) {
    load_drains();
  }
  return has_commit;
}

TimePoint DrainTable::get_next_deadline() const {
  return pending_commands_.empty()
             ? kNever
             : std::ranges::min(pending_commands_, {}, &PendingCommand::deadline).deadline;
}

void DrainTable::save_topology_changes(const std::map<std::string, std::uint64_t>& generations,
                                       const DrainSources& sources) {
  const bool has_work = !drains_.empty() || !adopted_drains_.empty() || !advertisers_.empty() ||
                        !neighbor_generations_.empty() ||
                        std::ranges::any_of(generations, [](const auto& entry) { return entry.second > 0; });
  if (has_work && pending_commands_.empty() && !log_.find_write_error()) {
    update_former_neighbors(generations);
    update_neighbor_generations(generations);
    update_parallel_links();
    update_advertisers(sources);
  }
  // Before catch-up, any former neighbor may be drained.
  first_generation_neighbors_.update_neighbors(generations, [this](const std::string& router) {
    return !log_.is_ready() || drained_neighbors_.contains(router);
  });
}

void DrainTable::append_note(std::string key, std::optional<std::string> value) {
  pending_commands_.push_back({log_.append(std::move(key), std::move(value)), {}, kNever});
}

void DrainTable::update_neighbor_generations(const std::map<std::string, std::uint64_t>& generations) {
  for (const LinkSettings& link : settings_.links) {
    if (const auto known = generations.find(link.neighbor);
        known != generations.end() && known->second > 0 &&
        std::exchange(neighbor_generations_[link.neighbor], known->second) != known->second) {
      append_note(std::string(kGenerationKeyPrefix) + link.neighbor, std::to_string(known->second));
    }
  }
  for (const auto& [router, generation] : neighbor_generations_) {
    if (!concerns_router({DrainKind::kRouter, router}, settings_)) {
      append_note(std::string(kGenerationKeyPrefix) + router, std::nullopt);
    }
  }
}

void DrainTable::update_parallel_links() {
  for (const auto& [name, identity] : link_identities_) {
    const Drain drain{DrainKind::kLink, name};
    if (std::string value = make_value(drain); value != absl::StrJoin(identity, ",")) {
      append_note(make_key(drain), std::move(value));
    }
  }
}

void DrainTable::update_advertisers(const DrainSources& sources) {
  for (const Drain& drain : adopted_drains_) {
    const auto saved = advertisers_.find(drain);
    if (drain.kind != DrainKind::kSrlg || (saved != advertisers_.end() && saved->second.empty())) {
      continue;
    }
    std::set<RouterId> routers = saved == advertisers_.end() ? std::set<RouterId>() : saved->second;
    const std::size_t saved_count = routers.size();
    std::ranges::copy(sources.list_advertisers(make_drain_id(drain)), std::inserter(routers, routers.end()));
    if (routers.size() > saved_count) {
      append_note(make_advertisers_key(drain),
                  absl::StrJoin(routers, ",", [](std::string* text, RouterId id) {
                    *text += std::to_string(to_integer(id));
                  }));
    }
  }
  const auto has_caught_up = [&](RouterId router) {
    return sources.is_reachable(router) &&
           std::ranges::count(sources.list_advertisers(make_catching_up_id()), router) == 0;
  };
  for (const auto& [drain, routers] : advertisers_) {
    // An undrain's empty list stays until the next drain, since a router that has missed it may return.
    const bool is_withdrawn =
        std::ranges::any_of(routers, has_caught_up) && sources.list_advertisers(make_drain_id(drain)).empty();
    if (is_withdrawn || drains_.contains(drain) || !concerns_router(drain, settings_)) {
      append_note(make_advertisers_key(drain), std::nullopt);
    }
  }
}

void DrainTable::update_former_neighbors(const std::map<std::string, std::uint64_t>& generations) {
  for (const auto& [router, saved] : drained_neighbors_) {
    const Drain drain{DrainKind::kRouter, router};
    const auto append_value = [&](const std::optional<std::string>& value) {
      pending_commands_.push_back(
          {value ? log_.append(make_key(drain), value)
                 : append_drain({drain, false, "the router was replaced by a new generation", "pomonad"},
                                value),
           {},
           kNever,
           SetDrain{drain, value.has_value()}});
    };
    const auto find_generation = [&](const std::map<std::string, std::uint64_t>& known) {
      return known.contains(drain.name) ? std::optional(known.at(drain.name)) : std::nullopt;
    };
    const auto generation = std::max(
        {saved.generation, find_generation(generations), find_generation(neighbor_generations_),
         first_generation_neighbors_.contains(router) ? std::optional<std::uint64_t>(0) : std::nullopt});
    if (generation && !saved.was_unlinked && !concerns_router(drain, settings_)) {
      append_value(std::to_string(*generation));
    } else if (generation != saved.generation) {
      append_value(saved.was_unlinked ? std::nullopt
                                      : std::optional(fmt::format("{}{}", kLinkedPrefix, *generation)));
    }
  }
}

void DrainTable::adopt_drains(const std::function<bool(DrainId)>& is_advertised) {
  std::set<Drain> candidates{{DrainKind::kRouter, settings_.name}};
  for (const LinkSettings& link : settings_.links) {
    for (const std::string& srlg : link.srlgs) {
      candidates.insert({DrainKind::kSrlg, srlg});
    }
  }
  unadvertised_drains_.clear();
  std::erase_if(candidates, [&](const Drain& drain) {
    if (drains_.contains(drain)) {
      return true;
    }
    if (is_advertised(make_drain_id(drain))) {
      return false;
    }
    if (const auto saved = advertisers_.find(drain); saved != advertisers_.end() && !saved->second.empty()) {
      unadvertised_drains_.insert(drain);
      return false;
    }
    return !is_advertised(make_retained_id(drain));
  });
  adopted_drains_ = std::move(candidates);
}

std::vector<DrainId> DrainTable::list_advertised_drains() const {
  std::vector<DrainId> ids;
  for (const Drain& drain : drains_) {
    if (needs_advertising(drain)) {
      ids.push_back(make_drain_id(drain));
    }
  }
  if (!log_.is_ready() &&
      std::ranges::any_of(settings_.links, [](const LinkSettings& link) { return !link.srlgs.empty(); }) &&
      ids.size() < compute_max_drain_count(settings_)) {
    ids.push_back(make_catching_up_id());
  }
  for (const Drain& drain : unadvertised_drains_) {
    ids.push_back(make_retained_id(drain));
  }
  return ids;
}

bool DrainTable::is_router_drained() const {
  return is_in_force({DrainKind::kRouter, settings_.name});
}

std::set<LinkId> DrainTable::get_drained_links() const {
  const auto is_srlg_drained = [this](const std::string& srlg) {
    return is_in_force({DrainKind::kSrlg, srlg});
  };
  std::set<LinkId> links;
  for (const LinkSettings& link : settings_.links) {
    if (is_in_force({DrainKind::kLink, link.name}) || std::ranges::any_of(link.srlgs, is_srlg_drained) ||
        is_renamed_drain(link)) {
      links.insert(make_link_id(link.name));
    }
  }
  return links;
}

bool DrainTable::is_in_force(const Drain& drain) const {
  return drains_.contains(drain) || adopted_drains_.contains(drain);
}

bool DrainTable::is_renamed_drain(const LinkSettings& link) const {
  return std::ranges::any_of(link_identities_, [&](const auto& entry) {
    const auto& [name, identity] = entry;
    return is_new_name(link, identity, settings_) &&
           std::ranges::count(settings_.links, name, &LinkSettings::name) == 0;
  });
}

std::string DrainTable::make_value(const Drain& drain) const {
  if (drain.kind != DrainKind::kLink) {
    return "";
  }
  const auto drained = std::ranges::find(settings_.links, drain.name, &LinkSettings::name);
  if (drained == settings_.links.end()) {
    return make_renamed_value(link_identities_.at(drain.name), settings_);
  }
  std::string value = drained->neighbor;
  for (const LinkSettings& link : settings_.links) {
    if (link.neighbor == drained->neighbor && link.name != drain.name) {
      value += "," + link.name;
    }
  }
  return value;
}

}  // namespace pomona
