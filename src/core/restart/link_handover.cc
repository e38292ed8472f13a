#include "core/restart/link_handover.h"

#include "core/adjacency/adjacency_table.h"
#include "core/tunnels/handover_codec.h"

namespace pomona {
namespace {

void export_adjacency(const HandoverModules& modules, const Adjacency& adjacency,
                      wire::HandoverLink& encoded) {
  if (adjacency.get_id() != 0) {
    const RetainedAdjacency retained = adjacency.is_up()
                                           ? adjacency.export_adjacency(modules.context.now.monotonic)
                                           : *adjacency.get_retained();
    encoded.set_adjacency_id(retained.id);
    encoded.set_nonce(retained.nonce);
    encoded.set_resumption_deadline(encode_time(retained.deadline));
    encoded.set_echo_time(encode_time(retained.echo_time));
    encoded.set_round_trip_us(modules.signaling.get_evidence().get_round_trip(adjacency.get_link()).count());
    encoded.set_lacks_datagrams(adjacency.lacks_datagrams());
  }
  encoded.set_measured_delay_us(adjacency.get_delay_monitor().get_measured_delay().count());
  const FlapDamper::State& damper = adjacency.get_damper().get_state();
  encoded.set_stable_time(encode_time(damper.stable_time));
  if (damper.last_loss_time != TimePoint::min()) {
    encoded.mutable_damper()->set_delay_us(damper.delay.count());
    encoded.mutable_damper()->set_last_loss_time(encode_time(damper.last_loss_time));
    encode_penalty(damper.penalty, *encoded.mutable_damper()->mutable_penalty());
  }
}

FlapDamper::State decode_damper(const wire::HandoverLink& encoded) {
  FlapDamper::State state{.stable_time = decode_time(encoded.stable_time())};
  if (encoded.has_damper()) {
    state.delay = Duration(encoded.damper().delay_us());
    state.last_loss_time = decode_time(encoded.damper().last_loss_time());
    state.penalty = decode_penalty(encoded.damper().penalty());
  } else if (state.stable_time != TimePoint::min()) {
    state.penalty = {FlapDamper::kStablePenalty, state.stable_time};
  }
  return state;
}

void export_load(const HandoverModules& modules, const LinkLedger& link, wire::HandoverLink& encoded) {
  const LoadFeed::LinkState* feed = modules.congestion.get_load_feed().find_state(link.get_id());
  if (feed == nullptr) {
    return;
  }
  encoded.set_load_mbps(link.get_load_mbps());
  if (feed->expiry != kNever) {
    encoded.set_load_expiry(encode_time(feed->expiry));
  }
  const ReliefState relief = modules.congestion.get_relief().export_state(link.get_id());
  wire::HandoverLoad& load = *encoded.mutable_load();
  load.set_sample_time(encode_time(feed->sampled_at));
  load.set_peak_mbps(feed->peak_mbps);
  load.set_peak_expiry(encode_time(feed->peak_expiry));
  load.set_level_mbps(relief.load_level_mbps);
  load.set_retry_time(encode_time(relief.retry_time));
}

void import_load(const HandoverModules& modules, LinkId link, const wire::HandoverLink& encoded) {
  LoadFeed::LinkState feed{.sampled_at = modules.context.now.monotonic,
                           .expiry = encoded.has_load_expiry() ? decode_time(encoded.load_expiry()) : kNever,
                           .peak_mbps = encoded.load_mbps()};
  if (const wire::HandoverLoad& load = encoded.load(); encoded.has_load()) {
    feed = {decode_time(load.sample_time()), feed.expiry, load.peak_mbps(), decode_time(load.peak_expiry())};
  }
  modules.congestion.get_load_feed().import_state(link, encoded.load_mbps(), feed);
}

void export_history(const LinkHistory& history, wire::HandoverLink& encoded) {
  encoded.set_peak_reserved_mbps(history.peak_reserved_mbps);
  for (const auto& [tunnel, record] : history.last_moves) {
    wire::HandoverMove& move = *encoded.add_moves();
    move.set_tunnel(to_integer(tunnel));
    move.set_time(encode_time(record.time));
    move.set_load_mbps(record.load_mbps);
  }
}

LinkHistory decode_history(const wire::HandoverLink& encoded) {
  LinkHistory history{encoded.peak_reserved_mbps()};
  for (const wire::HandoverMove& move : encoded.moves()) {
    history.last_moves[TunnelId{move.tunnel()}] = {decode_time(move.time()), move.load_mbps()};
  }
  return history;
}

}  // namespace

void export_links(const HandoverModules& modules, wire::Handover& handover) {
  AdjacencyTable& adjacencies = modules.link_state.get_adjacencies();
  for (const LinkLedger& link : modules.ledger.get_links()) {
    const Adjacency& adjacency = *adjacencies.find_adjacency(link.get_id());
    wire::HandoverLink& encoded = *handover.add_links();
    encoded.set_name(link.get_name());
    encoded.set_neighbor(adjacency.get_neighbor());
    encoded.set_reserved_mbps(link.get_reserved_mbps());
    encoded.set_has_hops(!modules.signaling.get_hops().list_labels(link.get_id()).empty());
    export_adjacency(modules, adjacency, encoded);
    export_load(modules, link, encoded);
    export_history(link.export_history(), encoded);
  }
  for (const LinkLoss& loss : adjacencies.get_loss_log().get_recent_losses()) {
    wire::HandoverLinkLoss& encoded = *handover.add_link_losses();
    encoded.set_link(to_integer(loss.link));
    encoded.set_failure_unix_us(encode_time(loss.failure_time));
    encoded.set_detection_unix_us(encode_time(loss.detection_time));
    encoded.set_is_abrupt(loss.is_abrupt);
  }
}

void import_adjacencies(const HandoverModules& modules, const wire::Handover& handover,
                        const ImportCallbacks& callbacks) {
  AdjacencyTable& adjacencies = modules.link_state.get_adjacencies();
  for (const wire::HandoverLink& encoded : handover.links()) {
    const LinkId id = make_link_id(encoded.name());
    adjacencies.find_adjacency(id)->import_measurements(Duration(encoded.measured_delay_us()),
                                                        decode_damper(encoded));
    if (encoded.adjacency_id() == 0) {
      continue;
    }
    const Duration round_trip(encoded.round_trip_us());
    const TimePoint deadline = decode_time(encoded.resumption_deadline());
    const TimePoint echo_time = encoded.has_echo_time()
                                    ? decode_time(encoded.echo_time())
                                    : deadline - get_retention_time(round_trip) - round_trip;
    adjacencies.import_adjacency(id, {encoded.adjacency_id(), encoded.nonce(), deadline, echo_time,
                                      /*is_imported=*/true});
    callbacks.handle_adjacency_up(id);
    modules.signaling.get_evidence().set_timing(id, {.round_trip = round_trip});
  }
  for (const wire::HandoverLinkLoss& loss : handover.link_losses()) {
    adjacencies.get_loss_log().import_loss({LinkId{loss.link()}, decode_unix_time(loss.failure_unix_us()),
                                            decode_unix_time(loss.detection_unix_us()), loss.is_abrupt()});
  }
}

void import_loads(const HandoverModules& modules, const wire::Handover& handover) {
  for (const wire::HandoverLink& encoded : handover.links()) {
    const LinkId id = make_link_id(encoded.name());
    modules.ledger.import_history(id, decode_history(encoded));
    if (encoded.has_load() || encoded.load_mbps() != 0) {
      import_load(modules, id, encoded);
    }
  }
}

void import_relief(const HandoverModules& modules, const wire::Handover& handover) {
  for (const wire::HandoverLink& encoded : handover.links()) {
    const wire::HandoverLoad& load = encoded.load();
    modules.congestion.get_relief().import_state(
        make_link_id(encoded.name()), encoded.has_load()
                                          ? ReliefState{load.level_mbps(), decode_time(load.retry_time())}
                                          : ReliefState{encoded.load_mbps()});
  }
}

}  // namespace pomona
