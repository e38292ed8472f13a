# timed_out_request_leaves_side_effects
Status: open for the outage of a victim. Fixed for partners
- **Found by:** a model, reading the journal.
- **Symptom:** A request that got 503 could leave its diverse partner moved and its victim down.
- **Cause:** A partner stayed out of the way for the request's repeat, and nothing returned it if none came. A victim leaves before its bandwidth changes hands, and a fault or a rival can delay the rest of the setup beyond the timeout.
- **Fix:** A partner returns 5.5 s after the timeout, unless a write of the tunnel is running then. A request starts no preemption if its path's round trip no longer fits in its timeout, and a protected one takes its victims down only once both paths are admitted. The timeout tears the request's LSP down, so a victim gets its bandwidth back, unless another tunnel takes it first.
- **Why the outage remains:** The victim must be down before the request is up, and the request must be up before it is saved. A fault between those steps leaves an outage without a gain. Saving first would make every refusal a write and an undo, and a cut after the victim's teardown would still have that effect.
- **Test:** `PreemptionWithPartnerMove.ReturnsThePartnerOfARequestThatTimedOutAndIsNotRepeated`. `tests/known_issues/scripts/timed_out_request_leaves_side_effects.py` shows the outage.
