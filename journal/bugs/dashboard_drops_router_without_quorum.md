# dashboard_drops_router_without_quorum
Status: fixed
- **Found by:** a tester, a model, in a real browser.
- **Symptom:** Routers without a quorum lost their tunnels in the total, the search and their panel.
- **Cause:** The page took `ready`, which is about writes, for the condition of reads.
- **Fix:** Every answering router counts and is read. A refused read is shown.
- **Test:** `test_a_router_without_quorum_keeps_its_tunnels` in `tests/lab/test_dashboard_faults.py`.
