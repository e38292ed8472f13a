# late_removal_notice_raises_repair_alarm
Status: fixed
- **Found by:** seed 1048002 of `sim explore`.
- **Symptom:** A replica that was removed and added again raised `log_copy_repaired`, although no disk was lost.
- **Cause:** It erased its outdated copy on the notice of its removal, after the owner had read that copy.
- **Fix:** A header that names a later replica set does not count as a copy that has fallen back.
- **Test:** `LateNoticeAtAReturningReplicaRaisesNoAlarm` in tests/unit/core/request_log/replica_change_test.cc.
