# lab_dates_faults_from_their_issue
Status: fixed
- **Found by:** a model, in a run of `pomona-600`.
- **Symptom:** `lab run` accused routers of missing deadlines after a fault that the lab had applied seconds late.
- **Cause:** Every deadline starts when the fault is issued.
- **Fix:** Around a late fault, a missed deadline of P4, and a broken path or a lost adjacency on a link of that fault, are reported with their messages as the testbed's, and the run as invalid. It still fails. Every other check keeps its verdict.
- **Test:** `LateFault.InvalidatesTheRunInsteadOfBlamingARouter` in tests/unit/verify/checks/late_actions_test.cc.
