# deleted_outage_file_loses_later_outages
Status: fixed
- **Found by:** a model that tested real processes.
- **Also covers:** `corrupt_outage_page_is_never_replaced`, `outage_file_loss_raises_no_alert`.
- **Symptom:** The router wrote to a deleted file, never replaced one with a corrupt old page, failed all queries on a full disk, and raised no alert for a file that it replaced at its start.
- **Cause:** Only the writer's own errors were handled, and the alert needed a sample from before the failure.
- **Fix:** Each batch compares the files' inodes. A query that meets corruption makes the writer check the file. After a failed write, queries read what the file has, with the rest unknown. The alert also fires for a failure within 15 min of a start.
- **Test:** `OutageStoreTest.DeletedFileIsReplaced`, `OutageStoreTest.CorruptPageThatAQueryMeetsReplacesTheFile`, `OutageStoreTest.QueryAfterAFailedWriteHasTheRecordsBeforeIt` in tests/unit/daemon/outages/outage_store_test.cc. tests/monitoring/alerts_test.yml.
- **Cost:** Four `stat` calls for each batch, on the writer's thread.
