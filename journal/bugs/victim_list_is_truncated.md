# victim_list_is_truncated
Status: open; no fix was tried yet
- **Found by:** the tester `clients` (a model), on `85f90f3`.
- **Trigger:** no fault. One request preempts 3,000 tunnels of 10M (the documented bound is 40,000 on a link).
- **Symptom:** `victims` has 2,048 entries, with no count, flag or note; 3,000 tunnels are down. With 19,001 victims it also lists 2,048. No document names this limit.
- **Cause:** src/core/signaling/signaling.cc:271 stops adding to the Resv at kMaxListedVictims, and the head-end returns that list as complete.
- **Test:** `tests/known_issues/scripts/victim_list_is_truncated.py`, expected to fail.
