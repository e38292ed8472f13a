# apply_refuses_new_backup_of_mutual_pair
Status: open if the link lacks room for both tunnels
- **Found by:** the tester `tables`, a model.
- **Symptom:** A table moves a saved tunnel, and creates one on the link that it leaves; the two rows name each other. The dry run passed, and `apply` refused both rows.
- **Cause:** `diverse_from` must name an existing tunnel, so the new one is written first, beside the saved one's present path.
- **Fix:** The first attempt was undone: it wrote the saved tunnel without its partner, and the way back could fail, which left the tunnel moved and without its diversity. Now, after both rows are refused and a preview finds two paths, the new tunnel is saved without `diverse_from`, then the saved one changes, and then the new one gets its `diverse_from`. After a refusal the new tunnel is deleted. If the link has no room for both, each tunnel needs the other to go first, and the rows are refused without a change. The dry run lists them as uncertain.
- **Test:** `test_apply_creates_a_mutual_partner_on_the_link_that_a_saved_tunnel_leaves` and `test_a_refused_mutual_pair_changes_nothing` in tests/lab/test_command_answers.py. For the remaining case, tests/known_issues/scripts/apply_refuses_new_backup_of_mutual_pair.py, an expected failure.
