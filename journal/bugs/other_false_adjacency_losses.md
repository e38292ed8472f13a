# other_false_adjacency_losses
Status: open for payload that follows a large fall of the rate. Fixed for idle links
- **Found by:** `pomona sim explore`, and scenarios.
- **Symptom:** A working link can go down once after an abrupt loss of most of its rate. 45 links that share 1 Mbit/s lost some adjacencies while they connected, in 3 of 48 seeds of 0.3.0. That no longer happened in 48 seeds, before or after the fix.
- **Cause:** The send window allows more than the link can carry within a lease. See [shared_bottleneck_keeps_flapping](shared_bottleneck_keeps_flapping.md).
- **Fix:** The [lease outlasts the burst](../send-window.md#outlasting-a-wrong-window) of a probe.
- **What remains:** A fast link sends 64 KB at once, which take 8 s if it has fallen to 64 kbit/s. Nothing shows the fall before that.
  Exploration can report this case as unexplained, as with the seed 70604949: a simulated queue keeps draining at the low rate after that has ended, and so outlasts the fault's exemption.
- **Test:** `LongSlowLinks.IdleLinkOutlastsTheLossOfSevenEighthsOfItsRate` fails without the fix. `tests/known_issues/scripts/other_false_adjacency_losses.py` shows the open case.
