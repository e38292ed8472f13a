# queued_write_of_victim_is_refused
Status: fixed
- **Found by:** fault exploration.
- **Symptom:** A write that had waited behind another one got 409 "has refused the reservation, although the database shows room there", and would have fitted 5 ms later.
- **Cause:** By reading the trace: a restoration had claimed the tunnel's present LSP as its victim, and a ledger admits no further LSP of a victim. The write had spent its waits in the queue, and the head-end's own link confirmed the refusal three times within 1 ms.
- **Fix:** After such a refusal on a link of the tunnel's own path, the write retries for 2 s from its own start, but only for three quarters of the request's timeout.
- **Test:** `VictimWrite.ThatHasWaitedInTheQueueIsNotRefusedForTheClaim`, two of whose delays fail without the fix. The bug was found as seed 41019279, one of 20,000 at `63863e9b`.
