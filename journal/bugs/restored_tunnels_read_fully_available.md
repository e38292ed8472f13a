# restored_tunnels_read_fully_available
Status: fixed
- **Found by:** a tester (a model), on real processes.
- **Symptom:** A rebuilt network read 100% available if the outage files had survived the saved requests, or if it was restored from `BACKUP/tunnels.csv`.
- **Cause:** A tunnel that vanished without a change record counted as deleted. The rows of a table were new tunnels.
- **Fix:** The outage file marks such a tunnel in the added table `lost_tunnels`, and its next creation makes the time between unknown.
  `apply` sends the header `Pomona-From-Backup` for a table that still has its backup's checksum. It is a header since 0.3.0 refuses unknown fields of a body.
- **Limits:** The rows of an edited or copied table are new tunnels, since a row that was added has no past. A lost tunnel that never returns counts as deleted.
- **Test:** `OutageStoreTest.TunnelThatVanishedWithoutADeletionIsUnknownUntilItReturns`, and `test_rebuilt_network_has_an_unknown_past` and `test_tunnels_of_an_edited_table_of_a_backup_are_new` in tests/lab/test_records.py.
