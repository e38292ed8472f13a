# repaired_tunnel_reads_unconfirmed_after_long_bypass
Status: open (1 of 6 simulated cut times still shows it: the RepairResv's own evidence expires before newer evidence follows)
- **Found by:** the tester `tunnels`, a model.
- **Symptom:** A tunnel repaired over a bypass of 190 ms read `unconfirmed` for up to 100 ms.
- **Cause:** The hops after the merge point kept their old age limits for 200 ms, and a new limit did not advance their next keepalive.
- **Fix:** A merge point whose limit falls by over 50 ms sends a LimitUpdate at once, and a new limit reschedules the keepalive.
- **Test:** none yet.
- **Also tried:** Holding a repair until its evidence survives the bypass. The script then passed, but 11 of 18 real repairs failed and needed a new setup, against 2 of 7 on `85f90f3`, so it was not kept.
