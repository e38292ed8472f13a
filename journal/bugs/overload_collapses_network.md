# overload_collapses_network
Status: open
- **Found by:** a tester, a model.
- **Symptom:** Of three runs of `pomona-600` on 4 cores, two lost adjacencies without a fault and ended with different databases. It begins in the initial load, with working tunnels that read `unconfirmed`.
- **Cause:** Not established. [overload.md](../overload.md) has the profile.
- **Fix:** None was tried yet. It needs a machine that runs nothing else.
- **Test:** `tests/known_issues/scripts/overload_collapses_network.py`, expected to fail.
