# postponed_restoration_loses_room_to_move
Status: open for a new request of another head-end. Fixed otherwise
- **Found by:** a tester, a model.
- **Symptom:** A link returned, a move or a new request took it, and a saved tunnel stayed down.
- **Cause:** Only restorations and reoptimization waited for links to stop returning.
- **Fix:** A request or an optional move waits while its path would leave less room than the postponed restorations of its head-end need. Retries of drain moves wait at every head-end. Cost: up to 3 s for those. A new request of another head-end can still come first, since head-ends do not know of each other's down tunnels.
- **Test:** `PostponedRestoration.*` in `tests/scenarios/admission/competing_setups_test.cc`.
