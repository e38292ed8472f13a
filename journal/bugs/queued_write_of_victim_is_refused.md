# queued_write_of_victim_is_refused
Status: open
- **Found by:** fault exploration.
- **Symptom:** A write that had waited behind another one got 409 "has refused the reservation, although the database shows room there", and would have fitted 5 ms later.
- **Cause:** By reading the trace: a restoration had claimed the tunnel's present LSP as its victim, and a ledger admits no further LSP of a victim. The write had spent its waits in the queue, and the head-end's own link confirmed the refusal three times within 1 ms.
- **Fix:** None. The confirmations should wait for the end of the claim.
- **Test:** `tests/known_issues/scripts/queued_write_of_victim_is_refused.py`. It is one of the 20,000 seeds from 41000000 at `63863e9b`: 41019279. The two others that failed there look like `start_on_saturated_core_is_late` (41010164) and `chain_of_moves_outlasts_convergence` (41015133).
