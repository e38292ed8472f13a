# forwarder_exits_until_start_limit
Status: fixed
- **Found by:** a tester (a model), on `7e74a84c`, with real processes.
- **Trigger:** a forwarder with `--api` starts before its router.
- **Symptom:** it exits, and after five starts systemd leaves the unit failed.
- **Cause:** the command asked the router for its name before the retry loop.
- **Fix:** only a usage error ends the command, and the unit has no start limit.
- **Test:** `test_a_forwarder_waits_for_a_router_that_it_knows_only_by_its_address`.
