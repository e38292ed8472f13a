# census_blocks_start_with_quorum
Status: open
- **Found by:** `pomona sim explore`, in one of the 3,000 seeds from 71000000: 71000632.
- **Symptom:** "r1 is not ready although it has its quorum". It waits for two unreachable routers.
- **Cause:** The [census](../single-replica-census.md) after a lost disk has no timeout with two replicas, or during a change of replicas. That prevents a loss of acknowledged requests, which is the worse bug.
- **Next step:** Store each change of replicas on the owner's neighbors, so that a start need not hear distant routers.
- **Test:** `tests/known_issues/scripts/census_blocks_start_with_quorum.py`.
