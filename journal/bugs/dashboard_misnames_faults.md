# dashboard_misnames_faults
Status: fixed
- **Found by:** a tester, a model, in a real browser.
- **Symptom:** A cut conduit was not named, an error response read "no answer", a dead router's drain vanished, and a removed link came back.
- **Cause:** An unknown link counted as intact, every failed call as silence, a silent router as one without drains, and the topology file as current.
- **Fix:** Unknown links do not hide a cut, and are counted apart. Error responses have their own list, and an overloaded router keeps its status. Last known drains stay, marked. The file supplies only links whose routers never answered.
- **Test:** `test_dead_routers_hide_no_cut_and_no_drain`, `test_a_removed_link_does_not_return` and `test_an_error_response_is_not_called_silence` in `tests/lab/test_dashboard_faults.py`.
