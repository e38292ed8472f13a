# former_partners_leak_memory
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** Memory and CPU time grew with each change of `diverse_from`.
- **Cause:** Each setup registered a pair, which only a deletion removed.
- **Fix:** The table derives the pairs of a tunnel from its saved request, its change and its LSPs whenever these change.
- **Test:** `TunnelTableTest.APairEndsWhenTheTunnelNamesAnotherPartner` in `tests/unit/core/tunnels/tunnel_table_test.cc`.
