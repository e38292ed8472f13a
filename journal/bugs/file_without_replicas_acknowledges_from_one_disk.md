# file_without_replicas_acknowledges_from_one_disk
Status: fixed
- **Found by:** a reviewer, a model.
- **Symptom:** A hand-written file without `[[replicas]]` acknowledged writes that one lost disk would lose, and nothing said so.
- **Cause:** The reader took an absent key for an empty list.
- **Fix:** With the key absent, the router starts and restores its tunnels, but is not ready for writes. Refusing the file was rejected, since an upgrade would then take those tunnels down.
  Path hints are still written. A reload that drops the key of a router with replicas is refused, because the replica would erase its copy.
  Every release has written `replicas = []` into generated files, and also into its record of a refused reload. That record therefore still matches a file without the key.
- **Test:** `test_a_file_without_replicas_restores_tunnels_but_refuses_writes` in tests/lab/test_daemon.py.
