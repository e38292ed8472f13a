# bottleneck_links_flap_while_connecting
Status: fixed
- **Found by:** a developer (a model), with other seeds of a scenario test.
- **Symptom:** 45 links that connected through one bottleneck at once lost adjacencies: in 2 of 48 seeds on 1 Mbit/s, and in 4 of 24 on 3 Mbit/s with 195 ms of delay.
- **Cause:** A queue that never emptied became part of the least round trip, so frames seemed to meet none and the windows grew. All links also repeated their probes at the same times.
- **Fix:** While round trips vary, undeclared delay counts as a queue. The first interval between probes is random, and longer on a long link. No loss remained in 200 and 40 seeds.
- **Test:** `LinkShares.LinksOfABottleneckConnectTogetherWithoutALoss` in tests/scenarios/overload/link_shares_test.cc, and `WindowQueues.QueueThatNeverEmptiesProvesNoRate`.
