# three_old_disks_erase_rebuilt_log
Status: fixed
- **Found by:** a tester, a model, with the programs of several releases under faketime.
- **Symptom:** A network is rebuilt while its clock is behind that of the first log. The owner and two replicas then return on disks from before the rebuild. The fourth disk has the only copy of the rebuilt log,
  and was overwritten without a backup or an alarm. Three old disks exceed P2, but the same input got a backup if the logs had no origin.
- **Cause:** `save_overwritten_entries` skipped every copy that had an origin, even a different one.
- **Fix:** It skips only a copy whose origin equals that of the new state. So an old disk that the rebuilt log refills gets a backup too: its holder cannot tell the two cases apart.
- **Test:** `RebuildTest.LastCopyOfARebuiltLogIsSavedBeforeThreeOldDisksOverwriteIt` in tests/unit/core/request_log/copy_identity_test.cc.
