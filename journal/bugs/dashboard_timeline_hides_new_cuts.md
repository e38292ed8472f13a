# dashboard_timeline_hides_new_cuts
Status: fixed
- **Found by:** a model that used the dashboard.
- **Symptom:** After a router had hung, the timeline lacked new cuts for 90 s under a current time. A deleted tunnel's panel showed another tunnel, and a reused name the earlier customer's outages, unmarked. Values wrapped or were rounded, a list of 100 changes had no notice, a path hid congestion, and a phone opened the panel out of view.
- **Cause:** The cache lasted nine times the last round, including its timeouts, and the footer had the network's time. The others were omissions of the page.
- **Fix:** The cache's age follows from the numbers of routers and outages, and the footer has the data's own time. The page marks each of the other cases.
- **Test:** The last three tests of tests/lab/test_dashboard_records.py. The wrapping, the notice, the congestion mark, the drain, a dead router's links and the banner have no test.
