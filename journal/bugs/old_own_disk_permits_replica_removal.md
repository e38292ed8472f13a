# old_own_disk_permits_replica_removal
Status: fixed
- **Found by:** seed 12,093 of the request log's exploration.
- **Symptom:** A router on an old disk, which had not caught up, accepted the removal of the replica with the last copy of a write.
- **Cause:** No replica had answered, so the old disk's replica set counted as the stored one, and the change as a return to it.
- **Fix:** Such a removal is refused until a replica has named its set, or all that stay have answered. A return to the set that
  they name stays allowed, since it is the remedy for an outdated file; the removed replica then counts as a lost disk.
- **Test:** `OldOwnDiskAlonePermitsNoRemoval` in tests/unit/core/request_log/replica_change_test.cc.
