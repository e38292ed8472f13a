# absence_hold_outlasts_claim_window
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** After an unrelated router had died, a down tunnel never claimed its earlier path, and stayed down. No release had this bug.
- **Cause:** Its claims [waited](../earlier-paths.md#why-tunnels-still-stayed-down) 6 s after the return of a link, but claims end after 4 s.
- **Fix:** Claims do not wait for unreachable routers.
- **Test:** `ClaimedLink.IsLeftWhileAnUnrelatedRouterIsUnreachable`.
