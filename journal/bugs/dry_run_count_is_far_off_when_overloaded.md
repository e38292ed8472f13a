# dry_run_count_is_far_off_when_overloaded
Status: fixed
- **Found by:** a developer, a model.
- **Symptom:** For an overloaded table the dry run counted 411 refused rows where the real run had 54. A restore's dry run counted 4 to 20 down tunnels where there were 116 to 145.
- **Cause:** The counts were those of one order, although most rows were uncertain.
- **Fix:** With uncertain rows the output gives the range of each count, from the certain failures to those plus all uncertain rows. The nominal count is no better than before.
- **Test:** `test_dry_run_gives_a_range_for_rows_that_race` in tests/lab/test_tables.py.
