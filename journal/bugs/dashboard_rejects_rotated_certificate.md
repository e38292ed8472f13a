# dashboard_rejects_rotated_certificate
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** After a certificate rotation, a running dashboard showed healthy routers as silent.
- **Cause:** It compared the name of the inventory's CA file, not its content.
- **Fix:** It creates a new client when the content changes.
- **Test:** `test_a_running_dashboard_trusts_a_rotated_certificate` in `tests/lab/test_certificates.py`.
