# repaired_tunnel_has_down_event_after_silent_cut
Status: open where the liveness threads do not relay the path, and on saturated machines. Fixed otherwise
- **Found by:** a tester, a model.
- **Symptom:** After a silent cut of a path of 20 links, a repaired tunnel had a down event, which docs/api.md rules out.
- **Cause:** Evidence was up to 1.7 s old at the cut, and expired before the lease did. The link is dead by then, and a head-end that kept reporting the tunnel up on older evidence could miss the 2 s deadline.
- **Fix:** Only younger evidence can prevent the event, since a head-end cannot tell a silent first link from a far one that failed 1.7 s ago. The liveness thread scales each age limit from the range of 0.2 to 1.64 s to that of 0.2 to 1 s, and sends its early keepalives by that.
  The limits on the wire, the requests for late ages and the longest path are unchanged. A path that cannot meet the scaled limits passes each newer age on at once.
- **Rejected:** `kTargetEvidenceAge` at 1 s shortened the longest path that routers accept from about 750 to 400 ms. A target for each LSP needs a new field, since repairs derive round trips from the one target.
- **Cost:** More keepalives on paths of over about six links. At `-O1` beside other work, an idle `pomona-600` took 1.65 instead of 1.43 cores on 8 cores, and 1.69 instead of 1.20 on 16, in one run each. Two conduit cuts on 16 had a p99 of 66 and 64 ms, against 59 and 107.
- **What remains:** The event loops keep the old limits, so links without UDP, slow links and routers of 0.3.0 have the event. So does a saturated machine, where [more keepalives prolong the overload](../liveness-thread.md).
  No fix is possible once the path's round trip, the hold time and the repair add up to 1.9 s.
- **Test:** `RepairEvidence.OutlastsTheRepairOfASilentCut` replaces a test that allowed the event. `tests/known_issues/scripts/repaired_tunnel_has_down_event_after_silent_cut.py` shows the open case.
