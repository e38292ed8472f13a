# request_is_admitted_after_drain
Status: open; no fix was tried yet
- **Found by:** the tester `clients` (a model), on `85f90f3`.
- **Trigger:** no fault. `drain link cd --wait` (or `drain router c --wait`) returns 0. A head-end 30 ms away gets a request before the drain's record reaches it; the script sends it after the command has returned.
- **Symptom:** 201. The link's owner, which has saved and acknowledged the drain, admits the setup. The tunnel has no other path, so it stays on the "Drained" link for good, and the operator was told that it is empty.
- **Cause:** only head-ends test drains, against their database (src/core/tunnels/path_selector.cc, allows_drained). Nothing in src/core/ledger or src/core/signaling does. wait_until_drained (src/cli/network/drain_wait.cc:50) returns at its first empty reading, without waiting for flooding. The window is about the round-trip time to the head-end.
- **Test:** `tests/known_issues/scripts/request_is_admitted_after_drain.py`, expected to fail.
