# postponed_restoration_loses_room_to_move
Status: open for a request of another head-end that has seen no link fail since its start. Fixed otherwise
- **Found by:** a tester, a model.
- **Symptom:** A link returned, a move or a new request took it, and a saved tunnel stayed down.
- **Cause:** Only restorations and reoptimization waited for links to stop returning.
- **Fix:** A request or an optional move waits while its path would leave less room than the postponed restorations of its head-end need. Retries of drain moves wait at every head-end.
  Head-ends do not know of each other's down tunnels, so a request that needs bandwidth on a link that has just returned waits until the restorations of all head-ends have searched. On any other link it could also have come before the return.
  Advertising each head-end's down tunnels would spare most requests that wait, but changes the records of every restoration that fails. It was not built.
  A head-end that has seen no failure does not wait, or the first requests of every new network would.
- **Cost:** 1.3 s for those requests, and up to 3 s while links keep returning.
- **Test:** `PostponedRestoration.*` in `tests/scenarios/admission/competing_setups_test.cc`. `StillLosesToARequestOfAHeadEndThatHasSeenNoFailure` expects the open case.
