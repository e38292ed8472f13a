# checker_false_verdicts_after_reload_or_long_path
Status: fixed
- **Found by:** a model, by reading.
- **Symptom:** The audit would call a tunnel wrongly down if its only path had over 255 links. The driver could request a tunnel before the one that it names in `diverse_from`, and report the refusal.
- **Cause:** The reference search lacked the routers' limit of hops. The driver sent the tunnels with `diverse_from` last, but in no order among themselves.
- **Fix:** The search has the limit, and the driver sends a chain from its start. The third reported case, a reload that changes a delay, had been fixed already.
- **Test:** `PathSearchTest.FindsNoPathThatHasMoreLinksThanRoutersAccept`, `DriverTest.RequestsAChainOfDiverseTunnelsFromItsStart` and `ReloadedDelay.IsTheDelayThatTheCheckersUse`.
