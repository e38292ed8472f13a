# tail_end_change_transits_drained_router
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A tunnel that ended at a drained router was extended through it.
- **Cause:** Its reservation on the link into that router exempted it from the drain.
- **Fix:** The last link of an LSP gives no exemption from the drain of the router that it enters.
- **Test:** `DrainedTailEnd.NewTailEndAddsNoTransitToADrainedRouter` in `tests/scenarios/steering/drain_admission_test.cc`.
