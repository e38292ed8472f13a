# timed_out_request_leaves_side_effects
Status: open if a fault or a rival delays the request after it has preempted or moved a partner
- **Found by:** a model, reading the journal.
- **Symptom:** A request that gets 503 can leave its diverse partner moved and its victim down.
- **Cause:** A preemption or a partner's move cannot be undone, and the rest of the setup can outlast the timeout.
- **Fix:** A request starts no preemption if its path's round trip no longer fits in its timeout, and a protected one takes its victims down only once both paths are admitted.
- **Test:** None of its own.
