#include "core/signaling/batch_prefetch.h"

#include <absl/container/inlined_vector.h>

#include "core/model/prefetch.h"
#include "core/signaling/message_codec.h"

namespace pomona {
namespace {

// The state of more LSPs could leave a core's cache again before their turn.
constexpr std::size_t kMaxPrefetchedLspCount = 512;

}  // namespace

// Each loop reads only what the loop before it has requested.
void prefetch_batch(const wire::SignalingBatch& batch, LinkId link, const HopTable& hops,
                    const Ledger& ledger, const EvidenceTable& evidence) {
  absl::InlinedVector<LspId, 64> lsps;
  const auto add_lsp = [&](LspId lsp) {
    if (lsps.size() == kMaxPrefetchedLspCount) {
      return false;
    }
    hops.prefetch_index(lsps.emplace_back(lsp));
    return true;
  };
  const auto add_tears = [&](const auto& values, int value_count) {
    for (int index = 0; index < values.size(); index += value_count) {
      add_lsp({TunnelId{values[index]}, values[index + 1]});
    }
  };
  const auto add_resvs = [&](const auto& resvs) {
    for (const auto& resv : resvs) {
      if (add_lsp(decode_lsp(resv))) {
        ledger.get_link(link).prefetch_entry(TunnelId{resv.tunnel()});
        evidence.prefetch_source(link, resv.label(), static_cast<LabelTag>(resv.tag()));
      }
    }
  };
  add_tears(batch.path_tears(), 3);
  add_tears(batch.segment_tears(), 4);
  for (const wire::Splice& splice : batch.splices()) {
    add_lsp(decode_lsp(splice));
  }
  add_resvs(batch.resvs());
  add_resvs(batch.repair_resvs());
  for (const wire::RouteUpdate& update : batch.route_updates()) {
    add_lsp(decode_lsp(update));
  }

  absl::InlinedVector<const Hop*, 64> found_hops;
  for (const LspId lsp : lsps) {
    if (const Hop* hop = hops.find(lsp)) {
      prefetch_value(*found_hops.emplace_back(hop));
    }
  }
  hops.prefetch_free_slots(
      std::min(lsps.size() - found_hops.size() + batch.paths().size(), kMaxPrefetchedLspCount));

  for (const Hop* hop : found_hops) {
    prefetch_values<LinkId>(hop->path.explicit_route);
    evidence.prefetch_entry(hop->in_label);
    if (const LinkId out_link = hop->get_out_link(); out_link != link && out_link != kNoLink) {
      ledger.get_link(out_link).prefetch_entry(hop->path.lsp.tunnel);
    }
  }

  for (const Hop* hop : found_hops) {
    if (const auto* bound = hop->find_state<downstream::Bound>(); bound != nullptr && bound->link != link) {
      evidence.prefetch_binding(hop->in_label, bound->link);
    }
  }
}

}  // namespace pomona
