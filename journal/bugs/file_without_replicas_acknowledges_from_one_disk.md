# file_without_replicas_acknowledges_from_one_disk
Status: fixed
- **Found by:** a reviewer, a model.
- **Symptom:** A hand-written file without `[[replicas]]` acknowledged writes that one lost disk would lose, and nothing said so.
- **Cause:** The reader took an absent key for an empty list.
- **Fix:** With the key absent, the router starts and restores its tunnels, but is not ready for writes. Refusing the file was rejected, since an upgrade would then take those tunnels down.
  Path hints are still written. A reload that drops the key of a router with replicas is refused, because the replica would erase its copy.
  Every release has written `replicas = []` into generated files, and also into its record of a refused reload. That record therefore still matches a file without the key.
  At first `export` refused such a router, because `GET /v1/drains` required readiness for writes. It now answers if the missing list is the only reason.
  It still refuses without a quorum, where the list would omit a drain whose change is not committed.
- **Test:** `test_a_file_without_replicas_restores_tunnels_but_refuses_writes` and `test_export_includes_a_router_whose_file_has_no_replicas` in tests/lab/test_daemon.py.
