# late_router_postpones_last_record
Status: fixed
- **Found by:** a developer, a model, in runs that missed P4's deadline with hundreds of routers that had unadvertised changes.
- **Symptom:** On a saturated machine, the databases agreed up to 5 s after the last change of a reservation, which is half of P4's 10 s.
- **Cause:** A router that batches postponed its bandwidth record for 5 s, although no further change came that could have shared the record.
- **Fix:** It postpones the record only if its links have changed since the previous tick. So the last record leaves within 2 s.
- **Cost:** By calculation, a late router with one change in 5 s originates 0.15 records a second instead of 0.10. Busy routers still originate one in 5 s.
- **Test:** `OverloadTest.LateRouterAdvertisesWithinTwoTicksAfterItsLastChange`.
