# dashboard_list_freezes
Status: fixed
- **Found by:** a tester, a model, in a real browser.
- **Symptom:** `state:down` said "Nothing matches" beside "1 down", and kept repaired tunnels red.
- **Cause:** A search ran once and never turned gray. The same query again changed no URL, so it did nothing.
- **Fix:** A search is repeated and ages like any selection. One failing router no longer fails it, and is named. The cost: an open search reads its head-ends' lists in each interval.
- **Test:** `test_a_search_follows_the_tunnels` in `tests/lab/test_dashboard_faults.py`.
