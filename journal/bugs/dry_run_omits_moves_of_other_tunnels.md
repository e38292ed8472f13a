# dry_run_omits_moves_of_other_tunnels
Status: fixed
- **Found by:** a tester, a model, in 5 of 785 random tables on nearly full networks.
- **Symptom:** The verdict of `apply --dry-run` differed from that of the real run, in either direction, and the output did not say for which rows it might.
- **Cause:** Rows competed with each other, a deletion or a decrease let another tunnel leave a drain, move or return, or a row needed the move of its partner's partner. Most of these are races, so no dry run can always give the real run's verdict.
- **First fix:** The dry run names each row that it cannot be sure of, and is `exact` only without one. A refusal is certain if the row has no path after everything that can move has left. An admission is certain if the shortest paths of all rows up to its wave fit together, or if the row has a path with room for every tunnel that may take another one. The exit status still follows the verdicts, so for an uncertain row it can differ from that of the real run. Cost: a dry run of more than one change reads the network twice, and in a nearly full network it calls many rows uncertain that the real run decides the same way.
- **Fix:** The dry run executes the real run's code on a model in which the other tunnels move and return: see [dry-run-model](../dry-run-model.md). The race of the reproduction, between a row and a down tunnel for freed bandwidth, is gone from the real run, which lets the down tunnel go first. Rows that race with each other remain uncertain, because two real runs differ there too.
- **Test:** `DryRuns.DownTunnelOfAnotherHeadEndGetsFreedBandwidthBeforeANewRow` and `RandomDryRuns` in tests/unit/cli/tunnel/dry_run_test.cc, and `test_a_dry_run_refuses_a_row_that_a_returning_tunnel_displaces` in tests/lab/test_command_answers.py.
