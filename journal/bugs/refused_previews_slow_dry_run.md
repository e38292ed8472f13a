# refused_previews_slow_dry_run
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** `apply --dry-run` of 3,000 rows without room took 32 s instead of 2 s.
- **Cause:** The fix of [new_link_refuses_request_at_once](new_link_refuses_request_at_once.md), never released, made every refused preview wait for the records of a new link.
- **Fix:** That wait was undone for previews. Ledger queries have since replaced it.
- **Test:** `PathPreviews.PreviewIsRefusedAsSoonAsTheOwnersHaveReplied` in `tests/scenarios/admission/requests_test.cc`.
