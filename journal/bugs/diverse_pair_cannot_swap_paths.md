# diverse_pair_cannot_swap_paths
Status: open
- **Found by:** a tester (a model), which compared a head-end's verdicts on random diverse sets with an exhaustive search.
- **Trigger:** two routers are joined by two paths, which a diverse pair uses. One tunnel is changed to exclude its own path.
- **Symptom:** 409 `diversity`, although both tunnels meet their constraints after a swap. Nothing changes. With a third path for the partner, the change succeeds.
- **Cause:** a partner moves before the change ends, so it must avoid the tunnel's present path as well as its new one. That keeps the pair diverse at every moment.
  Make-before-break does not require it, since one head-end owns both tunnels and could switch them together. The manual says that every blocking partner moves,
  and names only the search's effort as a limit, which gives 503. So this counts as a wrong refusal.
- **Fix:** none yet. Reserve the new LSPs of the tunnel and of its partners, and activate all in one step. On a shared link that needs bandwidth for both tunnels meanwhile.
  The preview and the dry run must follow: `test_a_dry_run_refuses_a_pair_that_must_swap_sides` and `test_a_dry_run_moves_no_partner_onto_the_present_path_of_its_row` expect the refusal.
- **Test:** `tests/known_issues/scripts/diverse_pair_cannot_swap_paths.py`, expected to fail.
