// Numbers this router's records so that they replace those of its earlier boots.
//
// Three sources back one another up: the stored incarnation, the wall clock, and the records that neighbors
// send back. The last alone is sufficient, so origination does not wait for the disk.
#pragma once

#include "core/database/record.h"
#include "core/model/context.h"

namespace pomona {

class VersionCounter {
 public:
  VersionCounter(Context& context, const StoredState& stored_state);

  RecordVersion take_next_version(std::uint64_t content_hash);
  // Makes later versions exceed `version`, which the network holds of an own record. Returns when the
  // replacement may be originated: at once, unless another router appears to use the same name.
  TimePoint advance_past(const RecordVersion& version);
  [[nodiscard]] std::uint64_t get_jump_count() const { return jump_count_; }

 private:
  void set_incarnation(std::uint64_t incarnation);

  Context& context_;
  std::uint64_t incarnation_ = 0;
  std::uint64_t sequence_ = 0;
  std::uint64_t jump_count_ = 0;
  int recent_jump_count_ = 0;
  TimePoint last_jump_at_ = TimePoint::min();
};

}  // namespace pomona
