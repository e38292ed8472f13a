# repaired_tunnel_reads_unconfirmed_after_long_bypass
Status: fixed
- **Found by:** the tester `tunnels`, a model.
- **Symptom:** A tunnel repaired over a bypass of 190 ms read `unconfirmed` for up to 100 ms, or lost its repaired path.
- **Cause:** The hops after the merge point kept their old age limits for 200 ms. And the RepairResv's own evidence, which met the old limits, expired at the head-end just before or after its arrival.
- **Fix:** A merge point whose limit falls sends a LimitUpdate at once. The head-end keeps a repair with such old evidence, and reports it when newer evidence follows; until then the old route's evidence counts. Of 100 simulated cuts with a bypass of 250 ms, 21 flapped and 49 needed a new setup before, and 0 and 5 after. Holding the repair at the merge point instead made it time out.
- **Test:** `RepairEvidence.StaysFreshAfterALongBypass` in tests/scenarios/repair_evidence_test.cc.
