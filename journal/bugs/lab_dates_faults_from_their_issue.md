# lab_dates_faults_from_their_issue
Status: fixed
- **Found by:** a model, in a run of `pomona-600`.
- **Symptom:** `lab run` accused routers of missing deadlines after a fault that the lab had applied seconds late.
- **Cause:** Every deadline starts when the fault is issued.
- **Fix:** A check of P3, P4 or liveness that fails around a late fault is reported as the testbed's, and the run as invalid. It still fails. Checks of P2 keep their verdict, since they include lost writes.
- **Test:** `LateFault.InvalidatesTheRunInsteadOfBlamingARouter` in tests/unit/verify/checks/late_actions_test.cc.
