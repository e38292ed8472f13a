# second_refill_raises_no_alert
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** `PomonaLogCopyRepaired` fired only for the first of two starts on an empty disk.
- **Cause:** The counter starts again with each process, so it was 1 before and after the second refill.
- **Fix:** An unchanged counter silences the alert only if the start time is unchanged too.
- **Test:** "a copy that is repaired at two starts is reported both times" in tests/monitoring/alerts_test.yml.
