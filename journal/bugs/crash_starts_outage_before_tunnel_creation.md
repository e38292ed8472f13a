# crash_starts_outage_before_tunnel_creation
Status: fixed
- **Found by:** a model that tested real processes.
- **Also covers:** `lost_disk_reports_tunnel_before_its_creation`, `deleted_tunnel_record_ends_at_heartbeat`.
- **Symptom:** After a crash, a tunnel's service began or ended at the last heartbeat. After the loss of a disk, it began in 1970.
- **Cause:** The store ignored the replicated change records.
- **Fix:** Each session replays the creations, deletions and changes of customer that the file lacks. The time between the heartbeat and such a change is unknown for that tunnel.
- **Test:** `OutageStoreTest.ChangeRecordsSupplyThePeriodsThatACrashHasLost`, `OutageStoreTest.ChangeRecordsDateTheTunnelsOfALostFile` in tests/unit/daemon/outages/outage_store_test.cc.
- **Cost:** One copy of the change records on the event loop at each start.
