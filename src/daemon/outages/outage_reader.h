// Answers queries from a head-end's outage file, on any thread and beside its writer.
#pragma once

#include <atomic>
#include <filesystem>
#include <tl/expected.hpp>

#include "core/model/commands.h"
#include "core/model/records.h"
#include "daemon/outages/outage_file.h"

namespace pomona {

struct OutageSource {
  std::filesystem::path data_directory;
  std::string head_end;
  UnixTime now;  // Of the last pass.
  Duration max_age{};
  std::optional<OutageWriteFailure> write_failure;       // Of that pass.
  std::atomic<bool>* is_corruption_suspected = nullptr;  // A query that meets a corrupt page sets it.
  const std::atomic<bool>* is_canceled = nullptr;        // It ends a running query with an error.
};

// Selects the outages that overlap the queried time.
tl::expected<OutagePage, CommandError> read_outages(const OutageSource& source, const RecordQuery& query);
// Returns the page after `query.cursor`. With a link or an SRLG, it counts only their outages, and lists only
// the tunnels that had one.
tl::expected<AvailabilityReport, CommandError> read_availability(const OutageSource& source,
                                                                 const RecordQuery& query);

}  // namespace pomona
