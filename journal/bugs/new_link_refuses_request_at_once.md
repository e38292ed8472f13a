# new_link_refuses_request_at_once
Status: open for previews, and for links that are slower than they declare
- **Found by:** the tester `journeys`, a model.
- **Symptom:** A request got 409 `max_hops` at once, although both ends of the new link that it needed reported it up. The head-end was 450 ms away.
- **Cause:** A request that no empty path could hold was refused as soon as the owners of the rejected links had replied. A link that the database lacks has no owner to ask.
- **Fix:** That refusal first waits until a record could have arrived from the farthest router: the declared delays plus 32 ms a link, at most 2 s. That is its cost. The same wait for previews was undone: see [refused_previews_slow_dry_run](refused_previews_slow_dry_run.md). If records travel more slowly than that, the 409 remains possible. Only a query to every router on one side of the obstacles would exclude it, and there was no time to try that. It would make each refusal depend on hundreds of replies.
- **Test:** `LongLinks.NewLinkAdmitsARequestBeforeItsRecordsArrive` in `tests/scenarios/admission/stale_database_test.cc`. Two tests in `requests_test.cc` demanded the refusal within 1 ms, and now demand it within 1 ms of that wait. `tests/known_issues/scripts/new_link_refuses_request_at_once.py` shows both open cases.
