# read_only_reports_lock_admin_out_of_records
Status: fixed
- **Found by:** a model that tested real processes.
- **Also covers:** `abandoned_record_queries_block_later_ones`.
- **Symptom:** An admin's query timed out behind those of 230 read-only clients, or behind 20 whose clients had left.
- **Cause:** All queries went to one unbounded queue, and always ran to their end.
- **Fix:** `RecordQueryQueue` runs one at a time, admins first. It refuses or cancels an abandoned one when another waits.
- **Test:** `RecordQueryQueue.AdminGoesFirstAndAbandonedQueriesGiveWay` in tests/unit/daemon/pomonad.
