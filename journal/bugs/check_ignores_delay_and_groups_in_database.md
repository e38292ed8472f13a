# check_ignores_delay_and_groups_in_database
Status: fixed
- **Found by:** a lead of a tester, a model.
- **Symptom:** `check` would have passed a database with a wrong delay, SRLG or admin group. No router was seen to have one.
- **Cause:** The audit compared only the metric, the drain and the bandwidth.
- **Fix:** It compares them with what the link's ends report.
- **Test:** `AuditTest.FindsAWrongSrlgGroupOrDelayInADatabase` in tests/unit/verify/checks/audit_test.cc.
