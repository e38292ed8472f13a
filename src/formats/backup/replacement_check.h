// Keeps an export from destroying the part of a backup that it could not read from the network.
#pragma once

#include "formats/backup/backup.h"

namespace pomona {

// Describes what only `previous` has, such as "tunnels of b, which did not answer".
std::optional<std::string> find_replacement_loss(const BackupRequests& previous, const Backup& backup);

}  // namespace pomona
