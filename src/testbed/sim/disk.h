// A router's data directory and its storage thread: group commit with a sync latency, write failures, the
// loss of unsynced writes in a crash, and a snapshot to roll back to.
#pragma once

#include <deque>
#include <optional>

#include "formats/workload/workload_events.h"
#include "testbed/sim/environment.h"

namespace pomona {

enum class DiskHealth : std::uint8_t {
  kHealthy,
  kStalled,  // A transaction neither completes nor fails.
  kFailing,  // Every transaction fails, and is retried.
};

constexpr auto get_enum_names(DiskHealth /*tag*/) {
  return std::to_array<std::string_view>({"healthy", "stalled", "failing"});
}

class SimulatedDisk {
 public:
  struct Callbacks {
    std::function<void(std::uint64_t sequence)> on_synced;
    std::function<void()> on_failed;
  };

  SimulatedDisk(Environment& environment, Callbacks callbacks)
      : environment_(environment), callbacks_(std::move(callbacks)) {}

  void submit_write(StorageWrite write);
  void set_health(DiskHealth health) { health_ = health; }

  // Models a crash: a random prefix of the unsynced writes is durable, and the others are lost.
  void discard_unsynced_writes();

  void save_snapshot() { snapshot_ = durable_state_; }
  [[nodiscard]] const std::optional<StoredState>& get_snapshot() const { return snapshot_; }
  // Requires that the router is not running.
  void replace_content(StoredState state) {
    durable_state_ = std::move(state);
    has_replaced_content_ = true;
  }
  // These two describe the time from the latest crash until select_content.
  [[nodiscard]] bool has_replaced_content() const { return has_replaced_content_; }
  [[nodiscard]] bool has_lost_writes() const { return has_lost_writes_; }
  // Returns false if `choice` is kSnapshot and no snapshot was saved.
  [[nodiscard]] bool select_content(DiskChoice choice);

  [[nodiscard]] const StoredState& get_durable_state() const { return durable_state_; }

 private:
  void begin_transaction(Duration delay);
  void finish_transaction(std::size_t write_count);
  void commit_writes(std::size_t write_count);

  Environment& environment_;
  Callbacks callbacks_;
  bool has_replaced_content_ = false;
  bool has_lost_writes_ = false;
  DiskHealth health_ = DiskHealth::kHealthy;
  StoredState durable_state_;
  std::optional<StoredState> snapshot_;
  std::deque<StorageWrite> unsynced_writes_;  // A transaction is running exactly if this is not empty.
  std::uint64_t crash_count_ = 0;
};

}  // namespace pomona
