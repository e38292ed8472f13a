# return_to_paths_takes_tunnel_down_seven_times
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** `--return-to-paths` took a tunnel down seven times, and left it where it was.
- **Cause:** The plan did not know node diversity, and the swap was repeated although it had no effect.
- **Fix:** The plan uses the routers' own check of diversity, and swaps each tunnel at most once.
- **Test:** `BackupRestores.TunnelThatANodeDiversePartnerBlocksIsNotSwapped` in tests/unit/cli/tunnel/restore_test.cc.
