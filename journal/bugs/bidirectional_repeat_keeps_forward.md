# bidirectional_repeat_keeps_forward
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A repeat said "the forward direction was rolled back" although it stayed.
- **Cause:** The undo wrote back the values that the first attempt had saved.
- **Fix:** The message says that the tunnel remains, and how to delete it. A repeat cannot tell its own tunnel from an older one, so deleting it could lose data.
- **Test:** `test_bidirectional_repeat_says_that_the_forward_direction_remains` in `tests/lab/test_preconditions.py`.
