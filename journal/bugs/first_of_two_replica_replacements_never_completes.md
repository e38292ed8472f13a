# first_of_two_replica_replacements_never_completes
Status: open: writes resume only after both replacements. The wrong advice is fixed
- **Found by:** a tester, a model.
- **Symptom:** Two of a router's three replicas were down. The replacement of the first never completed and writes got 503, while the manual said to complete it before the next.
- **Cause:** A new replica set becomes active only once all of its members have answered.
- **Fix:** The command and the manual now say to replace the second one at once, which completes both. The rule is unchanged: completing the first replacement alone is unsafe.
  Let {a, b, c} become {a, d, c} while b and c are partitioned, and commit on a and d. Then the owner's machine returns to a snapshot with the old file, and a is slow. b and c are a caught-up majority of the old set, and neither has the write.
  That start looks exactly like one beside a dead a, which must proceed. Only the own disk and b are lost, which three replicas must tolerate; after both replacements, c is a third.
  A fix needs a [census](../single-replica-census.md) at every start that reads only a majority, so that one dead router would block it.
- **Test:** None for the message. `tests/known_issues/scripts/first_of_two_replica_replacements_never_completes.py` shows the open bug.
