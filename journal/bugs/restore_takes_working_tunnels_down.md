# restore_takes_working_tunnels_down
Status: fixed
- **Found by:** a model, by reading.
- **Symptom:** `apply BACKUP` took tunnels down that were up and had been up in the backup: to swap them, to save a row that no longer fitted, or as the victims of a restored row.
- **Cause:** Every row was a write that may preempt and is saved without a path, and a swap needed no option.
- **Fix:** Such rows are first written with `restore.requires_free_path`, and a second time only if a model finds no working victim. Only `--return-to-paths` swaps working tunnels. See [restore-releases.md](../restore-releases.md#a-restore-that-does-no-harm).
- **Cost:** A row without a free path takes 2 s longer. The API has two more options of a restore. A router of 0.3.0 rejects the first write, so its rows get only the second.
- **Test:** `BackupRestores.WorkingTunnelWhoseRowNoLongerFitsIsKept`, `RowPreemptsANewTunnelButNoWorkingOne` and `RandomRestores` in tests/unit/cli/tunnel/restore_test.cc; `test_restore_swaps_working_tunnels_only_with_consent` in tests/lab/test_backups.py.
