# rebuilt_network_reads_fully_available
Status: fixed
- **Found by:** a model that tested real processes.
- **Symptom:** After a network is rebuilt from a backup, `availability` covers only the time since the restore, and can read 100%. Only a line on standard error, and `incomplete_head_ends`, say that the records start later than the report.
- **Cause:** A backup has no records, and a restored tunnel cannot be told from a new one.
- **Fix:** A restore that creates a tunnel says so, also in its change record. If the outage file has no row of that name, the tunnel is in service, and unknown, from the start of time until the restore, like one that is loaded without a file. The backup's time would have left out the time before it, and would have made two equal exports differ.
- **Cost:** A report for a month before the tunnel's real creation lists it as unknown.
- **Test:** `Availability.PastOfATunnelFromTheBackupOfAnotherNetworkIsUnknown`, `OutageStoreTest.RestoredTunnelHasAnUnknownPastUnlessTheFileHasIt`, and `test_rebuilt_network_has_an_unknown_past` in tests/lab/test_records.py.
