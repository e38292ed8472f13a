# move_timeout_counts_as_missing_path
Status: open
- **Found by:** the tester `saturation`, a model.
- **Symptom:** After an SRLG change, a head-end that runs for 1 ms in every 91 ms takes about 2,700 of 4,000 tunnels down beside an empty detour. Beside busy loops, a congested link also stayed congested, and a reload was refused. `85f90f3` does the same there.
- **Cause:** `kMoveTimeout` is fixed, and `MoveScheduler::handle_move_failed` treats its expiry like a missing path.
- **Fix:** None was tried yet.
- **Test:** `tests/known_issues/scripts/move_timeout_counts_as_missing_path.py`, expected to fail.
