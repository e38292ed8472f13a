# shared_bottleneck_keeps_flapping
Status: fixed
- **Found by:** the tester `map`, a model.
- **Symptom:** 45 links that shared 2 Mbit/s kept losing their adjacencies after a cut, and thousands of tunnels stayed down.
- **Cause:** Each idle link measured the whole bottleneck, and a burst filled all those windows at once. Each new connection then probed with 1,280 bytes, which 45 links could not take together either.
- **Fix:** Below 32 Mbit/s, an unused window closes, and a burst at most doubles it in each round trip. Probing stops at the first queue, a hello that has met a queue starts at 512 or 256 bytes, and the least window is 256. A sample that lowers an inflated least round trip proves no rate, and a keepalive requests no acknowledgment. In the simulator, 45 links on 2 Mbit/s lost 418 adjacencies before, 45 with slow start alone, and none with the smaller first window. On 1 Mbit/s they lost 648, 550, 221, and none with the remaining rules. On 0.8 Mbit/s, which is 18 kbit/s for each, they still lost one. Cost: a burst on such a link needs up to 7 more round trips.
- **Test:** `SharedBottleneck.RestorationOverItKeepsEveryAdjacency` in tests/scenarios/link_shares_test.cc.
