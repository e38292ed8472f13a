// Compares a table of tunnels with a network, and orders the requests that make the network match it.
#pragma once

#include <map>
#include <set>

#include "cli/tunnel/network_names.h"
#include "core/model/views.h"
#include "formats/backup/backup.h"

namespace pomona {

struct NetworkState {
  NetworkNames names;
  std::map<TunnelName, TunnelView> tunnels;
  std::map<std::string, std::vector<LinkView>> links;  // By router.
  std::set<std::string> unread_head_ends;              // Their tunnels are unknown.
  bool has_unread_links = false;                       // So `names` may lack an SRLG or a group.
};

struct ChangeOptions {
  bool prunes = false;
  // A backup holds what routers had accepted, which may name an SRLG, a group or a partner that has since
  // gone. In a table that a person wrote, such a name is a misspelling.
  bool is_backup = false;
  bool returns_to_paths = false;  // Every tunnel returns to `paths`, even if it blocks no other.
  TunnelPaths paths;              // Those of a backup.
  TunnelPaths standby_paths;
  bool is_backup_table = false;  // The input is only the unedited table of a backup.
};

// How a row of a backup is written.
enum class RestoreMode : std::uint8_t {
  kAlwaysSave,    // It may preempt, and without a path the tunnel is saved as down.
  kFreePathOnly,  // See RestoreOptions::requires_free_path.
  kOrdinary,      // Like a row of a table: it may preempt, and is refused without a path.
};

struct Submission {
  std::size_t row_index = 0;
  // diverse_from must name an existing tunnel. So one tunnel of each cycle is first submitted without it.
  bool omits_partner = false;
  // The revision that was read. The second write of a row expects the one that its first write returned.
  std::uint64_t expected_revision = kNoRevision;
  bool holds_down = false;  // The tunnel is saved without a path: see RestoreOptions::hold_down.
  RestoreMode mode = RestoreMode::kAlwaysSave;
  bool is_checked = false;  // choose_restore_modes has found the write to be safe for the working tunnels.

  bool operator==(const Submission&) const = default;
};

struct ChangePlan {
  std::vector<TunnelRow> rows;  // Those of the table, with the saved values in the columns that it lacks.
  std::vector<TunnelName> deletions;  // Sorted.
  // The rows that equal their saved tunnels. A read hides a pending write, but a repeated write waits for it.
  std::vector<Submission> confirmations;
  std::vector<std::size_t> decreases;  // The rows that release bandwidth on their present paths.
  // In a restore, the down tunnels that could preempt a working one with the help of released bandwidth.
  std::set<TunnelName> held_tunnels;
  // A wave starts when the one before it has been answered.
  std::vector<std::vector<Submission>> waves;
  std::vector<std::string> warnings;
};

// Returns false if `request` changes at most the description, the customer and the prefixes of a saved
// tunnel.
bool needs_path(TunnelRequest request, const NetworkState& network);

// Returns whether the tunnel of a backup's row is up in `network` and was up in the backup, so that a restore
// must not take it down. A backup without paths does not say which tunnels were down.
bool is_working(const TunnelName& name, const NetworkState& network, const ChangeOptions& options);

// A wave is small enough for a head-end to answer within its request timeout.
inline constexpr std::size_t kMaxWaveSize = 2000;

// Orders the rows that differ from `network`: by priority, then largest first. The target of a new
// diverse_from goes before the tunnel that names it, whatever its priority. Tunnels with a path go before all
// others: their paths fit together, and a search could take the bandwidth of one. Only the changes that
// release bandwidth go earlier, and one whose path lacks room goes after those that release it. The error
// lists the invalid rows.
tl::expected<ChangePlan, std::string> plan_changes(const TunnelRequestTable& table,
                                                   const NetworkState& network, const ChangeOptions& options);

}  // namespace pomona
