# apply_refuses_new_backup_of_mutual_pair
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A table moves a saved tunnel, and creates one on the link that it leaves; the two rows name each other. The dry run passed, and `apply` refused both rows.
- **Cause:** `diverse_from` must name an existing tunnel, so the new one is written first, beside the saved one's present path.
- **Fix:** The first attempt was undone: it wrote the saved tunnel without its partner, and the way back could fail, which left the tunnel moved and without its diversity. Now, after both rows are refused and a preview finds two paths, the new tunnel is saved without `diverse_from`, then the saved one changes, and then the new one gets its `diverse_from`. After a refusal the new tunnel is deleted.
  If the link has no room for both, each tunnel needs the other to go first. So a second pass saves the new one with `hold_down`, without a path. The first pass stays, because there the new tunnel has a path before the saved one changes.
  A plain `"restore": {}` was considered for that write. It would give the new tunnel any path, also a drained one, or a detour over the link that the saved tunnel needs. A triangle showed that case even without a refusal of the new row, so the second pass also takes a tunnel that the same run has just created.
  The preview that guards the first pass refuses these pairs, since it gives the partner none of the bandwidth that its tunnel releases. The preview of the new row was tried too, and fails on the full link. So the second pass searches in a model of the network. A dry run can still refuse the saved row, as uncertain.
- **Test:** `test_apply_creates_a_mutual_partner_on_the_link_that_a_saved_tunnel_leaves`, `test_apply_creates_a_mutual_partner_with_the_bandwidth_of_a_saved_tunnel` and `test_a_refused_mutual_pair_changes_nothing` in tests/lab/test_command_answers.py.
