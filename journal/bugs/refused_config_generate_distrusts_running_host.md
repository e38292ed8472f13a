# refused_config_generate_distrusts_running_host
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A refused run removed running hosts from `trusted.pem`.
- **Cause:** To ask a returning router, the certificates were updated before the consent check.
- **Fix:** The routers are asked with a bundle in memory. Nothing is written until every check has passed.
- **Test:** `test_refused_run_with_a_returning_router_changes_no_file` in tests/lab/test_regeneration.py.
