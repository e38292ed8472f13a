# dashboard_search_denies_tunnel
Status: fixed
- **Found by:** a tester, a model, in a real browser.
- **Symptom:** A part of HEAD_END/NAME found nothing, a false name showed a real tunnel, an SRLG hid its namesake, and a search could load for good.
- **Cause:** The query was resolved without the tunnels' names, and split at every slash. A changed inventory dropped calls without a response.
- **Fix:** A reference that names no tunnel is searched for, and a bare name always is. A dropped call gets 502.
- **Test:** `test_a_search_neither_hides_nor_invents_a_tunnel` and `test_a_change_of_the_inventory_ends_a_pending_call` in `tests/lab/test_dashboard_faults.py`.
