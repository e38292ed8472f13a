// Extends the quarantine of labels across a restart: each boot takes its labels from a range that follows the
// previous boot's. The end of the range is stored ahead of its use, so no setup or repair waits for the disk.
#pragma once

#include "core/model/context.h"
#include "core/signaling/label_allocator.h"

namespace pomona {

class LabelRange {
 public:
  // Requires that `allocator` has assigned no label.
  LabelRange(Context& context, const StoredState& stored_state, std::uint64_t boot_id,
             LabelAllocator& allocator);

  // Keeps the stored end well ahead of the assigned labels. Stores nothing until the allocator is in its
  // range.
  void update_stored_end();
  // The allocator has taken over the range of the previous process.
  void handle_import() { stored_size_ = 0; }

 private:
  Context& context_;
  const LabelAllocator& allocator_;
  Label stored_size_ = 0;
};

}  // namespace pomona
