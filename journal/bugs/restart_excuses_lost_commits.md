# restart_excuses_lost_commits
Status: fixed
- **Found by:** a model that reviewed the checkers.
- **Symptom:** In a lab, each start excused one `log_copy_repaired`, even if a kept disk had lost committed entries.
- **Cause:** The lab cannot see whether a kill interrupted a write.
- **Fix:** A crash can lose only entries that were not committed. So the alarm is a violation if the index of the own copy is below a revision that the router has reported for a request. One repair of an uncommitted tail is still excused.
- **Test:** `ExemptionsTest.RestartOnAKeptDiskExplainsNoLossOfACommittedEntry` in tests/unit/verify/checks/exemptions_test.cc.
