# lab_dates_faults_from_their_issue
Status: open
- **Found by:** a tester, a model.
- **Symptom:** `lab run` reported violations of P3 for a fault that it had itself applied seconds late.
- **Cause:** The checkers date a fault from its issue, not from its effect.
- **Fix:** None yet.
- **Test:** `tests/known_issues/scripts/lab_dates_faults_from_their_issue.py`, expected to fail.
