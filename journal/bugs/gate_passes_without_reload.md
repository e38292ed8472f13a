# gate_passes_without_reload
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** The gate passed although one host had missed a reload, and the next step of a key rotation took its links down.
- **Cause:** It noticed only a failed reload, and other replicas.
- **Fix:** It compares each router's links, and the new `secret_counts` of its status, with the generated files. So a link or a secret that is added only on the host fails the gate. A secret that is replaced in one step is not compared, because a fingerprint in the status would let a reader test guesses.
- **Test:** `test_gate_names_a_router_that_has_not_reloaded` in tests/lab/test_regeneration.py.
