# topology_alert_fires_while_routers_agree
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** `PomonaTopologyDisagreement` fired during a series of drains, although all routers agreed after each.
- **Cause:** Prometheus scrapes the routers at different times, so the rule compared digests from before and after a change.
- **Fix:** The rule does not apply while every router's digest has changed in each of the last two minutes. Digests cover record versions,
  so none returns. A partition whose sides all keep changing is left to `PomonaAdjacencyDown`.
- **Test:** "topologies may differ while all of them change" in tests/monitoring/alerts_test.yml.
