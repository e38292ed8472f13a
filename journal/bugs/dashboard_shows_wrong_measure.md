# dashboard_shows_wrong_measure
Status: fixed
- **Found by:** a tester, a model, in a real browser.
- **Symptom:** After Back, reservations had the legend "Load". A tunnel showed the opposite direction's share.
- **Cause:** The browser restored the form without an event. A path showed the fuller direction of each link.
- **Fix:** The form is not restored. A path is followed from its head-end, and a router shows its outgoing directions.
- **Test:** `test_the_legend_matches_the_figures_after_back` and `test_a_tunnel_shows_its_own_direction` in `tests/lab/test_dashboard_faults.py`.
