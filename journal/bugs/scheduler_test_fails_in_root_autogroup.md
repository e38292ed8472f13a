# scheduler_test_fails_in_root_autogroup
Status: fixed
- **Found by:** CI, on a machine other than the developers'.
- **Symptom:** `test_router_that_starts_again_gets_its_share_of_the_cores` raised `ValueError`.
- **Cause:** The test parsed its own `/proc/self/autogroup`, which is empty for a process in the root group.
- **Fix:** The test looks for the router's group in that file without parsing it. It asserts the same.
- **Test:** That test.
