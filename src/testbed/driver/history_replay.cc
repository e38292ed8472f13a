#include "testbed/driver/history_replay.h"

namespace pomona {

void HistoryReplay::replay_items(UnixTime watermark) {
  while (!buffer_.empty() && buffer_.begin()->first < watermark) {
    const auto entry = buffer_.extract(buffer_.begin());
    // An entry from the past needs a wall clock that stepped back, or more skew than was configured.
    replayed_time_ = std::max(replayed_time_, entry.key());
    cuts_.process_item(replayed_time_, entry.mapped());
    congestion_.process_item(replayed_time_, entry.mapped());
    drains_.process_item(replayed_time_, entry.mapped());
    checker_.process_item(replayed_time_, entry.mapped());
    ++processed_count_;
  }
}

void HistoryReplay::finish_history(UnixTime time) {
  replay_items(verify::kEndOfTime);
  cuts_.close_cuts(verify::kEndOfTime);
  checker_.finish_history(std::max(time, replayed_time_));
}

}  // namespace pomona
