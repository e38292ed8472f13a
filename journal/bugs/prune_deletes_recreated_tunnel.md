# prune_deletes_recreated_tunnel
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** `--prune` deleted a tunnel that was created under a pruned name during its prompt.
- **Cause:** Deletions carried no revision.
- **Fix:** They carry the revision that was read.
- **Test:** `test_prune_keeps_a_tunnel_that_was_replaced_meanwhile` in `tests/lab/test_preconditions.py`.
