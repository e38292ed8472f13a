# longer_delay_shrinks_send_window_for_good
Status: fixed
- **Found by:** a tester, a model. `85f90f3` has it too.
- **Symptom:** After a link's delay rose from 5 to 200 ms, up to 3,000 of its tunnels stayed down, and requests got 503, until it reconnected.
- **Cause:** The send window kept the least round trip of the whole connection, so the new delay counted as a queue for good. Only the smallest window corrected it, and then too little for any growth.
- **Fix:** If every round trip of 2 s is far above the least one, the shortest of them replaces it. The rise counts as a hidden queue until round trips are steady. A true queue can be taken for a longer path, so this needs a link that once had a window of 5 KB, and each rise halves that figure. In the simulator, with 600 kbit/s or more and rises of 120 to 195 ms, 29 of 32 cases had no tunnel down; in the others the last was down after 3, 21 and 44 s. Links that share a bottleneck lost as many adjacencies as before, and links behind a token bucket had a loss in one more of 504 runs.
- **Test:** `LongSlowLinks.WindowOpensAgainAfterTheDelayHasRisen` in tests/scenarios/overload/link_shares_test.cc, and `WindowQueues.LastingDelayOfEitherDirectionBecomesTheLeastRoundTrip`.
