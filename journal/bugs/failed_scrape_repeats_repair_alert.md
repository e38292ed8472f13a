# failed_scrape_repeats_repair_alert
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** `PomonaLogCopyRepaired` fired again 15 min after a failed scrape.
- **Cause:** The comparison with `offset 15m` had no sample.
- **Fix:** It uses the last sample of the 6 h before that time. After a longer gap a repair cannot be ruled out, and the alert fires.
- **Test:** "failed scrapes do not report an earlier repair again" in tests/monitoring/alerts_test.yml.
