# preview_of_decrease_names_other_path
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** The preview of a decrease named the best path, and the request kept the present one.
- **Cause:** Only the request suggested the present path.
- **Fix:** Both start their selection with it.
- **Test:** `PathPreviews.PreviewOfADecreaseKeepsThePath` in `tests/scenarios/admission/requests_test.cc`.
