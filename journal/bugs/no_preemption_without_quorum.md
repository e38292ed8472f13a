# no_preemption_without_quorum
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A head-end that restarted without its quorum left an acknowledged tunnel of priority 0 down behind one of priority 7.
- **Cause:** It could not tell committed entries from others, so none was allowed to preempt.
- **Fix:** The header has an optional commit index, and tunnels up to it preempt. The owner writes it after each commit, which is one more
  sync that the next write may wait for. Replicas learn the index with the next append.
- **Second fix:** A crash during that sync left the last batch unknown. The disk now records the rare opposite: that synced entries have waited over 1 s for their quorum. Without that mark they preempt.
  A marked entry commits only after a sync has removed the mark.
- **Rejected:** Acknowledging after the sync of the commit index, which would double the latency of every write.
- **Cost:** A write that is unanswered at the crash, and younger than that, may preempt before catch-up commits it. No disk can tell it from one that was just acknowledged. A write that waits longer takes two more syncs.
- **Test:** `AcknowledgedTunnelPreempts`, `TunnelPreemptsAlthoughTheCrashFollowsItsAcknowledgmentAtOnce` and `UncommittedTunnelPreemptsNothing` in tests/scenarios/faults/lost_quorum_test.cc.
