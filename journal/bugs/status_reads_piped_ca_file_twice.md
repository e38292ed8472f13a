# status_reads_piped_ca_file_twice
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** With `--ca-file <(...)`, `status`, `events` and `tunnel list` exited with 2.
- **Cause:** The fix of status_and_tunnel_list_ignore_unlisted_router created a second client, which read the pipe again.
- **Fix:** The call uses the command's client, and only that request ignores `Retry-After`.
- **Test:** `test_status_reads_its_ca_file_once` in tests/lab/test_lab_hosts.py.
