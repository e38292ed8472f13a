# diverse_pair_cannot_swap_paths
Status: fixed
- **Found by:** a tester (a model), which compared a head-end's verdicts on random diverse sets with an exhaustive search.
- **Trigger:** two routers are joined by two paths, which a diverse pair uses. One tunnel is changed to exclude its own path.
- **Symptom:** 409 `diversity`, although both tunnels meet their constraints after a swap. Nothing changes. With a third path for the partner, the change succeeds.
- **Cause:** a partner moves before the change ends, so it must avoid the tunnel's present path as well as its new one. That keeps the pair diverse at every moment.
  Make-before-break does not require it, since one head-end owns both tunnels and could switch them together. The manual says that every blocking partner moves,
  and names only the search's effort as a limit, which gives 503. So this counts as a wrong refusal.
- **Fix:** when no partner can leave first, a last search lets the partners take the tunnel's present path. Their Paths leave together with the tunnel's, so that a victim of its preemption cannot take their routes.
  Each partner's move waits in `AwaitingSwap`, tied to the ID of the tunnel's new LSP, and `activate_lsp` switches all in one step. Whatever ends that LSP ends the moves, so a refusal or a timeout changes nothing.
  A partner that loses its reserved LSP during the commit makes the tunnel signal again. The preview shares the search, and the dry run's model repeats it.
  A link of the swap must hold both tunnels meanwhile. If only that fails, the refusal says that the swap needs an interruption.
- **Rejected:** letting the partner move first although it then shares a risk for a round trip. It would need less bandwidth, but one failure in that time would hit both.
- **Test:** `SwappingPartners.*` in `tests/scenarios/steering/diverse_partner_test.cc`, and `test_a_dry_run_swaps_a_pair_if_the_links_hold_both`.
