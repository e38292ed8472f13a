// The moves that a head-end has scheduled or holds back when it restarts. See docs/protocol/restart.md.
#include "core/tunnels/handover_codec.h"
#include "core/tunnels/move_rollback.h"
#include "core/tunnels/reoptimizer.h"

namespace pomona {

void Reoptimizer::export_state(wire::HandoverReoptimization& encoded) const {
  encoded.set_unvisited_count(unvisited_count_);
  encoded.set_last_visited_tunnel(to_integer(last_visited_));
  encoded.set_is_pass_after_penalty(is_pass_after_penalty_);
  encoded.set_first_trigger_time(encode_time(first_trigger_time_));
  encoded.set_last_trigger_time(encode_time(last_trigger_time_));
  encoded.set_next_step_time(encode_time(next_step_time_));
  encoded.set_penalty_retry_time(encode_time(penalty_retry_time_));
  for (const auto& [time, tunnel] : restored_tunnels_) {
    encoded.add_restored_tunnels(to_integer(tunnel));
    encoded.add_restoration_times(encode_time(time));
  }
  encoded.set_cleanup_time(encode_time(cleanup_time_));
  encoded.set_cleanup_step_size(cleanup_step_size_);
}

void Reoptimizer::import_state(const wire::HandoverReoptimization& encoded) {
  scheduled_visit_count_ = unvisited_count_ = encoded.unvisited_count();
  last_visited_ = TunnelId{encoded.last_visited_tunnel()};
  is_pass_after_penalty_ = encoded.is_pass_after_penalty();
  first_trigger_time_ = decode_time(encoded.first_trigger_time());
  last_trigger_time_ = decode_time(encoded.last_trigger_time());
  next_step_time_ = decode_time(encoded.next_step_time());
  penalty_retry_time_ = decode_time(encoded.penalty_retry_time());
  for (int index = 0; index < encoded.restored_tunnels_size(); ++index) {
    restored_tunnels_.emplace_back(decode_time(encoded.restoration_times().at(index)),
                                   TunnelId{encoded.restored_tunnels(index)});
  }
  cleanup_time_ = decode_time(encoded.cleanup_time());
  cleanup_step_size_ = encoded.cleanup_step_size();
}

void MoveRollback::export_state(wire::HandoverReoptimization& encoded) const {
  for (const auto& [id, rollback] : reviews_.rollbacks) {
    wire::HandoverRollback& entry = *encoded.add_rollbacks();
    entry.set_tunnel(to_integer(id));
    for (const Route& route : rollback.routes) {
      encode_route(route, *entry.add_routes());
    }
    entry.set_change_time(encode_time(rollback.change_time));
    if (rollback.reservable_mbps) {
      entry.set_reservable_mbps(static_cast<std::uint64_t>(*rollback.reservable_mbps));
    }
    entry.set_time(encode_time(rollback.time));
    entry.set_expiry_time(encode_time(rollback.expiry));
  }
}

void MoveRollback::import_state(const wire::HandoverReoptimization& encoded) {
  for (const wire::HandoverRollback& entry : encoded.rollbacks()) {
    Rollback rollback{.change_time = decode_time(entry.change_time()),
                      .time = decode_time(entry.time()),
                      .expiry = decode_time(entry.expiry_time())};
    std::ranges::transform(entry.routes(), std::back_inserter(rollback.routes), decode_route);
    if (entry.has_reservable_mbps()) {
      rollback.reservable_mbps = static_cast<Mbps>(entry.reservable_mbps());
    }
    reviews_.set_rollback(TunnelId{entry.tunnel()}, std::move(rollback));
  }
}

void LinkUpHoldDown::export_state(wire::HandoverReoptimization& encoded) const {
  encoded.set_link_return_time(encode_time(last_return_time_));
  encoded.set_hold_down_end_time(encode_time(end_time_));
  encoded.set_has_seen_link_loss(has_seen_loss_);
  for (const auto& [link, time] : returned_links_) {
    encoded.add_returned_links(to_integer(link));
    encoded.add_link_return_times(encode_time(time));
  }
}

void LinkUpHoldDown::import_state(const wire::HandoverReoptimization& encoded) {
  last_return_time_ = decode_time(encoded.link_return_time());
  end_time_ = decode_time(encoded.hold_down_end_time());
  has_seen_loss_ = encoded.has_seen_link_loss();
  for (int index = 0; index < encoded.returned_links_size(); ++index) {
    returned_links_[LinkId{encoded.returned_links(index)}] =
        decode_time(encoded.link_return_times().at(index));
  }
}

}  // namespace pomona
