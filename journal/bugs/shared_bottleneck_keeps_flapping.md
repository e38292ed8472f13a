# shared_bottleneck_keeps_flapping
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** 45 links that shared 2 Mbit/s kept losing their adjacencies after a cut, and thousands of tunnels stayed down.
- **Cause:** Each idle link measured the whole bottleneck, and a burst filled all those windows at once. Each new connection then probed with 1,280 bytes, which 45 links could not take together either.
- **Fix:** Below 32 Mbit/s, an unused window closes, and a burst at most doubles it in each round trip. Probing stops at the first queue, a hello that has met a queue starts at 512 or 256 bytes, and the least window is 256. A sample that lowers an inflated least round trip proves no rate, and a keepalive requests no acknowledgment. In the simulator, 45 links on 2 Mbit/s lost 418 adjacencies before, 45 with slow start alone, and none with the smaller first window. On 1 Mbit/s they lost 648, 550, 221, and none with the remaining rules. Of 48 seeds at that rate, which is 22 kbit/s for each, 3 still lost some while all links connected at once, and none after the cut; none did on 1.5 or 2 Mbit/s. A small window must also grow slowly without a proof: on 64 kbit/s, the opposite direction's queue otherwise kept it at 600 bytes, and 1,000 restorations took up to 44 s. Cost: a burst on such a link needs up to 7 more round trips.
- **Test:** `SharedBottleneck.RestorationOverItKeepsEveryAdjacency` in tests/scenarios/overload/link_shares_test.cc.
