# resize_of_partner_takes_diverse_tunnel_down
Status: fixed, except for the open `wait_for_partner_ends_before_its_preemption`
- **Found by:** a tester, a model.
- **Symptom:** A reload put two diverse tunnels into one SRLG while one was being resized. The other went down, although its partner could move.
- **Cause:** The search skips a partner that has a second LSP, and a move for a constraint failed at once.
- **Fix:** That move waits until no partner has a second LSP, for at most 3 s. Meanwhile the tunnel stays on the path that breaks its constraint.
- **Test:** `LongLinks.TunnelThatBreaksItsDiversityWaitsForTheResizeOfItsPartner` in `tests/scenarios/admission/stale_database_test.cc`.
