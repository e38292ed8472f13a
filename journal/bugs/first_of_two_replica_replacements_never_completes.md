# first_of_two_replica_replacements_never_completes
Status: open: writes resume only after both replacements. The wrong advice is fixed
- **Found by:** a tester, a model.
- **Symptom:** Two of a router's three replicas were down. The replacement of the first never completed and writes got 503, while the manual said to complete it before the next.
- **Cause:** A new replica set becomes active only once all of its members have answered.
- **Fix:** The command and the manual now say to replace the second one at once, which completes both. The rule is unchanged: a member that has missed the change could otherwise name the old set after a lost disk, and there was no time to prove that safe.
- **Test:** None for the message. `tests/known_issues/scripts/first_of_two_replica_replacements_never_completes.py` shows the open bug.
