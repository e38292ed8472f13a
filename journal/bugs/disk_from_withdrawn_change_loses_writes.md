# disk_from_withdrawn_change_loses_writes
Status: fixed
- **Found by:** a developer (a model), from the [safety argument](../replica-set-witnesses.md); then reproduced in the simulator.
- **Symptom:** Both replicas of a router were dead, and their replacement was pending when its machine's snapshot was taken. They returned, the change was withdrawn, and writes followed. A start on the snapshot lost those writes, although all routers ran.
- **Cause:** A disk that has accepted a change claims to have every entry. Only the census of a single replica refuted that claim, and a withdrawal changed no replica set that any record would show.
- **Fix:** The withdrawal of a change to several replicas counts as a change that former replicas may miss. The set gets a new epoch, which all witnesses store before the next commit.
- **Cost:** Such a withdrawal waits for a dead witness.
- **Test:** `FormerReplicas.DiskFromWithinAWithdrawnChangeIsRefuted`.
