# customer_keeps_no_break_space
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A no-break space after a customer's name was saved, so the customer's report omitted the tunnel.
- **Cause:** Only ASCII spaces were stripped from a cell.
- **Fix:** The reader of tables also strips no-break, thin, ideographic and zero-width spaces. A backup keeps them, so that it restores saved values unchanged. A second tester found that its unedited `tunnels.csv` did not, which is now read in the same way.
- **Test:** `test_pasted_spaces_are_skipped_in_a_table_but_kept_in_a_backup` in tests/lab/test_tables.py.
