# concurrent_reload_gets_no_verdict
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** Of two simultaneous `pomonad --reload`, one failed after 30 s.
- **Cause:** The kernel merged the two signals, so the router knew one sender.
- **Fix:** The router acknowledges each signal, and the command repeats its own until then. A real-time signal would end a router of the previous release, which still runs after a package upgrade.
- **Test:** `test_reload_commands_whose_signals_merge_each_get_a_verdict` in `tests/lab/test_daemon.py`.
