# database_keeps_peak_size
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** state.db kept 47 MB after all its tunnels were deleted.
- **Cause:** Nothing returned SQLite's free pages.
- **Fix:** New databases have `auto_vacuum = FULL`, and a checkpoint truncates a file that is half unused. An older database is converted by
  one `VACUUM` at that point, whose failure is tolerated. Writes wait during it.
- **Test:** `DeletionShrinksTheOpenDatabase`, `FirstWriteShrinksTheDatabaseOfAnEarlierRelease` and `RewriteThatLacksSpaceLosesNothing` in
  tests/unit/daemon/storage/database_file_test.cc.
