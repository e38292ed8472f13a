# checker_blames_disk_alarm_after_pause
Status: fixed
- **Found by:** fault exploration, in 3 of 20,000 seeds.
- **Symptom:** The checker called `storage_failed` or `replica_unavailable` unexplained, although that disk had failed a write.
- **Cause:** It expected the alarm within 2 s of the fault's end. A paused router reads the error only when it resumes.
- **Fix:** The 2 s do not run while the disk's router or the reporting router is paused. A pause without a disk fault still explains no such alarm.
- **Test:** `ExemptionsTest.PauseDelaysOnlyTheAlarmOfADiskFaultDuringIt` in tests/unit/verify/checks/exemptions_test.cc.
