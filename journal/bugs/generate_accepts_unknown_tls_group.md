# generate_accepts_unknown_tls_group
Status: fixed
- **Found by:** a developer, a model, from a lead of a tester.
- **Symptom:** `config generate --set tls_group=P256` wrote files with which no router starts.
- **Cause:** Only the daemon asked OpenSSL for the group.
- **Fix:** `--set` makes the same call.
- **Test:** `test_refused_regeneration_changes_no_file` in tests/lab/test_deployment.py.
