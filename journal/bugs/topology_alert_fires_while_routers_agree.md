# topology_alert_fires_while_routers_agree
Status: open; no fix was tried yet
- **Found by:** the tester `connectors` (a model), on `85f90f3`.
- **Trigger:** the topology changes at least once in each scrape interval for 2 min. The script drains or undrains a router every 10 s, as a rolling restart does. One link that flapped every 7 s fired it too.
- **Symptom:** with a real Prometheus and the shipped files, PomonaTopologyDisagreement fires after 150 s, although direct reads show one digest at all 20 routers 0.5 s after every change.
- **Cause:** Prometheus spreads its scrapes over the 15 s, so the rule in monitoring/alerts.yml compares digests from before and after a change. Unlike the rule for databases, it requires no stable digests.
- **Test:** `tests/known_issues/scripts/topology_alert_fires_while_routers_agree.py`, expected to fail.
