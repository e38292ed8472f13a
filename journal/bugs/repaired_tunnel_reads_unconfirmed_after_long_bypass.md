# repaired_tunnel_reads_unconfirmed_after_long_bypass
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A tunnel repaired over a bypass of 190 ms read `unconfirmed` for up to 100 ms, or lost its repaired path.
- **Cause:** The hops after the merge point kept their old age limits for 200 ms. And the RepairResv's own evidence, which met the old limits, expired at the head-end just before or after its arrival.
- **Fix:** A merge point whose limit falls sends a LimitUpdate at once. The head-end keeps a repair with such old evidence, and reports it when newer evidence follows; until then the old route's evidence counts. Of 100 simulated cuts with a bypass of 190 ms, 9 read `unconfirmed` before, and none after. With 250 ms, 21 read it after the repair and 49 needed a new setup; now 17 read it before the repair, as the old route's evidence expires, and 8 need a new setup. Holding the repair at the merge point instead made it time out.
- **Test:** `RepairEvidence.StaysFreshAfterALongBypass` in tests/scenarios/restoration/repair_evidence_test.cc.
