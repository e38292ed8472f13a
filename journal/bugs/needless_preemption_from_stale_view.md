# needless_preemption_from_stale_view
Status: fixed
- **Found by:** a model, reading the journal.
- **Symptom:** A setup preempted, or a tunnel went down for lack of a path, although a path had room.
- **Cause:** The head-end used its database once ledger replies had been missing for 1 s, but a release can take 1.5 s to arrive there.
- **Fix:** The wait covers the network's round trip, so the reply of a distant owner counts. It also covers those 1.5 s, so the database then shows whatever was released before the first query.
  A preemption notice that predates a release was suspected too. By reading, it counts only if it arrived at most 100 ms before the first query, like a shared reply. No report can show a release that follows it.
- **Cost:** While an owner does not reply, a preemption waits 0.5 s longer. On saturated cores both the reply and the record can be [later still](overload_collapses_network.md).
- **Test:** `LostLedgerReplies.DelayAPreemptionUntilTheRecordsHaveArrived`.
