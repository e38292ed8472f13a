# fuzzer_exceeds_frame_limit
Status: fixed
- **Found by:** CI's fuzz stage.
- **Symptom:** `link_frame_fuzzer` aborted with "sent a frame of 1086640 bytes" in two of three runs, despite `-seed=1`.
- **Cause:** The harness edited a frame of 4,997 bytes beyond the limit, and the simulator blamed the sender. The runs differed because libFuzzer's inputs depend on coverage and compared values, which depend on memory addresses.
- **Fix:** An edit that gives an invalid size is dropped. A frame that a router made too large is passed on unedited, so the check still sees it. CI runs the seeds and 500 generated inputs that depend on nothing else. The cost: CI's inputs are not guided by coverage; those of `make fuzz` still are.
- **Test:** `check_oversized_edit_is_dropped` in `tests/fuzz/frame_corruption.cc`, at the start of each frame fuzzer. It replaced a stored input that [no longer reached the case](../check-review.md#tests).
