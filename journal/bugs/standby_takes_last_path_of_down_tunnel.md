# standby_takes_last_path_of_down_tunnel
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** After routers or links had returned, a new standby or a reoptimization took the bandwidth of a tunnel or a standby that had not returned yet. That one stayed down.
- **Cause:** A standby had no last path, and its first build ignored the hold-down after a link's return. After a start it waited for 2 s, and reoptimizations only for 1.4 s.
- **Fix:** A standby returns to its earlier path as soon as that is complete, and searches only after the held restorations. If it has already taken the bandwidth, it moves or is released. See [earlier-paths.md](../earlier-paths.md). Cost: while links return, a new standby waits for up to 3 s.
- **Test:** `EarlierPath.*` in tests/scenarios/restoration/earlier_paths_test.cc.
- **Also covers:** `new_standby_takes_last_path_of_down_tunnel`, `reoptimization_takes_standby_path_after_restart`.
