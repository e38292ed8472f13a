# failed_vacuum_fills_disk
Status: fixed
- **Found by:** a tester (a model), by reading; then reproduced on real processes.
- **Symptom:** On a nearly full disk, the first start on a sparse database of an earlier release left no free byte.
- **Cause:** The failed VACUUM left its pages in the write-ahead log, which kept its size.
- **Fix:** A failed VACUUM truncates the write-ahead log.
- **Test:** `RewriteThatLacksSpaceLosesNothing` in tests/unit/daemon/storage/database_file_test.cc.
