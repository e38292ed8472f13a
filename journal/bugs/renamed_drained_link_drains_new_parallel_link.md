# renamed_drained_link_drains_new_parallel_link
Status: fixed
- **Found by:** a tester (a model), on real processes.
- **Symptom:** A link that was added beside a drained link was drained too, if that link had been renamed.
- **Cause:** Every link that the drain did not list as parallel counted as the new name.
- **Fix:** The drain saves the new name, with the prefix `=`, and keeps its list of parallel links current beside it. 0.3.0 reads that name as one more parallel link, which does not exist. `lab apply` makes a second rename in one reload too.
- **Test:** `test_link_that_is_added_beside_a_renamed_drained_link_stays_in_service` in tests/lab/test_drains.py.
