# write_during_swap_leaves_tunnel_held_down
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A change of the customer during a swap left the tunnel held down for 10 s, and `apply` exited with 0.
- **Cause:** The request that ends the hold got 412, which was ignored, and the tunnel no longer counted as its row's.
- **Fix:** That request is repeated with the tunnel's present values and revision. A tunnel counts as its row's while only values differ that need no path.
- **Test:** `BackupRestores.SwapEndsAfterAnotherClientsWrite` in tests/unit/cli/tunnel/restore_test.cc.
