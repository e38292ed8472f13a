#include "core/restart/handover.h"

#include <fmt/format.h>

#include "core/database/database.h"
#include "core/restart/link_handover.h"
#include "core/wire/handover.pb.h"

namespace pomona {
namespace {

constexpr std::uint32_t kHandoverVersion = 1;

// The tunnels wait while a handover is built and read.
google::protobuf::ArenaOptions make_arena_options() {
  google::protobuf::ArenaOptions options;
  options.max_block_size = std::size_t{1} << 20U;
  return options;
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
  const auto is_same_link = [](const wire::HandoverLink& encoded, const LinkSettings& link) {
    return encoded.name() == link.name && encoded.neighbor() == link.neighbor;
  };
  if (!std::ranges::is_permutation(handover.replicas(), settings.replicas) ||
      !std::ranges::all_of(handover.links(), [&](const wire::HandoverLink& encoded) {
        return std::ranges::any_of(settings.links, std::bind_front(is_same_link, std::cref(encoded)));
      })) {
    return tl::unexpected<std::string>("the handover has other links or replicas than its configuration");
  }
  return {};
}

}  // namespace

std::string export_handover(const HandoverModules& modules) {
  google::protobuf::Arena arena(make_arena_options());
  wire::Handover& handover = *google::protobuf::Arena::CreateMessage<wire::Handover>(&arena);
  handover.set_min_reader_version(kHandoverVersion);
  handover.mutable_replicas()->Add(modules.settings.replicas.begin(), modules.settings.replicas.end());
  export_links(modules, handover);
  modules.log.export_copies(handover);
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
  import_adjacencies(modules, *handover, callbacks);
  modules.log.import_copies(*handover);
  return import_records(*handover, modules.link_state.get_records(), modules.context.now.wall)
      .and_then([&] { return modules.signaling.import_hops(*handover); })
      .and_then([&] {
        import_loads(modules, *handover);
        // No neighbor has seen the records that this replaces. The head-end has no tunnel yet, so the links
        // that its graph gains move none.
        modules.link_state.reconfigure(modules.settings);
        callbacks.propagate_graph_changes();
        // The reservations have not changed so far. The head-end releases those of a path that has broken.
        std::erase_if(modules.context.output.events,
                      [](const Event& event) { return std::holds_alternative<LedgerEvent>(event); });
        return modules.head_end.import_tunnels(*handover);
      })
      .map([&] {
        import_relief(modules, *handover);
        modules.forwarding.import_state(*handover);
      });
}

}  // namespace pomona
