# bidirectional_rollback_deletes_acknowledged
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A slow `tunnel add --bidirectional` deleted the forward direction that its repeat had reported as saved.
- **Cause:** It rolled back after any refusal of the reverse, also a 412 for an identical tunnel. A repeat changes no revision, so no precondition protected it.
- **Fix:** A refused write whose values are saved counts as done. Each run also reads the other's direction after its own last write: a repeat confirms the forward direction, and a run that rolled back adds it again if the reverse now exists. In that last race the forward direction is absent between two requests of that run.
- **Test:** The first three `test_bidirectional_*` in `tests/lab/test_preconditions.py`.
