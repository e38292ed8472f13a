# maintenance_check_fails_until_undrain
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** In the manual's maintenance procedure, `check --all-up` failed until the undrain that follows it.
- **Cause:** It reported every missing standby, although none may enter a drained element.
- **Fix:** It accepts a missing standby if the checker's own search finds a diverse pair with enough bandwidth, but none without a drained element.
- **Test:** `test_check_excuses_only_a_standby_that_a_drain_alone_blocks` in tests/lab/test_standby_tools.py.
