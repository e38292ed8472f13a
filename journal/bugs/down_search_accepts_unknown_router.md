# down_search_accepts_unknown_router
Status: fixed
- **Found by:** a lead of a tester, a model.
- **Symptom:** `state:down` with a misspelled router said "Nothing matches" while tunnels were down.
- **Cause:** An unknown name selected no head-end.
- **Fix:** The search ignores the letter case, and says if there is no such router.
- **Test:** `test_a_search_for_down_tunnels_checks_its_router` in tests/lab/test_dashboard_faults.py.
