# dry_run_refuses_pair_that_swaps_by_third_path
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** The dry run refused a pair that the real run swaps by first moving one tunnel to a third path.
- **Cause:** The fix of dry_run_passes_pair_that_cannot_swap_sides did not model that move.
- **Fix:** The pair also passes if one saved tunnel has a path that is diverse from the present and the new path of the other. Only one final pair is tried for that.
- **Test:** `test_a_dry_run_passes_a_pair_that_swaps_over_a_third_link` in tests/lab/test_command_answers.py.
