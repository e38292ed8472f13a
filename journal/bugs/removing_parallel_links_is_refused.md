# removing_parallel_links_is_refused
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A reload that removed two parallel links was refused, after a tunnel had moved between them eight times.
- **Cause:** The neighbor still admitted tunnels to each link, and a move avoided only the one that it left.
- **Fix:** The router tells each head-end all removed links, which its moves then avoid, and refuses Paths that arrive on them.
- **Test:** `MandatoryMoves.AvoidAllLinksThatOneReloadRemoves` in `tests/scenarios/steering/moves_test.cc`.
