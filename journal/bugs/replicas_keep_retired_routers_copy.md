# replicas_keep_retired_routers_copy
Status: open; no fix was tried yet
- **Found by:** the tester `leads` (a model), on `85f90f3`.
- **Trigger:** a router with 2,000 saved tunnels is removed (`lab apply --accept-data-loss`), as a dead one would be; the lab is restarted.
- **Symptom:** each of its three replicas still stores 4,000 rows of its log, although the network has no saved request.
- **Cause:** src/core/request_log/replica_host.cc:272: only the owner's own notice erases a copy; lines 22-27 load every stored copy at each start.
- **Test:** `tests/known_issues/scripts/replicas_keep_retired_routers_copy.py`, expected to fail.
