# checkers_ignore_reloaded_delay
Status: fixed
- **Found by:** a model, in the random predictions with the seeds 6300565 and 6302451.
- **Symptom:** After a reload of a link's delay, the checkers flagged a path within its `max_delay_us`, and a preemption that was needed.
- **Cause:** They took every delay from the topology.
- **Fix:** Until the next convergence, a path is judged by the least delay that each link has been configured with, and a free path by the greatest. From then on both use the present one.
- **Test:** `ReloadedDelay.IsTheDelayThatTheCheckersUse` in tests/scenarios/steering/predictions_test.cc.
