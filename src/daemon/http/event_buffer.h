// The newest events of a router, numbered from 1. It allocates on demand, and drops the oldest events to stay
// within a number of bytes. That limit is sized for bursts, so old events keep only a small part of it:
// otherwise a quiet router's memory would grow for hours. Nothing is encoded until a client asks.
#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "core/model/events.h"

namespace pomona {

class EventBuffer {
 public:
  // An event older than kRetentionTime stays only while the buffer is within kMinRetainedBytes.
  static constexpr Duration kRetentionTime = std::chrono::minutes(5);
  static constexpr std::size_t kMinRetainedBytes = std::size_t{64} << 10U;

  EventBuffer(std::uint64_t boot_id, std::size_t max_bytes) : boot_id_(boot_id), max_bytes_(max_bytes) {}

  // Takes effect with the next append.
  void set_max_bytes(std::size_t max_bytes) { max_bytes_ = max_bytes; }
  void append_events(const std::vector<Event>& events, UnixTime time);

  // Calls `waiter` once, after the next append, unless it has expired by then.
  void add_waiter(std::weak_ptr<std::function<void()>> waiter);
  [[nodiscard]] bool has_waiters() const { return !waiters_.empty(); }

  [[nodiscard]] std::uint64_t get_boot_id() const { return boot_id_; }
  [[nodiscard]] std::uint64_t get_dropped_count() const { return dropped_count_; }
  [[nodiscard]] std::uint64_t get_last_number() const { return dropped_count_ + entries_.size(); }

  // `number` is above get_dropped_count() and at most get_last_number().
  [[nodiscard]] EventKind get_kind(std::uint64_t number) const;
  [[nodiscard]] RecordedEvent get_event(std::uint64_t number) const;

 private:
  // Any event but a LedgerEvent. A tunnel's path is moved into one string, which halves its size.
  struct BoxedEvent {
    Event event;
    std::string joined_path;
  };

  // Ledger events are nine in ten, so they need no allocation of their own.
  struct Entry {
    UnixTime time;
    std::variant<LedgerEvent, std::unique_ptr<BoxedEvent>> content;
  };

  static std::unique_ptr<BoxedEvent> box_event(const Event& event);
  static std::size_t estimate_bytes(const Entry& entry);
  [[nodiscard]] bool should_drop_oldest(UnixTime now) const;
  [[nodiscard]] const Entry& get_entry(std::uint64_t number) const;

  std::uint64_t boot_id_;
  std::size_t max_bytes_;
  std::size_t used_bytes_ = 0;
  std::uint64_t dropped_count_ = 0;
  std::deque<Entry> entries_;
  std::vector<std::weak_ptr<std::function<void()>>> waiters_;
};

}  // namespace pomona
