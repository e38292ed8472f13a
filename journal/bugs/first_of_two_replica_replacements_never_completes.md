# first_of_two_replica_replacements_never_completes
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** Two of a router's three replicas were down. The replacement of the first never completed and writes got 503, while the manual said to complete it before the next.
- **Cause:** A new replica set becomes active only once all of its members have answered.
- **Tried first:** Only the advice changed, to replace the second one at once. Completing the first replacement alone was unsafe: let {a, b, c} become {a, d, c} while b and c are partitioned, and commit on a and d.
  After the owner's machine returns to a snapshot, b and c are a caught-up majority of the old set, and neither has the write.
- **Fix:** Every start now reads a [witness](../replica-set-witnesses.md), which refutes b and c. So a set without its quorum changes without its unavailable members, once the witnesses have stored the change.
  A log without witnesses still needs both replacements.
- **Test:** `FormerReplicas.FirstOfTwoReplacementsRestoresWrites`, `FormerReplicasOnLostDisk.CaughtUpMajorityIsRefutedAfterOneReplacement` and `test_operator_recovers_without_the_quorum`.
