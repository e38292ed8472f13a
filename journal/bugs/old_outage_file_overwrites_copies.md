# old_outage_file_overwrites_copies
Status: fixed
- **Found by:** a tester, a model. No release had the bug.
- **Symptom:** A head-end on a rolled-back disk overwrote all copies of its outages, if its replicas disconnected while it compared or fetched.
- **Cause:** It forgot a replica's later position with the session, and an existing file waited only for connected replicas.
- **Fix:** It remembers each position, and waits for a replica that has had a session but has not answered, unless half of the replicas have.
- **Test:** `OutageReplication.OldDiskGetsTheLaterCopyAlthoughItsReplicasLeaveBeforeAndAfterTheirAnswers`.
