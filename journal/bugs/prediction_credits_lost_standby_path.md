# prediction_credits_lost_standby_path
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** `tunnel add --dry-run` said that a protected victim stays down, but it returned at once on a third path.
- **Cause:** The model credits a down tunnel with those links of its lost path that still have room. It credited all links of a lost standby path, so its search chose a full link, and the setup failed. Every prediction shares that code.
- **Fix:** Both paths are filtered.
- **Test:** `Sales.AVictimThatLosesBothPathsCanReturnOnAThird`.
- **Not a bug:** The same tester saw the dry run name more victims than the reply. The further ones were preempted too, by the restorations of the first.
