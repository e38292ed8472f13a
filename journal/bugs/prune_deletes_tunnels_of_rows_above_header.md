# prune_deletes_tunnels_of_rows_above_header
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** `--prune` deleted the tunnels that a sort had moved above the header.
- **Cause:** The reader dropped those rows as titles.
- **Fix:** It returns them. A row with the required cells of a tunnel, or the name of a saved one, is an error, and any other gets a warning.
- **Test:** `ChangePlan.RefusesATunnelAboveTheHeader` in `tests/unit/cli/tunnel/change_plan_test.cc`.
