# no_preemption_without_quorum
Status: open for the last batch, after a crash during the sync of the commit index. Fixed otherwise
- **Found by:** a tester, a model.
- **Symptom:** A head-end that restarted without its quorum left an acknowledged tunnel of priority 0 down behind one of priority 7.
- **Cause:** It could not tell committed entries from others, so none was allowed to preempt.
- **Fix:** The header has an optional commit index, and tunnels up to it preempt. The owner writes it after each commit, which is one more
  sync that the next write may wait for. A crash during that sync leaves the last batch unknown. Replicas learn the index with the next append.
- **Test:** `AcknowledgedTunnelPreempts` and `UncommittedTunnelPreemptsNothing` in tests/scenarios/faults/lost_quorum_test.cc.
