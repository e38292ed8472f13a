# completed_replica_replacement_needs_consent
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** After two completed runs of `replace-replica`, replacing the owner's dead machine needed consent. The fix of `two_offline_runs_abandon_copies_without_consent` had caused this.
- **Cause:** Only a gate that passed confirmed a change, and it cannot pass with a dead router.
- **Fix:** `replace-replica` and every `check --redundant` confirm each router whose copies are all current.
- **Test:** `test_completed_replacements_of_replicas_need_no_later_consent` in tests/lab/test_regeneration.py.
