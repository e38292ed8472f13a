# pending_single_replica_change_loses_write
Status: open
- **Found by:** the tester `history`, a model.
- **Symptom:** A router's only replica is replaced by a paused router, and the owner then loses its disk. It starts empty, although the old
  replica has every write.
- **Cause:** The file names only the new replica, and two empty copies are a first start.
- **Fix:** None is possible at the router. Its inputs equal those of a new router, which must become ready without links, and the old
  replica never has the owner's address. Refusing the reload or pausing writes does not help: the edited file is what the next start reads,
  and the record of a refusal is on the lost disk. The replaced replica and the own disk are two lost disks, and one replica covers one. The
  manual gives the safe order: add the new replica, then remove the old one.
- **Test:** None.
