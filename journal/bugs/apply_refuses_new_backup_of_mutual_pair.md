# apply_refuses_new_backup_of_mutual_pair
Status: open
- **Found by:** the tester `tables`, a model.
- **Symptom:** A table moves a saved tunnel, and creates one on the link that it leaves; the two rows name each other. The dry run passed, and `apply` refused both rows.
- **Cause:** `diverse_from` must name an existing tunnel, so the new one is written first, beside the saved one's present path.
- **Fix:** One was tried and undone: it first wrote the saved tunnel without its partner, and wrote its saved values back after a refusal. The tester `finale` showed that the way back can fail, which left the tunnel moved and without its diversity. That is worse than a refusal that changes nothing.
- **Test:** tests/known_issues/scripts/apply_refuses_new_backup_of_mutual_pair.py, an expected failure.
