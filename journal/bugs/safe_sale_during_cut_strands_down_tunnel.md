# safe_sale_during_cut_strands_down_tunnel
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** During a cut, `--survive` called a sale safe that took the bandwidth of a down tunnel, which then stayed down after the repair.
- **Cause:** Only further failures were predicted.
- **Fix:** While paths are missing, the return of all down and drained links is predicted like one more failure, for standbys too.
- **Test:** `PlannedNetworks.SafeSaleLeavesRoomForATunnelThatACutKeepsDown` and `RandomPlans` in tests/unit/cli/planning/planned_network_test.cc.
