# record_commands_run_out_of_memory
Status: fixed
- **Found by:** a model that tested real processes.
- **Symptom:** `pomona outages` took 2.5 GB for a million outages.
- **Cause:** It built a JSON tree of all rows, and copied it.
- **Fix:** An outage takes 40 bytes until it is printed, in chunks. The commands refuse a query beyond 640 MiB. With `-O1` programs, 10 million outages of one head-end took 474 MiB and 162 s as CSV.
- **Test:** `test_a_long_list_of_outages_needs_little_memory` in tests/lab/test_records.py.
- **Cost:** A table repeats its header every 20,000 rows.
