# gate_passes_without_reload
Status: open; no fix was tried yet
- **Found by:** the tester `operator` (a model), on `85f90f3`.
- **Trigger:** step 1 of a key rotation is installed on all hosts, but one host's reload is missed, as in an interrupted rollout. The gate is run, then step 3.
- **Symptom:** `check --wait --all-up --redundant` exits with 0, and step 3 takes both links of a down. Seen once by hand with a topology change too: a's installed file has 10G for a link, the gate passes, and a admits 50G on it.
- **Cause:** src/cli/network/deployment_audit.cc knows only a FAILED reload (configuration_error) and the replica names. The status has no digest of the loaded file and secrets to compare with the installed or generated ones.
- **Test:** `tests/known_issues/scripts/gate_passes_without_reload.py`, expected to fail.
