#include "core/request_log/epoch_history.h"

#include <fmt/core.h>

#include <utility>

namespace pomona {
namespace {

// The own epoch and 16 earlier ones. Every write stores the header.
constexpr std::size_t kMaxEpochStartCount = 17;

// Release 0.3.0 preserves the list, but adds none of its epochs.
bool has_epoch_history(const LogHeader& header) {
  return !header.epoch_starts.empty() && header.epoch_starts.front().epoch == header.position.epoch;
}

// Returns nullopt if `copy` is of the epoch of `state`, or their histories have no epoch in common.
std::optional<std::uint64_t> find_last_shared_index(const LogHeader& copy, const LogHeader& state) {
  if (!has_epoch_history(copy) || !has_epoch_history(state) || !state.shares_origin_with(copy) ||
      copy.position.epoch == state.position.epoch) {
    return std::nullopt;
  }
  const auto find_end_index = [](const LogHeader& header, auto start) {
    return start == header.epoch_starts.begin() ? header.position.index : std::prev(start)->index;
  };
  for (auto start = state.epoch_starts.begin(); start != state.epoch_starts.end(); ++start) {
    if (const auto shared = std::ranges::find(copy.epoch_starts, *start); shared != copy.epoch_starts.end()) {
      return std::min(find_end_index(state, start), find_end_index(copy, shared));
    }
  }
  return std::nullopt;
}

}  // namespace

void record_epoch_start(LogHeader& state, const LogHeader& previous) {
  if (state.position.epoch == previous.position.epoch) {
    return;
  }
  if (!has_epoch_history(previous)) {
    state.epoch_starts.clear();
  }
  state.epoch_starts.insert(state.epoch_starts.begin(), state.position);
  state.epoch_starts.resize(std::min(state.epoch_starts.size(), kMaxEpochStartCount));
}

// A start continues each epoch in which its owner has appended, up to at least the last commit.
bool has_diverged(const LogHeader& copy, const LogHeader& state) {
  const auto shared_index = find_last_shared_index(copy, state);
  return shared_index && (copy.commit_index > *shared_index ||
                          (copy.position != copy.epoch_starts.front() &&
                           std::ranges::count(state.epoch_starts, copy.epoch_starts.front()) == 0));
}

bool precedes_history(const LogHeader& copy, const LogHeader& state) {
  return has_epoch_history(state) && state.epoch_starts.size() >= kMaxEpochStartCount &&
         state.shares_origin_with(copy) && copy.position.epoch < state.position.epoch &&
         !find_last_shared_index(copy, state);
}

std::optional<std::string> find_diverged_copy(const ReadCopies& copies, const LogHeader& selected) {
  // A caught-up replica has its state from this network's owner.
  if (copies.has_caught_up_copy(
          [&](const ReadCopy& copy) { return copy.position.epoch == selected.position.epoch; })) {
    return std::nullopt;
  }
  if (std::cmp_greater(
          std::ranges::count_if(copies.all,
                                [&](const ReadCopy& copy) { return precedes_history(copy, selected); }),
          kMaxOldDiskCount)) {
    return fmt::format(
        "{} has the highest epoch, but shares none of its last {} with the other copies, so its data "
        "directory may be that of a cloned network",
        copies.describe_source(selected), kMaxEpochStartCount);
  }
  // A replica learns of a commit only with the next append. Entries on one disk may be an interrupted write.
  std::size_t diverged_count = 0;
  for (const ReadCopy& copy : copies.all) {
    if (const auto index = find_last_shared_index(copy, selected);
        index && copy.position.index > *index && (has_diverged(copy, selected) || ++diverged_count > 1)) {
      return fmt::format(
          "{} has the highest epoch, but lacks writes that {} has, so one of the two data directories is "
          "that of a cloned network and must be moved away",
          copies.describe_source(selected), copy.describe_location());
    }
  }
  return std::nullopt;
}

}  // namespace pomona
