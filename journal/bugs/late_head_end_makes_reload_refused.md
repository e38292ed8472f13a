# late_head_end_makes_reload_refused
Status: fixed. Under a heavier load it remained, as [move_timeout_counts_as_missing_path](move_timeout_counts_as_missing_path.md).
- **Found by:** a tester, a model.
- **Symptom:** A head-end with 4,000 tunnels whose wake-ups were up to 30 ms late made a reload that shrinks a link fail with 409.
- **Cause:** The fix of [overload_collapses_network](overload_collapses_network.md) paused all remaining work for up to 100 ms after each slice, so moves reached their timeout of 1.2 s.
- **Fix:** Only remaining records wait.
- **Test:** `OverloadTest.LateHeadEndGoesOnWithRemainingWork` in `tests/scenarios/overload/overload_test.cc`.
