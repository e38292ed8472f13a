# rollback_after_one_write_counts_as_outage
Status: fixed
- **Found by:** a model that tested real processes.
- **Also covers:** `rolled_back_disk_counts_as_outage`.
- **Symptom:** The time that a rolled-back disk had lost counted as an outage, unless two writes or a restart fell into it.
- **Cause:** Only the replicas' commit index revealed a rollback.
- **Fix:** A change record, or a neighbor's loss of a link to this router, that is over 5.5 s later than the last heartbeat reveals it too. It stays hidden only if nothing was saved and every neighbor has lost that record.
- **Test:** `OutageStoreTest.ActivityLongAfterTheHeartbeatShowsARolledBackDisk` in tests/unit/daemon/outages/outage_store_test.cc. `OutageRecords.SessionKnowsWhenTheNeighborsLastHeardTheRouter` in tests/scenarios/restoration/outage_records_test.cc.
