# dry_run_passes_pair_that_cannot_swap_sides
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** The dry run passed both rows of a saved pair, whose new paths are diverse only if the tunnels swap sides. The real run changed one and refused the other.
- **Cause:** A preview checks a path beside the partner's present one, and a final pair, but not that the two agree.
- **Fix:** The dry run searches, in either order, a final pair whose first path is diverse from the other's present path. Without one it refuses the row that names its partner; the real run may refuse the other row instead.
- **Test:** `test_a_dry_run_refuses_a_pair_that_must_swap_sides` in tests/lab/test_command_answers.py.
