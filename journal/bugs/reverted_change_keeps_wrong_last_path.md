# reverted_change_keeps_wrong_last_path
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** After a restart, a tunnel took the path of a change that had been reverted, and displaced another tunnel.
- **Cause:** The revert saved the old request without the old path.
- **Fix:** A write that keeps the active LSP saves its path.
- **Test:** `Outages.RevertedChangeRevertsTheSavedPath` in `tests/scenarios/restoration/outage_test.cc`.
