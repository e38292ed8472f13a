# dashboard_dates_old_data_as_new
Status: fixed
- **Symptom:** Without its server, the page showed a new search in color for 3 s, with the present time. "Nothing matches" led a result that lacked some routers.
- **Cause:** A panel had the time of its request, although it also shows the last snapshot of the network.
- **Fix:** A panel has the time of that snapshot, and is gray whenever the page is. A search, a router and a link begin with what they could not read.
- **Test:** `test_a_search_without_the_server_is_gray_at_once_and_has_the_old_time` and `test_an_incomplete_result_says_so_first` in `tests/lab/test_dashboard_input.py`.
