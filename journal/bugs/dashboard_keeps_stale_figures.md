# dashboard_keeps_stale_figures
Status: fixed
- **Found by:** a tester, a model, in a real browser.
- **Symptom:** A tooltip kept its figures, a total omitted a dead router's tunnels, and a head-end's "N down" listed the whole network's.
- **Cause:** The tooltip changed only with the pointer, an unknown count was 0, and the link had no head-end.
- **Fix:** The tooltip follows each poll, and the link names its head-end. No router can report the tunnels of one that was dead from the start, so that total reads "at least".
- **Test:** `test_a_tooltip_follows_a_cut`, `test_a_total_without_a_dead_router_is_a_lower_bound` and `test_a_search_follows_the_tunnels` in `tests/lab/test_dashboard_faults.py`.
