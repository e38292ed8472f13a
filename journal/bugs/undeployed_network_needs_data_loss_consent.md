# undeployed_network_needs_data_loss_consent
Status: open
- **Found by:** a developer, a model, with the script `copies_on_one_host`.
- **Symptom:** Before any deployment, removing a second host in a second run needs `--accept-data-loss`, and the copies then share hosts until a later run. Generating into a new directory avoids both.
- **Cause:** Since the fix of `two_offline_runs_abandon_copies_without_consent`, every earlier plan may be in force. No answer tells a stopped network from one that never ran.
- **Fix:** Taking files whose access times showed no read as never installed passed the script. It was undone, because it lost data: see `unread_files_hide_deployed_network`. A mark that the first gate sets has the same flaw, since a gate may run from a copy.
- **Test:** `tests/known_issues/scripts/undeployed_network_needs_data_loss_consent.py`, expected to fail.
