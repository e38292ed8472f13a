#pragma once

#include "formats/workload/workload.h"

namespace pomona {

// Returns workloads/pomona-60: 60 routers at 15 sites, 240 links and 4,000 tunnels.
inline Workload read_bundled_workload() {
  return read_workload(POMONA_SOURCE_DIRECTORY "/workloads/pomona-60").value();
}

}  // namespace pomona
