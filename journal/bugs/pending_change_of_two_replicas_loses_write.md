# pending_change_of_two_replicas_loses_write
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** While one of two replicas was being replaced, the owner and the other lost their disks. The owner started empty.
- **Cause:** Only a single replica advertised its copy.
- **Fix:** So do the members of a set of two, and those that receive a state while a change that removes a majority is pending.
- **Test:** `SecondReplicaAdvertisesItsCopyToo` in tests/scenarios/faults/single_replica_test.cc.
