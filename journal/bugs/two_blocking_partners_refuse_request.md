# two_blocking_partners_refuse_request
Status: open
- **Found by:** the tester `journeys`, a model.
- **Symptom:** Two backups of one primary share a path, and both have another one. A change of the primary that needs their path gets 409 `diversity`.
- **Cause:** A setup searches for the move of one partner, and a refused request can undo one such move.
- **Fix:** None. There was no time to try one: it needs a joint search for three or more paths, and a way to undo several moves. A 503 in its place would also replace the true refusals of every tunnel with two partners. Moving one backup first avoids the refusal.
- **Test:** `tests/known_issues/scripts/two_blocking_partners_refuse_request.py`.
