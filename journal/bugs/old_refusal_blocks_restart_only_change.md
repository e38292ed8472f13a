# old_refusal_blocks_restart_only_change
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** After a refusal, a new `listen` was applied by neither a reload nor a restart.
- **Cause:** A regression of `restart_applies_refused_file_after_second_failure`: the kept configuration had the old address, so no reload reached a verdict.
- **Fix:** A start takes the listen addresses from a valid file.
- **Test:** `test_a_refusal_does_not_block_a_new_listen_address` in `tests/lab/test_daemon.py`.
