# export_fails_during_graceful_restart
Status: fixed
- **Found by:** A model, on real processes.
- **Symptom:** `pomona export` and `drain list` failed if they met a router that had just restarted.
- **Cause:** The 503 of `GET /v1/drains` had no `Retry-After`, and `drain list` read only the status.
- **Fix:** It has one while the router restarts, which now lasts until it is ready again. `drain list` makes that call at such a router.
- **Test:** `test_reads_during_a_restart_are_answered_or_postponed` fails without the fix.
