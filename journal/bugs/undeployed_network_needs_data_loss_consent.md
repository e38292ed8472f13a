# undeployed_network_needs_data_loss_consent
Status: fixed
- **Found by:** a developer, a model, with the script `copies_on_one_host`.
- **Symptom:** Before any deployment, removing a second host in a second run needed `--accept-data-loss`, and the copies then shared hosts.
- **Cause:** Since the fix of `two_offline_runs_abandon_copies_without_consent`, every earlier plan may be in force. No answer tells a stopped network from one that never ran, and an operator may have skipped the gate.
- **Fix:** The first run resets the access times of the hosts' files and directories. While none has been read, earlier runs do not count. Any read ends that for good, and so do a refused run and a file system without access times. Only an installation from a snapshot or a read-only mount, without any gate, goes unnoticed.
- **Test:** `test_runs_count_together_only_once_a_file_may_be_installed` in tests/lab/test_regeneration.py.
