# damaged_header_leaves_database_read_only
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** With one flipped bit in SQLite's write version, `pomonad` ran but never became ready.
- **Cause:** SQLite opens such a file read-only without an error.
- **Fix:** A writable file that SQLite treats as read-only is corrupt, so `pomonad` exits with the remedy. The error for a file that really
  is read-only names its remedy too.
- **Test:** `EveryDamagedHeaderBitIsRefusedOrHarmless` in tests/unit/daemon/storage/database_file_test.cc.
