// The hops of a router that restarts. Only a hop that is established, or that waits for nothing but its Resv,
// passes to the next process. See docs/protocol/restart.md.
#include <fmt/core.h>

#include "core/signaling/message_codec.h"
#include "core/signaling/signaling.h"
#include "core/wire/handover.pb.h"

namespace pomona {
namespace {

// Beyond the path's round trip. It leaves over a second of kMaxEvidenceAge for the restart.
constexpr Duration kRestartAgeLimit = std::chrono::milliseconds(500);

bool is_transferable(const Hop& hop) {
  const auto* bound = hop.find_state<upstream::Bound>();
  const auto* tail_end = hop.find_state<downstream::TailEnd>();
  return (tail_end == nullptr || !tail_end->awaits_sibling) &&
         hop.has_state<upstream::HeadEnd, upstream::Bound>() && !hop.has_state<upstream::Merging>() &&
         (bound == nullptr || !bound->queued_repair) &&
         hop.has_state<downstream::TailEnd, downstream::Bound, downstream::PathSent>() &&
         hop.find_claim() == nullptr;
}

// Its message leaves without any input from a neighbor.
bool is_about_to_send(const Hop& hop) {
  return hop.has_state<downstream::PathQueued, downstream::ResvHeld>() && hop.find_claim() == nullptr;
}

}  // namespace

Duration Signaling::estimate_round_trip(const Hop& hop) const {
  return transit_router_.estimate_round_trip(hop.path);
}

Duration Signaling::compute_restart_age_limit(const Hop& hop) const {
  return std::min(kRestartAgeLimit + estimate_round_trip(hop), evidence_.get_limit(hop.in_label).age);
}

bool Signaling::has_old_evidence(const Hop& hop) const {
  const auto is_older = [&](Duration age) {
    return !evidence_.has_evidence_since(hop.in_label, context_.now.monotonic - age);
  };
  // The first test spares most hops the measurement of their route.
  return hop.has_state<downstream::Bound>() && is_older(kRestartAgeLimit) &&
         is_older(compute_restart_age_limit(hop) + kMaxWakeupDelay);
}

void Signaling::lower_age_limits(bool only_old_evidence) {
  hops_.for_each_hop([&](const Hop& hop) {
    if (hop.has_state<downstream::Bound>() && (!only_old_evidence || has_old_evidence(hop))) {
      const AgeLimit limit = evidence_.get_limit(hop.in_label);
      evidence_.set_limit(hop.in_label, {compute_restart_age_limit(hop), limit.hop_allowance});
      lifecycle_.send_limit_update(hop);
      evidence_.set_limit(hop.in_label, limit);
    }
  });
}

void Signaling::restore_age_limits() {
  hops_.for_each_hop([this](const Hop& hop) { lifecycle_.send_limit_update(hop); });
}

std::optional<std::string> Signaling::find_handover_obstacle() const {
  std::optional<std::string> obstacle;
  hops_.for_each_hop([&](const Hop& hop) {
    const TunnelName& name = hop.path.name;
    if (!obstacle && !is_transferable(hop) && !is_about_to_send(hop)) {
      obstacle =
          fmt::format("{}/{} is being repaired, or waits for bandwidth there", name.head_end, name.name);
    } else if (!obstacle && has_old_evidence(hop)) {
      obstacle = fmt::format("the evidence for {}/{} is too old", name.head_end, name.name);
    }
  });
  return obstacle;
}

bool Signaling::has_unsent_state() const {
  const auto has_messages = [this](const LinkLedger& link) { return has_messages_for(link.get_id()); };
  bool has_unsent_hop = false;
  hops_.for_each_hop([&](const Hop& hop) { has_unsent_hop |= is_about_to_send(hop); });
  return has_unsent_hop || std::ranges::any_of(ledger_.get_links(), has_messages) ||
         has_head_end_messages() || !held_resvs_.empty() || repair_.get_next_deadline() != kNever;
}

void Signaling::export_hops(wire::Handover& handover) {
  hops_.get_allocator().export_labels(*handover.mutable_labels());
  handover.set_has_forwarder(forwarder_state_ != ForwarderState::kAbsent);
  hops_.for_each_hop([&](const Hop& hop) {
    if (!is_transferable(hop)) {
      return;
    }
    wire::HandoverHop& encoded = *handover.add_hops();
    encode_message(hop.path, *encoded.mutable_path());
    encoded.set_in_label(hop.in_label);
    if (hop.is_established()) {
      encoded.set_evidence_time(evidence_.get_evidence_time(hop.in_label).time_since_epoch().count());
      encode_age_limit(evidence_.get_limit(hop.in_label), encoded);
    }
    if (const auto* bound = hop.find_state<downstream::Bound>()) {
      encoded.set_out_label(bound->label);
    }
    if (hop.open_notice) {
      encode_message(*hop.open_notice, *encoded.mutable_open_notice());
    }
  });
}

tl::expected<void, std::string> Signaling::import_hops(const wire::Handover& handover) {
  hops_.get_allocator().import_labels(handover.labels());
  forwarder_state_ = handover.has_forwarder() ? ForwarderState::kCurrent : ForwarderState::kAbsent;
  for (const wire::HandoverHop& encoded : handover.hops()) {
    if (auto result = import_hop(encoded); !result) {
      return result;
    }
  }
  restore_age_limits();
  return {};
}

tl::expected<void, std::string> Signaling::import_hop(const wire::HandoverHop& encoded) {
  PathMessage path = decode_message(encoded.path());
  path.hop_index = encoded.path().hop_index();
  const Route& route = path.explicit_route;
  const LinkId in_link = path.hop_index > 0 ? route.at(path.hop_index - 1) : kNoLink;
  const LinkId out_link = path.hop_index < route.size() ? route[path.hop_index] : kNoLink;
  if (out_link != kNoLink && !lifecycle_.reserve_link(out_link, path, ReserveMode::kUnreservedOnly)) {
    return tl::unexpected(fmt::format("the ledger refuses {}/{}", path.name.head_end, path.name.name));
  }

  Downstream downstream = downstream::TailEnd{};
  if (encoded.out_label() != 0) {
    downstream = downstream::Bound{{out_link}, encoded.out_label()};
  } else if (out_link != kNoLink) {
    downstream = downstream::PathSent{{{out_link}}};
    contention_.add_unconfirmed(out_link, path);
  }
  Hop& hop = hops_.insert(std::move(path), in_link == kNoLink ? Upstream() : upstream::Bound{in_link},
                          std::move(downstream), encoded.in_label());
  if (encoded.has_open_notice()) {
    hop.open_notice = std::make_unique<NoticeMessage>(decode_message(encoded.open_notice()));
  }
  if (hop.is_established()) {
    import_evidence(hop, TimePoint(Duration(encoded.evidence_time())), decode_age_limit(encoded));
  }
  return {};
}

void Signaling::import_evidence(const Hop& hop, TimePoint evidence_time, const AgeLimit& limit) {
  if (const LinkId link = hop.get_out_link(); link == kNoLink) {
    evidence_.confirm_tail_end(hop.in_label, limit);
  } else {
    // As if a Resv of the age 0 had echoed that time.
    evidence_.set_timing(link, {evidence_time, evidence_time, evidence_.get_round_trip(link)});
    evidence_.confirm_hop(hop.in_label, link, hop.get_out_label(), 0, limit);
    evidence_.set_limit(hop.in_label, limit);
  }
  if (!hop.has_state<upstream::HeadEnd>()) {
    evidence_.start_listing(hop.in_label, hop.get_in_link(), context_.now.monotonic);
  } else if (!evidence_.start_watching(hop.in_label, context_.now.monotonic)) {
    lifecycle_.send_to_head_end(EvidenceMessage{hop.path.lsp, false, evidence_time});
  }
}

void LabelAllocator::export_labels(wire::HandoverLabels& labels) const {
  labels.set_is_in_range(is_in_range_);
  labels.set_range_start(range_start_);
  labels.set_next_label(next_label_);
  labels.set_end_label(end_label_);
  labels.set_retired_end(retired_end_);
  labels.mutable_released_labels()->Add(released_labels_.begin(), released_labels_.end());
  labels.set_free_count(static_cast<std::uint32_t>(free_count_));
}

void LabelAllocator::import_labels(const wire::HandoverLabels& labels) {
  *this = {};
  is_in_range_ = labels.is_in_range();
  range_start_ = labels.range_start();
  next_label_ = labels.next_label();
  end_label_ = labels.end_label();
  retired_end_ = labels.retired_end();
  released_labels_.assign(labels.released_labels().begin(), labels.released_labels().end());
  free_count_ = labels.free_count();
}

}  // namespace pomona
