#include "core/restart/handover.h"

#include <fmt/format.h>

#include "core/adjacency/adjacency_table.h"
#include "core/database/database.h"
#include "core/wire/handover.pb.h"

namespace pomona {
namespace {

constexpr std::uint32_t kHandoverVersion = 1;
// A running router pauses for the export of a sample, which takes a few milliseconds.
constexpr std::uint32_t kSampleSize = 500;

// The tunnels wait while a handover is built and read.
google::protobuf::ArenaOptions make_arena_options() {
  google::protobuf::ArenaOptions options;
  options.max_block_size = std::size_t{1} << 20U;
  return options;
}

void export_link(const HandoverModules& modules, const LinkSettings& link, wire::HandoverLink& encoded) {
  const LinkId id = make_link_id(link.name);
  const Adjacency& adjacency = *modules.link_state.get_adjacencies().find_adjacency(id);
  encoded.set_name(link.name);
  encoded.set_neighbor(link.neighbor);
  if (adjacency.get_id() != 0) {
    const RetainedAdjacency retained = adjacency.is_up()
                                           ? adjacency.export_adjacency(modules.context.now.monotonic)
                                           : *adjacency.get_retained();
    encoded.set_adjacency_id(retained.id);
    encoded.set_nonce(retained.nonce);
    encoded.set_resumption_deadline(retained.deadline.time_since_epoch().count());
    encoded.set_round_trip_us(modules.signaling.get_evidence().get_round_trip(id).count());
  }
  encoded.set_measured_delay_us(adjacency.get_delay_monitor().get_measured_delay().count());
  encoded.set_stable_time(adjacency.get_stable_time().time_since_epoch().count());
  encoded.set_reserved_mbps(modules.ledger.get_link(id).get_reserved_mbps());
  encoded.set_has_hops(!modules.signaling.get_hops().list_labels(id).empty());
  encoded.set_load_mbps(modules.ledger.get_link(id).get_load_mbps());
  if (const TimePoint expiry = modules.congestion.get_load_expiry(id); expiry != kNever) {
    encoded.set_load_expiry(expiry.time_since_epoch().count());
  }
}

std::optional<std::string> find_link_conflict(const wire::HandoverLink& encoded,
                                              const RouterSettings& settings) {
  const auto link = std::ranges::find(settings.links, encoded.name(), &LinkSettings::name);
  if (link == settings.links.end() || link->neighbor != encoded.neighbor()) {
    return encoded.has_hops() ? std::optional(fmt::format(
                                    "the link {} to {} carries tunnels, but the configuration lacks it",
                                    encoded.name(), encoded.neighbor()))
                              : std::nullopt;
  }
  return encoded.reserved_mbps() > link->reservable_mbps
             ? std::optional(fmt::format("the link {} has {} Mbit/s reserved, but its reservable_mbps is {}",
                                         link->name, encoded.reserved_mbps(), link->reservable_mbps))
             : std::nullopt;
}

// Ignores a link that has left the configuration.
void import_link(const HandoverModules& modules, const wire::HandoverLink& encoded,
                 const ImportCallbacks& callbacks) {
  const LinkId id = make_link_id(encoded.name());
  AdjacencyTable& adjacencies = modules.link_state.get_adjacencies();
  Adjacency* adjacency = adjacencies.find_adjacency(id);
  if (adjacency == nullptr || adjacency->get_neighbor() != encoded.neighbor()) {
    return;
  }
  adjacency->import_measurements(Duration(encoded.measured_delay_us()),
                                 TimePoint(Duration(encoded.stable_time())));
  if (encoded.adjacency_id() != 0) {
    adjacencies.import_adjacency(
        id, {encoded.adjacency_id(), encoded.nonce(), TimePoint(Duration(encoded.resumption_deadline())),
             /*is_imported=*/true});
    callbacks.handle_adjacency_up(id);
    modules.signaling.get_evidence().set_timing(id, {.round_trip = Duration(encoded.round_trip_us())});
  }
  if (encoded.load_mbps() != 0) {
    SetLoads command{.loads = {{encoded.name(), encoded.load_mbps()}}};
    if (encoded.has_load_expiry()) {
      command.expiry = std::max(
          Duration(encoded.load_expiry()) - modules.context.now.monotonic.time_since_epoch(), Duration(1));
    }
    std::ignore = modules.congestion.set_loads(command);  // The previous process has accepted it.
  }
}

void export_records(const Database& database, wire::Handover& handover) {
  for (const RecordKind kind : kRecordKinds) {
    for (const Origin& origin : database.get_origins()) {
      if (const Record& record = origin.records[kind];
          record.is_present() && origin.router != database.get_own_router()) {
        wire::HandoverRecord& encoded = *handover.add_records();
        encoded.set_is_bandwidth(kind == RecordKind::kBandwidth);
        encoded.set_origin(to_integer(origin.router));
        encoded.set_incarnation(record.version.incarnation);
        encoded.set_sequence(record.version.sequence);
        encoded.set_content_hash(record.version.content_hash);
        encoded.set_body(record.body);
      }
    }
  }
}

tl::expected<void, std::string> import_records(const wire::Handover& handover, Database& database,
                                               UnixTime now) {
  for (const wire::HandoverRecord& encoded : handover.records()) {
    const auto installed = database.install_record(
        encoded.is_bandwidth() ? RecordKind::kBandwidth : RecordKind::kTopology, RouterId{encoded.origin()},
        {encoded.incarnation(), encoded.sequence(), encoded.content_hash()}, encoded.body(), now);
    if (!installed) {
      return tl::unexpected("a record is invalid: " + installed.error());
    }
  }
  return {};
}

tl::expected<void, std::string> decode_handover(std::string_view bytes, const RouterSettings& settings,
                                                wire::Handover& handover) {
  if (!handover.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return tl::unexpected<std::string>("the handover does not decode");
  }
  if (handover.min_reader_version() > kHandoverVersion) {
    return tl::unexpected(
        fmt::format("the handover needs a reader of version {}; this program has version {}",
                    handover.min_reader_version(), kHandoverVersion));
  }
  // Only a reload proves that the new replicas can take over.
  if (!std::ranges::is_permutation(handover.replicas(), settings.replicas)) {
    return tl::unexpected(fmt::format("the replicas change from [{}] to [{}]",
                                      fmt::join(handover.replicas(), ", "),
                                      fmt::join(settings.replicas, ", ")));
  }
  for (const wire::HandoverLink& link : handover.links()) {
    if (auto conflict = find_link_conflict(link, settings)) {
      return tl::unexpected(std::move(*conflict));
    }
  }
  return {};
}

}  // namespace

std::string export_handover(const HandoverModules& modules, bool is_sample) {
  google::protobuf::Arena arena(make_arena_options());
  wire::Handover& handover = *google::protobuf::Arena::CreateMessage<wire::Handover>(&arena);
  handover.set_sample_size(is_sample ? kSampleSize : 0);
  handover.set_min_reader_version(kHandoverVersion);
  handover.mutable_replicas()->Add(modules.settings.replicas.begin(), modules.settings.replicas.end());
  for (const LinkSettings& link : modules.settings.links) {
    export_link(modules, link, *handover.add_links());
  }
  export_records(modules.link_state.get_records(), handover);
  modules.signaling.export_hops(handover);
  modules.head_end.export_tunnels(handover);
  modules.forwarding.export_state(handover);
  return handover.SerializeAsString();
}

// All of it precedes the first input, so the router admits nothing before its ledgers are whole.
tl::expected<void, std::string> import_handover(const HandoverModules& modules, std::string_view bytes,
                                                const ImportCallbacks& callbacks) {
  google::protobuf::Arena arena(make_arena_options());
  auto* const handover = google::protobuf::Arena::CreateMessage<wire::Handover>(&arena);
  if (auto result = decode_handover(bytes, modules.settings, *handover); !result) {
    return result;
  }
  for (const wire::HandoverLink& link : handover->links()) {
    import_link(modules, link, callbacks);
  }
  return import_records(*handover, modules.link_state.get_records(), modules.context.now.wall)
      .and_then([&] { return modules.signaling.import_hops(*handover); })
      .and_then([&] {
        // No neighbor has seen the records that this replaces. The head-end has no tunnel yet, so the links
        // that its graph gains move none.
        modules.link_state.reconfigure(modules.settings);
        callbacks.propagate_graph_changes();
        return modules.head_end.import_tunnels(*handover);
      })
      .map([&] {
        modules.forwarding.import_state(*handover);
        // The reservations have not changed.
        std::erase_if(modules.context.output.events,
                      [](const Event& event) { return std::holds_alternative<LedgerEvent>(event); });
      });
}

}  // namespace pomona
