# tunnel_stays_up_on_forbidden_path
Status: open, and shortened
- **Found by:** a model, by reading.
- **Symptom:** After a reconfiguration, a tunnel reads up on a path that breaks its exclusion or diversity: for up to 5 s while its partner is busy, and until its turn at an overloaded head-end.
- **Cause:** The tunnel moves make-before-break, and that move waits. Its partner's write may be the only way to a diverse pair.
- **Fix:** If that write has an attempt on its way that breaks the diversity too, the head-end repeats it at once, and no longer after its Resv. On real processes with paths of 600 ms, the pair is diverse after 1.2 s instead of 2.4 s. If the partner must preempt, it takes 3.9 s instead of 4.8 s.
- **Tried:** Ending the wait after 2 s, like P3's deadline. The tunnel then goes down although the partner is about to leave its way, which is [wait_for_partner_ends_before_its_preemption](wait_for_partner_ends_before_its_preemption.md) again, and fails that bug's test. A lost path is worse than a shared SRLG for the same seconds, so this was undone.
- **Next step:** A state like `unconfirmed`, in which the tunnel reads down but keeps its LSP and its traffic. Reads would then be right at no cost in packets. It needs rules for outage records, forwarding and the checkers. No move can meet the constraint sooner than one round trip after the record.
- **Test:** `LongLinks.DiversityReturnsWithinOneRoundTripAlthoughThePartnerIsBeingResized`. `tests/known_issues/scripts/tunnel_stays_up_on_forbidden_path.py` shows the open case.
