# refusal_hides_lost_victims
Status: fixed
- **Found by:** a model, with the script of [timed_out_request_leaves_side_effects](timed_out_request_leaves_side_effects.md) on real processes.
- **Symptom:** A request got 409 `unreachable`, which promises that nothing has changed, although it had taken a tunnel down.
- **Cause:** A request that has preempted gets 503, but the head-end knew of victims only from a Resv or a VictimList. A cut on their way lost both.
- **Fix:** A request gets 503 if one of its preempting attempts has ended without a Resv or a refusal. The head-end cannot tell a link that was already down from one that failed later, so both count.
- **Cost:** Such a request gets its 409 only when it is repeated.
- **Test:** `Preemption.RequestIsNotRefusedIfACutMayHideItsVictims`.
