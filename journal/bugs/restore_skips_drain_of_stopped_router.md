# restore_skips_drain_of_stopped_router
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A restore counted the drain of a stopped router as saved, but no router had it.
- **Cause:** Only that router was asked, and the total counted the planned changes.
- **Fix:** Its neighbors save the drain, and the totals count acknowledged changes.
- **Test:** `test_restore_saves_the_drain_of_a_stopped_router_at_its_neighbors` in `tests/lab/test_backups.py`.
