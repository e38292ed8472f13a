// A router's forwarding table, as its clients see it. See docs/forwarding.md.
#pragma once

#include <array>
#include <vector>

#include "core/model/enum_names.h"
#include "core/model/identifiers.h"
#include "core/model/units.h"

namespace pomona {

using Label = std::uint32_t;

// Labels below 16 are reserved (RFC 3032 section 2.1), and a label has 20 bits.
inline constexpr Label kMinLabel = 16;
inline constexpr Label kLabelSpaceSize = Label{1} << 20U;

// A switch forwards for at most this time after its entries were last known to equal the table.
inline constexpr Duration kSwitchLeaseTime = std::chrono::seconds(30);
// A forwarder verifies its switch, renews the lease and reports to its router at this interval.
inline constexpr Duration kSwitchVerificationInterval = kSwitchLeaseTime / 6;
inline constexpr std::size_t kMaxSwitchErrorBytes = 1024;
// A switch keeps a removed swap or pop entry for this time, for the packets that are still on the old path.
inline constexpr Duration kEntryLingerTime = std::chrono::seconds(2);
// A released label is not assigned again for this time, after which no switch sends it.
inline constexpr Duration kLabelQuarantineTime = 2 * kSwitchLeaseTime;
// The longest time for which a hop holds a Resv until its forwarder has programmed the hop's entry.
inline constexpr Duration kForwarderTimeout = std::chrono::milliseconds(200);

// kDrop takes the place of kPush while a tunnel with prefixes has no path, so that its traffic does not
// follow a shorter prefix into another tunnel.
enum class ForwardingAction : std::uint8_t { kPush, kSwap, kPop, kDrop };

constexpr auto get_enum_names(ForwardingAction /*tag*/) {
  return std::to_array<std::string_view>({"push", "swap", "pop", "drop"});
}

// The key of an entry is its `in_label`, or its tunnel if that is 0.
struct ForwardingEntry {
  ForwardingAction action = ForwardingAction::kDrop;
  TunnelName tunnel;
  std::vector<std::string> prefixes;  // Of kPush and kDrop.
  Label in_label = 0;                 // Of kSwap and kPop.
  std::string out_link;               // Of kPush and kSwap.
  Label out_label = 0;                // Of kPush and kSwap.
  bool is_unconfirmed = false;        // Of kPush with prefixes, which then go to another tunnel if possible.

  bool operator==(const ForwardingEntry&) const = default;
};

// Adds, replaces or removes the entry with the key of `entry`.
struct ForwardingEvent {
  std::uint64_t version = 0;  // Of the table after the change.
  bool is_removed = false;
  ForwardingEntry entry;
};

struct ForwardingView {
  std::uint64_t boot_id = 0;
  std::uint64_t version = 0;      // Counts the changes of this boot.
  std::uint64_t last_number = 0;  // Set by the host. The events after it have every later change.
  std::vector<ForwardingEntry> entries;
};

}  // namespace pomona
