# reload_refused_while_tunnels_decline
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A reload that shrinks a link got 409 after 4 s, while declines still arrived and the tunnels that could move had not been asked.
- **Cause:** Only an answer that took over 1.2 s counted as progress.
- **Fix:** The first decline of each tunnel counts. The cost: a true refusal can take longer than 4 s too.
- **Test:** `DistantHeadEnd.IsAskedUntilALinkCanShrink` in `tests/scenarios/steering/late_moves_test.cc`.
