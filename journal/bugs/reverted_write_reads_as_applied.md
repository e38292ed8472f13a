# reverted_write_reads_as_applied
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A conditional write got 503 and was reverted. Its repeat got 412, which says that it had taken effect.
- **Cause:** The entry that restored the old request gave the tunnel a new revision.
- **Fix:** That entry has the field `kept_revision`, so the revision stays, also after a restart. Format: one optional field.
- **Test:** `Requests.RevertedWriteKeepsTheRevision`.
