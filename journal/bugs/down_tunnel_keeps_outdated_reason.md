# down_tunnel_keeps_outdated_reason
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A down tunnel kept `insufficient_bandwidth` after a second cut had isolated its tail-end.
- **Cause:** Only a failed search computed a reason, and only an improvement started a search.
- **Fix:** A lost link starts a new explanation after 250 ms. About once a second the head-end updates the available bandwidth of blocking links, and explains again if one no longer blocks. Cost: a few searches for each down tunnel after each cut.
- **Test:** `OutageReason.*` in `tests/scenarios/restoration/outage_test.cc`.
