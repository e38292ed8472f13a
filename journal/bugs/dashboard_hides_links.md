# dashboard_hides_links
Status: fixed
- **Symptom:** A click on a down link selected its parallel twin, which read "up". The routers of a site covered a congested link between them.
- **Cause:** Every link was the straight line between its routers.
- **Fix:** Parallel links have their own lanes, which drawing and hit testing share, and a link's panel lists the others. A short link that needs attention has a ring, which can be selected.
- **Test:** `test_each_of_two_parallel_links_can_be_selected` and `test_a_congested_link_inside_a_site_is_marked_and_can_be_selected` in `tests/lab/test_dashboard_input.py`.
- **Cost:** A frame of `pomona-600` took 44, 50, 51 and 62 ms before, and 49, 65, 65 and 129 ms after. Chromium had no GPU and shared 4 cores with the 600 routers, so the runs are noisy.
