# repeated_add_fails_on_own_pending_write
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** The repeat of an `add` that had got 503 failed with 412, although the tunnel was saved.
- **Cause:** The first write committed between the read and the write of the repeat.
- **Fix:** A refused write whose values are saved counts as done. The error of a write without a verdict says so.
- **Test:** `test_repeated_add_accepts_its_own_late_write` in `tests/lab/test_preconditions.py`.
