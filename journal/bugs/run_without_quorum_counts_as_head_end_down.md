# run_without_quorum_counts_as_head_end_down
Status: fixed
- **Found by:** a model that tested real processes.
- **Also covers:** `uptime_without_quorum_is_recorded_as_outage`.
- **Symptom:** A run in which the head-end signaled its tunnels but never became ready counted as `head_end_down`.
- **Cause:** Only a ready router wrote heartbeats.
- **Fix:** An unready one stores every 4.3 s that it runs, and the next start takes the time up to then for unknown.
- **Test:** `OutageStoreTest.RunWithoutABatchIsUnknown` in tests/unit/daemon/outages/outage_store_test.cc.
- **Cost:** The outage before that run is unknown too.
