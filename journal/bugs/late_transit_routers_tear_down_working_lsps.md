# late_transit_routers_tear_down_working_lsps
Status: fixed
- **Found by:** a reviewer, a model.
- **Symptom:** 49 transit routers ran for 30 ms in every 200 ms, and the head-end on time. No link failed, but the head-end released its working LSPs, and then tore down each restoration before its Resv could return.
- **Cause:** Five rules took lateness for a failure, and only the head-end's own lag suspended them. A failed replacement released the old LSP. A setup timed out after 6 s. A Resv with expired evidence counted as a lost LSP. A repair whose evidence was old timed out, although all its links were reserved. And any `unconfirmed` tunnel was replaced, usually over the same routers. Each age of an expired LSP also ran every task of the router.
- **Fix:** A replacement starts only once the evidence has not advanced for a hold time, and its failure keeps the LSP. A standby is released by the same rule. A setup without victims waits 60 s, since no message is lost while its adjacencies live. A Resv or a repair with expired evidence waits for newer evidence, for as long. Accepting such a Resv as `unconfirmed` would have let a move release a confirmed LSP.
- **Cost:** An age above 4,094 ms does not advance, so replacements are still signaled then, one at a time for each tunnel, and a standby is rebuilt.
- **Test:** `EvidenceTest.LateEvidenceThatAdvancesStartsNoReplacement`, `FailedReplacementKeepsTheLsp`, `ResvWithExpiredEvidenceWaitsForNewerEvidence` and `RepairWithExpiredEvidenceWaitsForNewerEvidence` in tests/scenarios/restoration/evidence_test.cc.
