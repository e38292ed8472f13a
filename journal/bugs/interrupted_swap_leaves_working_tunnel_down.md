# interrupted_swap_leaves_working_tunnel_down
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** After Ctrl-C during a swap, a down tunnel took a released path, and a working tunnel stayed down.
- **Cause:** All holds lasted 10 s, so the competitors' holds, which came first, also ended first.
- **Fix:** The hold of a swapped tunnel names its present path and lasts 4 s, so it returns there before any competitor searches.
- **Test:** `InterruptedSwaps` in tests/unit/cli/tunnel/restore_test.cc, and `RestoreWrites.HeldTunnelReturnsToTheNamedPathByItself`.
