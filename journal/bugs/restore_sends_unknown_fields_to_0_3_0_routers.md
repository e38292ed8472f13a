# restore_sends_unknown_fields_to_0_3_0_routers
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** During an upgrade, `apply BACKUP` restored no tunnel of a head-end that still ran 0.3.0: `unknown field "requires_free_path"`.
- **Cause:** The restore sent its two new options to every router.
- **Fix:** After that refusal, the command asks the dry run's model whether the writes have free paths, and repeats those that have, with the model's paths and without the options. Merely dropping `requires_free_path` would let such a write preempt a working tunnel, or take one down.
- **Limit:** A head-end of 0.3.0 cannot hold down a standby path, and a client that writes between the read and the write can still make the restore preempt, as in 0.3.0.
- **Cost:** One more round trip and one read of the network for each wave, only with such head-ends.
- **Test:** `test_restore_works_with_head_ends_of_release_0_3_0` in tests/lab/test_backups.py.
