# rebuilt_network_reads_fully_available
Status: open
- **Found by:** a model that tested real processes.
- **Symptom:** After a network is rebuilt from a backup, `availability` covers only the time since the restore, and can read 100%. Only a line on standard error, and `incomplete_head_ends`, say that the records start later than the report.
- **Cause:** A backup has no records, and a restored tunnel cannot be told from a new one.
- **Not tried:** A restore could send the backup's time with each tunnel, which would then be in service, and unknown, from that time on.
- **Test:** `tests/known_issues/scripts/rebuilt_network_reads_fully_available.py`.
