# apply_refuses_diversity_column_without_partner_column
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A table that set `diversity` for a saved pair was refused if it lacked the column `diverse_from`.
- **Cause:** The reader checked the row before the saved values were added.
- **Fix:** Without that column, the plan checks the diversity after it has added them.
- **Test:** `test_diversity_column_uses_the_saved_partner` in tests/lab/test_tables.py.
