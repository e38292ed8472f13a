# idle_disk_error_never_clears
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** After a passing disk error on an idle router, writes got 503 until a restart, with advice to discard an intact copy.
- **Cause:** The storage thread reported a failed idle check but no later success, and took every error of `stat` as a deletion.
- **Fix:** It repeats a failed check every second, and reports the recovery with the last synced sequence. Only `ENOENT` is a deletion.
- **Test:** `IdleDiskReportsItsRecovery` in tests/unit/daemon/storage/storage_thread_test.cc.
