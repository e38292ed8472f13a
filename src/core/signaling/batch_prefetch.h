// The state of an LSP is in no cache when its next message arrives, and a handler waits for one miss after
// the other. Loading that of a whole batch first overlaps those misses. See journal/cost-of-fixes.md.
#pragma once

#include "core/ledger/ledger.h"
#include "core/signaling/evidence_table.h"
#include "core/signaling/hop_table.h"
#include "core/wire/signaling.pb.h"

namespace pomona {

// `batch` has arrived on `link`, which has an adjacency. It changes no state.
void prefetch_batch(const wire::SignalingBatch& batch, LinkId link, const HopTable& hops,
                    const Ledger& ledger, const EvidenceTable& evidence);

}  // namespace pomona
