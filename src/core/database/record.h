// A record is the unit of flooding. It is stored and forwarded as the bytes that its origin produced.
#pragma once

#include <array>
#include <compare>
#include <string>

#include "core/model/views.h"

namespace pomona {

// A total order, so every arrival order ends with the same record. No version of a record is all zeros.
struct RecordVersion {
  std::uint64_t incarnation = 0;
  std::uint64_t sequence = 0;
  std::uint64_t content_hash = 0;

  auto operator<=>(const RecordVersion&) const = default;
};

struct Record {
  RecordVersion version;
  std::string body;
  TimePoint unreachable_since =
      kNever;  // Since when this version has been held without a path to its origin.

  [[nodiscard]] bool is_present() const { return version.incarnation != 0; }
};

inline constexpr std::array kRecordKinds{RecordKind::kTopology, RecordKind::kBandwidth};

// One value for each kind of record.
template <typename Value>
struct PerKind {
  Value topology{};
  Value bandwidth{};

  Value& operator[](RecordKind kind) { return kind == RecordKind::kTopology ? topology : bandwidth; }
  const Value& operator[](RecordKind kind) const {
    return kind == RecordKind::kTopology ? topology : bandwidth;
  }
};

}  // namespace pomona
