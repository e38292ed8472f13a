#include "core/tunnels/path_hint_store.h"

#include "core/signaling/message_codec.h"
#include "core/tunnels/saved_tunnel.h"
#include "core/wire/saved_requests.pb.h"

namespace pomona {
namespace {

// An entry's key is this prefix and the tunnel's name.
constexpr Duration kSaveDelayAfterOutage = std::chrono::seconds(1);
// A link that keeps failing does not keep all hints stale.
constexpr Duration kMaxSaveDelay = std::chrono::seconds(30);

std::string make_path_key(std::string_view name) {
  return std::string(kPathKeyPrefix).append(name);
}

// Returns an empty path if there is no valid hint.
wire::SavedPath read_saved_path(const RequestLog& log, std::string_view name) {
  const auto entry = log.get_entries().find(make_path_key(name));
  wire::SavedPath saved;
  return entry != log.get_entries().end() && saved.ParseFromString(entry->second.value) ? saved
                                                                                        : wire::SavedPath();
}

}  // namespace

wire::SavedPath PathHintStore::make_path_hint(const Route& route) const {
  wire::SavedPath saved;
  encode_ids(route, *saved.mutable_links());
  for (std::string& name : ted_.find_route_names(route)) {
    saved.add_link_names(std::move(name));
  }
  return saved;
}

// A tunnel that is down keeps only its earlier paths. After a restart, it must not take the bandwidth of a
// tunnel that was up.
std::optional<std::string> PathHintStore::encode_paths(const Tunnel& tunnel) const {
  wire::SavedPath saved;
  if (tunnel.active) {
    saved = make_path_hint(tunnel.active->route);
  }
  if (const Lsp* standby = tunnel.find_standby(); tunnel.active && tunnel.standby) {
    encode_ids(standby != nullptr ? standby->route : tunnel.standby->suggested_route,
               *saved.mutable_standby_links());
  }
  const EarlierPaths& earlier = tunnel.earlier_paths;
  if (!std::ranges::all_of(earlier.routes, [&](const Route& route) { return tunnel.holds_route(route); })) {
    for (const Route& route : earlier.routes) {
      encode_ids(route, *saved.add_earlier_routes()->mutable_links());
    }
    const UnixTime change_time = context_.now.wall - (get_now() - earlier.change_time);
    saved.set_change_time_unix_s(
        std::chrono::ceil<std::chrono::seconds>(change_time.time_since_epoch()).count());
  }
  return saved.ByteSizeLong() == 0 ? std::nullopt : std::optional(saved.SerializeAsString());
}

EarlierPaths PathHintStore::load_earlier_paths(const std::string& name) const {
  const wire::SavedPath saved = read_saved_path(log_, name);
  const auto settled_time =
      std::chrono::floor<std::chrono::seconds>((context_.now.wall - kPathSettlingTime).time_since_epoch());
  EarlierPaths paths{.change_time = get_now()};
  if (saved.links().empty() || saved.change_time_unix_s() > settled_time.count()) {
    for (const wire::SavedPath::Route& route : saved.earlier_routes()) {
      paths.routes.push_back(decode_ids<Route>(route.links()));
    }
  } else {
    paths.routes = {decode_ids<Route>(saved.links()), decode_ids<Route>(saved.standby_links())};
  }
  std::erase(paths.routes, Route());
  return paths;
}

LastPath PathHintStore::load_hint(const std::string& name) const {
  const wire::SavedPath saved = read_saved_path(log_, name);
  return {decode_ids<Route>(saved.links()), {saved.link_names().begin(), saved.link_names().end()}};
}

Route PathHintStore::load_standby_hint(const std::string& name) const {
  return decode_ids<Route>(read_saved_path(log_, name).standby_links());
}

void PathHintStore::remove_if_orphan(const std::string& key) {
  if (key.starts_with(kPathKeyPrefix) &&
      !log_.get_entries().contains(make_tunnel_key(key.substr(kPathKeyPrefix.size())))) {
    log_.save_hint(key, std::nullopt);
  }
}

void PathHintStore::remove_hint(const std::string& name) {
  log_.save_hint(make_path_key(name), std::nullopt);
}

void PathHintStore::append_hint(const std::string& name, const Route& route, Duration max_write_delay) {
  if (load_hint(name).route != route) {
    log_.append(make_path_key(name),
                route.empty() ? std::nullopt : std::optional(make_path_hint(route).SerializeAsString()),
                max_write_delay);
  }
}

void PathHintStore::schedule_save(TunnelId tunnel, bool follows_outage) {
  if (unsaved_.empty()) {
    unsaved_since_ = get_now();
  }
  unsaved_.insert(tunnel);
  if (follows_outage) {
    earliest_save_time_ = get_now() + kSaveDelayAfterOutage;
  }
}

void PathHintStore::run_due_work() {
  for (WorkShare share(context_.budget); get_next_deadline() <= get_now() && share.take_step();) {
    Tunnel* tunnel = table_.find(unsaved_.extract(unsaved_.begin()).value());
    if (tunnel == nullptr || !tunnel->saved) {
      continue;
    }
    if (tunnel->active || tunnel->state.get_down_reason().code != ReasonCode::kUnreachable) {
      log_.save_hint(make_path_key(tunnel->name), encode_paths(*tunnel));
    }
  }
}

TimePoint PathHintStore::get_next_deadline() const {
  return unsaved_.empty() ? kNever : std::min(earliest_save_time_, unsaved_since_ + kMaxSaveDelay);
}

}  // namespace pomona
