# repaired_tunnel_has_down_event_after_silent_cut
Status: open; the manual describes the event
- **Found by:** a tester, a model.
- **Symptom:** After a silent cut of a path of 20 links, a repaired tunnel had a down event, which docs/api.md ruled out.
- **Cause:** The document was wrong. Evidence is up to 1.7 s old at the cut, and expires before the lease does. The link is dead by then, and a head-end that kept reporting the tunnel up on older evidence could miss the 2 s deadline.
- **Fix:** docs/api.md describes the event. The tester's script rejects it and still fails, so the test below replaces it: it allows that one event before the repair, and no other.
- **Test:** `RepairEvidence.ExpiresOnlyBeforeTheRepairOfASilentCut` in `tests/scenarios/restoration/repair_evidence_test.cc`. It also passes without any change. `tests/known_issues/scripts/repaired_tunnel_has_down_event_after_silent_cut.py` shows the open bug.
