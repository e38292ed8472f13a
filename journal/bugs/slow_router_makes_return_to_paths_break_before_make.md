# slow_router_makes_return_to_paths_break_before_make
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** With one slow router, `--return-to-paths` took every tunnel down that was off its path.
- **Cause:** A timeout between a read and the requests counted as failed moves, and a tunnel that had failed to move was swapped.
- **Fix:** Only tunnels in a cycle of the ledgers or of diversity are swapped, and never because a move has failed. Progress is counted in rounds.
- **Test:** `BackupRestores.SlowReadsCauseNoSwap` in tests/unit/cli/tunnel/restore_test.cc.
