# restore_searches_before_its_path_is_released
Status: fixed
- **Found by:** a tester, a model, in random backups.
- **Symptom:** A backup that was applied over other tunnels left some down, although its paths fit together.
- **Cause:** A restore whose old path was still held by a later row searched at once, and took the old path of a third tunnel.
- **Fix:** The restores go in up to 33 rounds, each once its path has room and its diverse partners have left it. Those that never get room go last. With 627 changed tunnels on a full network of 16 routers, `310b2db` left 2 and 3 down, and this none in two runs. Cost: more waves.
- **Test:** `ChangePlan.RestoresATunnelAfterTheOneThatLeavesItsPath` in tests/unit/cli/tunnel/change_plan_test.cc.
