# dry_run_misses_victim_of_standby_path
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** The dry runs of a protected request missed the victim of one of its paths. `may_be_preempted` also lacked the victims of victims.
- **Cause:** The model chose victims for both paths as for one, and took its list from the replies.
- **Fix:** Each LSP claims its own victims, and random runs also try either LSP first. The list has every victim of a run.
- **Test:** `PlannedNetworks.EachPathOfAProtectedRequestHasItsOwnVictims` in tests/unit/cli/planning/planned_network_test.cc, and `DryRuns.NameTheVictimOfAVictim`.
