# partner_move_is_refused_although_solution_exists
Status: open if the tunnel itself must first make way, or if three partners must move in turn. Fixed for a partner that needs another's bandwidth
- **Found by:** a model, by reading.
- **Symptom:** A diverse request got 409 if a partner needed the tunnel's present path, or the bandwidth of another partner that moves. A swap is refused unless a link holds both tunnels.
- **Cause:** Every move is make-before-break, and the search gave each partner only the bandwidth that was free before any move.
- **Fix:** A partner without a path searches again, with what the other moving partners release. If that is too little, a branch makes one of those leave the full link too. The head-end moves the others first, and its next selection moves the followers. Previews and dry runs share the search.
- **Wrong first version:** It lacked that branch, and still refused the test's request: the other partner's best new path kept the link.
- **Open:** A swap without room for both may be possible through a third path, at the tunnel's old bandwidth. That is a search over sequences of moves, each of which a refusal would have to undo. It was not built. The 409 says that the swap lacks bandwidth, and what to do.
- **Test:** `DependentPartners.*` in `tests/scenarios/steering/diverse_partner_test.cc`. `tests/known_issues/scripts/partner_move_is_refused_although_solution_exists.py` shows the open case.
