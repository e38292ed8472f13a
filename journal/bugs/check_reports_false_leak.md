# check_reports_false_leak
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** `check` reported a leak while a client kept adding and deleting one tunnel.
- **Cause:** Findings were identified by their message, so many setups in flight counted as one reservation.
- **Fix:** A suspected leak is dismissed once the ledger's events show its release, and the head-end's events a committed write that used the link.
- **Test:** `test_check_takes_repeated_setups_of_one_name_for_no_leak` in tests/lab/test_observation.py; `LiveAuditTest.FindsALeakThatIsReleasedAndReservedAgainWithoutAWrite`.
