# outage_records_are_not_replicated
Status: fixed
- **Found by:** a model, by reading.
- **Symptom:** A head-end that lost its disk lost its outage records. Reports counted that time as unknown.
- **Cause:** Only the request log was replicated.
- **Fix:** Each replica keeps a copy of the outage file, and a head-end with a missing, corrupt or old file fetches the latest. See [outage-copies.md](../outage-copies.md).
- **Limits:** The copies follow in the background, so the last seconds before the loss are unknown. A replica of 0.3.0 keeps none.
- **Cost:** Up to `max_outage_bytes` of disk for each hosted owner, one more thread, and one transaction in 30 s at an idle router and at each of its replicas. Three small tables of `outages.db` get a primary key, and 0.3.0 still reads and writes them. The sessions get an added field, and no new version.
- **Test:** `OutageReplication.*` in tests/unit/daemon/outages, and `test_a_lost_disk_gets_its_records_back_and_only_its_last_time_is_unknown` and `test_a_deleted_outage_file_returns_from_the_replicas` in tests/lab/test_records.py.
