// The records of the past that operators query: outages, availability and changes. See docs/records.md.
#pragma once

#include <functional>

#include "core/model/requests.h"

namespace pomona {

// An empty text selects everything.
struct RecordQuery {
  UnixTime from;
  UnixTime to = UnixTime::max();
  std::string name;
  std::string customer;
  std::string link;
  std::string srlg;
  std::size_t limit = 0;  // Only this many of the latest records. 0 is the endpoint's maximum.
  std::string cursor;     // The `next_cursor` of the previous page.
};

inline constexpr std::size_t kMaxOutagesPerPage = 10'000;
inline constexpr std::size_t kMaxPeriodsPerPage = 25'000;  // Of tunnels, in a page of an availability report.

struct OutageView {
  std::int64_t id = 0;  // Unique in the head-end's outage file.
  std::string head_end;
  std::string name;
  std::string customer;
  Mbps bandwidth_mbps = 0;
  UnixTime start;
  std::optional<UnixTime> end;
  std::string cause;
  std::vector<std::string> links;    // Of the path, which failed.
  std::vector<std::string> srlgs;    // Of `links`.
  std::vector<std::string> routers;  // Of the path, which lost all their links and not to one SRLG.
  std::string message;
  bool ends_with_deletion = false;
};

struct UnixInterval {
  UnixTime start;
  UnixTime end;
};

// A router whose last link to this one has left the configuration since the start of the queried time.
struct FormerNeighbor {
  std::string router;
  UnixTime removal_time;
};

// The tunnel was neither known to be up nor to be down.
struct UnknownTunnelPeriod {
  std::string name;
  UnixInterval time;
};

struct OutagePage {
  std::vector<OutageView> outages;  // The latest end first.
  std::string next_cursor;          // Empty on the last page.
  // The parts of the queried time in which a selected tunnel may have existed without a record.
  std::vector<UnixInterval> unknown_periods;
  std::vector<UnknownTunnelPeriod> unknown_tunnel_periods;  // Only on the first page, and the latest ones.
  bool has_tunnel = false;  // Whether any tunnel, past or present, has the queried name and customer.
  std::vector<FormerNeighbor> former_neighbors;
};

// The part of the queried time in which a tunnel existed and had one customer.
struct AvailabilityView {
  std::string head_end;
  std::string name;
  std::string customer;
  Duration service_time{};
  Duration downtime{};
  Duration unknown_time{};
  std::uint64_t outage_count = 0;
  Duration longest_outage{};
  bool is_deleted = false;
};

struct AvailabilityReport {
  std::vector<AvailabilityView> tunnels;
  UnixTime complete_since;  // A tunnel that was deleted earlier has left no record.
  std::vector<FormerNeighbor> former_neighbors;
  // The sums of the tunnels that a query for a link or an SRLG does not list.
  std::int64_t unlisted_service_ms = 0;  // In microseconds, they could overflow.
  std::int64_t unlisted_unknown_ms = 0;
  // A router reads a report in pages, and sends it as one document without these two.
  std::string next_cursor;
  UnixTime time;  // The present.
};

enum class ChangeAction : std::uint8_t { kCreate, kUpdate, kDelete, kDrain, kUndrain };

constexpr auto get_enum_names(ChangeAction /*tag*/) {
  return std::to_array<std::string_view>({"create", "update", "delete", "drain", "undrain"});
}

inline constexpr std::size_t kMaxReasonBytes = 1024;

struct ChangeView {
  UnixTime time;
  std::string user;
  std::string head_end;  // The router that has saved the change.
  ChangeAction action = ChangeAction::kUpdate;
  std::string name;  // Of the tunnel, or of the drained element.
  std::optional<DrainKind> drain_kind;
  std::optional<TunnelSpec> before;
  std::optional<TunnelSpec> after;
  std::string reason;
};

struct ChangeList {
  std::vector<ChangeView> changes;  // In the order of their commits.
  // Set if the size limit has dropped earlier changes, which the query would have covered.
  std::optional<UnixTime> complete_since;
};

// A ChangeList that is still encoded, and so a tenth of the size.
struct ChangeSelection {
  std::size_t segment_count = 0;
  std::function<std::vector<ChangeView>(std::size_t index)> decode_segment;  // No segment is empty.
  std::size_t byte_count = 0;
  std::optional<UnixTime> complete_since;
};

// The committed segments, oldest first, each an encoded wire::SavedChanges.
struct ChangeSegments {
  std::vector<std::string> segments;
  bool has_dropped_segments = false;
};

// A saved drain. The other fields are absent if it was saved by a release without change records.
struct DrainView {
  Drain drain;
  std::optional<UnixTime> time;
  std::string user;
  std::string reason;
};

}  // namespace pomona
