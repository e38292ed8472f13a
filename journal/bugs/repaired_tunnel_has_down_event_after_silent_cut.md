# repaired_tunnel_has_down_event_after_silent_cut
Status: open; the manual describes the event
- **Found by:** a tester, a model.
- **Symptom:** After a silent cut of a path of 20 links, a repaired tunnel had a down event, which docs/api.md ruled out.
- **Cause:** The document was wrong. Evidence is up to 1.7 s old at the cut, and expires before the lease does. The link is dead by then, and a head-end that kept reporting the tunnel up on older evidence could miss the 2 s deadline.
- **Fix:** docs/api.md describes the event. The tester's script rejects it and still fails, so the test below replaces it: it allows that one event before the repair, and no other.
- **Tried:** Only younger evidence can prevent the event, since a head-end cannot tell a silent first link from a far one that failed 1.7 s ago. With `kTargetEvidenceAge` at 1 s instead of 1.7 s, a machine's loss in the simulator had no such event, against 1,289.
  But `pomona-600` then sent 60% more keepalives in 2.7 times as many passes of the liveness threads, and the longest path that routers accept fell from about 750 to 400 ms. So it was not adopted.
  The next step is a target for each LSP, which is 1 s only where its round trip allows that. The age limits on the wire now imply the one target.
- **Test:** `RepairEvidence.ExpiresOnlyBeforeTheRepairOfASilentCut` in `tests/scenarios/restoration/repair_evidence_test.cc`. It also passes without any change. `tests/known_issues/scripts/repaired_tunnel_has_down_event_after_silent_cut.py` shows the open bug.
