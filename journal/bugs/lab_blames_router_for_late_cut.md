# lab_blames_router_for_late_cut
Status: fixed
- **Found by:** a model, in runs of `pomona-600` on 4 cores.
- **Symptom:** `lab run` reported a violation of P3 after a silent cut that the routers had applied 100 to 500 ms late. After a later one, it reported a real violation as its own.
- **Cause:** The deadline ran from the issue of the cut, and evidence leaves only 100 ms of slack. The fix of lab_dates_faults_from_their_issue only relabeled the violations after a delay of over 500 ms.
- **Fix:** A router says in a response header when it set a link's state, and the 2 s run from the first end's time. A fault without that report has two bounds, its issue and its confirmation. A reaction that is late for both is the router's violation; one between them has no verdict, and fails the run. Restoration times in the report still run from the issue.
- **Test:** `LateCutTest` in tests/unit/verify/checks/history_checker_test.cc.
