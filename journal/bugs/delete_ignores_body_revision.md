# delete_ignores_body_revision
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A DELETE with a stale `revision` in its body deleted the tunnel, and a drain with `{"dry_run": true}` drained.
- **Cause:** Only parameters and headers were checked for options that a call would ignore.
- **Fix:** Every call that reads no body refuses one that has fields. A batch's `expected_revision` of 2^64 - 1, which matched every revision, is refused too.
- **Test:** `ABodyThatTheCallWouldIgnoreIsRefused` and `NoExpectedRevisionOfABatchMatchesEveryRevision` in `tests/unit/daemon/http/endpoints_test.cc`.
