# untitled_column_is_dropped_silently
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** The SRLGs or exclusions under the second half of a merged header cell were lost without a message.
- **Cause:** Columns without a title were removed from the list of ignored columns, even with values.
- **Fix:** Such a column is listed by its number.
- **Test:** `CsvTable.ListsAnUntitledColumnThatHasValues` in tests/unit/formats/csv/csv_table_test.cc.
