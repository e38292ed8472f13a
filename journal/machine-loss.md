# The loss of a machine

## Problem

A machine with 150 of 600 routers stops during a burst. Its neighbors notice that after the hold time of 0.8 s, and 97% of the planner's bandwidth should be back 200 ms later.
Instead the survivors were saturated for seconds, and restored 80 to 95% within 2 s. [The loss of a region](region-loss.md) has the earlier work.

## Where the time went

`f9383c67`, `pomona-600` on 32 quiet cores, with its 150 most central routers stopped 200 ms into the burst. One run restored 95.4% within 2 s, and the survivors used 134 CPU s in 7.5 s.

| After the loss, s | Computing, % | Kernel, mostly sending, % | Idle, % | What the routers do |
| --- | --- | --- | --- | --- |
| 0 to 0.6 | 16 | 7 | 77 | They wait for the leases to expire |
| 0.6 to 0.8 | 38 | 13 | 49 | The leases expire, and repairs start |
| 0.8 to 1.5 | 82 | 17 | 0 | Repairs, 250,000 copies of topology records, and the first restorations |
| 1.5 to 2 | 70 | 22 | 7 | Restorations |
| 2 to 4 | 61 | 17 | 22 | The tunnels to lost routers end, and the cleanup moves the repaired ones |
| 4 to 6 | 51 | 8 | 41 | Planning |
| 6 to 7.5 | 18 | 3 | 79 | Keepalives and churn |

**The work units misled us.** Restorations seemed to take 97 million, but each wake round charged a visit of the whole graph, also where it had searched nothing. In the simulator, that was 22.7 of 25.6 million.
