# noisy_load_feed_leaves_link_congested
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** With two noisy samples a second, a link stayed congested: its round never passed 1,000 tunnels that could not move. `85f90f3` does the same.
- **Cause:** Each sample reset the width of the running round to one tunnel.
- **Fix:** A round with open requests keeps its width, whatever restarts it.
- **Test:** `DistantHeadEnd.IsAskedAtAGrowingWidthUnderANoisyLoad` in `tests/scenarios/steering/late_moves_test.cc`.
