# outage_records_are_not_replicated
Status: open
- **Found by:** a model, by reading.
- **Symptom:** A head-end that loses its disk loses its outage records. Reports count that time as unknown.
- **Cause:** Only the request log is replicated. See [outage-records.md](../outage-records.md).
- **Tried:** Nothing yet.
- **Test:** `tests/known_issues/scripts/outage_records_are_not_replicated.py`.
