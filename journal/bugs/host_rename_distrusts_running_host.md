# host_rename_distrusts_running_host
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** After a run that renamed a host, every command failed there with "certificate verify failed", for good if a router then refused its file.
- **Cause:** The old name's certificate left `trusted.pem` at once, and a refused file did not change the certificate.
- **Fix:** A renamed host keeps its certificate, and one stays trusted while a router may run at its address. A router also takes the certificate of a refused file.
- **Test:** `test_renamed_host_stays_trusted_before_the_rollout` in tests/lab/test_regeneration.py.
