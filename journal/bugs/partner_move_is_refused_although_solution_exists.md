# partner_move_is_refused_although_solution_exists
Status: open
- **Found by:** a model, by reading.
- **Symptom:** A diverse request gets 409 if a partner needs the tunnel's present path, or the bandwidth of another partner that moves. A swap is refused unless a link holds both tunnels.
- **Cause:** Every move is make-before-break, and the partners move one at a time.
- **Tried:** Nothing yet.
- **Test:** `test_a_dry_run_swaps_a_pair_if_the_links_hold_both` asserts the refusal.
