# long_links_of_a_bottleneck_lose_adjacencies
Status: fixed
- **Found by:** a developer (a model), in the simulator. It was not run on real processes.
- **Symptom:** 120 idle links of 195 ms share a bottleneck with 64 kbit/s for each. When 3,000 tunnels are restored over them, 97 to 120 lose their adjacency (three seeds). With 90 links, or with 170 ms, one of three seeds lost some.
- **Cause:** An idle window was what the link delivers in 2 ms, which a lease's slack of 600 ms allows for 200 links. A round trip of 390 ms leaves 210 ms, and the windows of 120 links took 240 ms.
- **Fix:** The idle windows of all links of the network, up to 200, take at most two thirds of a link's slack. None of 42 runs with 12 to 190 links of 150 or 195 ms lost an adjacency.
- **Cost:** In a large network, a burst on an idle, long link below 32 Mbit/s needs up to two more round trips. With the default timers, nothing changes below 60 links.
- **Test:** `Rates/SharedBottleneck.RestorationOverItKeepsEveryAdjacency/4` in tests/scenarios/overload/link_shares_test.cc.
