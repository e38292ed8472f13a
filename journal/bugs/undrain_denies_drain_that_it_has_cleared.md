# undrain_denies_drain_that_it_has_cleared
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** With a dead neighbor, `undrain` printed "Did not undrain" although it had cleared the drain. After a 503, `drain` printed "Did not drain", and the drain then took effect.
- **Cause:** The text knew only complete success and failure.
- **Fix:** It also has a partial and an unknown outcome, and the JSON of `undrain` has `cleared`.
- **Test:** `test_undrain_beside_a_dead_neighbor_says_that_it_has_cleared_the_drain` and `test_router_without_a_quorum_fails_its_status_and_leaves_a_drain_unknown` in tests/lab/test_command_reports.py.
- **Also covers:** `drain_denies_write_of_unknown_outcome`.
