# One sender of keepalives

## The problem

The first [liveness thread](liveness-thread.md) ran beside the loop's machinery. The loop still sent every third keepalive, all heartbeats of short timers and all lists of over 8,192 ages, and a third thread announced its stalls.
So idle CPU time had risen by a quarter, and the links that needed the thread most did not get it.

## What moved, and what stays

| Mechanism | Now | Why |
| --- | --- | --- |
| Keepalives of the loop on a relayed link | One in 2 s, for the digests | They had kept the ages in RepairResvs recent. Loop and thread now count timestamps from the same time, so a frame echoes the later of the two |
| Heartbeats of short timers | The thread | Both use the same three classes of `silence_timer.h` |
| Long lists | The thread, in parts | See [congestion_relief_on_large_link_expires_evidence](bugs/congestion_relief_on_large_link_expires_evidence.md) |
| Stall notices | Only on links of version 3, with a thread that exists only then | On a slow link of version 4, the liveness thread keeps the lease while a loop is late |
| The silence limit of 1.2 s | No longer announced. That of 0.3.0 counts like a short hold time | The lag of the threads bounds the grace of their lease. One silent cut of five on 2 cores then took 1.8 s, probably since one late pass of 30 ms permitted 1.7 s. A grace of 16 times a single lag gave 1,011 to 1,237 ms. Counting it only beyond the lease's slack gave 945 to 988 |
| Lowered age limits | Deleted | They applied only to the loop's ages. On simulated chains without UDP, they took one of nine cases from 27 to 35 `down` events to 9 to 12, and the others differed in both directions |
| Lease graces | Stay | A stopped process or a stolen core stops the thread too, and links without UDP have none. The tests of such pauses need them |
| Early keepalives of the loop | Stay | For version 3, and for slow, lossy and blocked links |

## Measurements

152 routers and 10,000 tunnels on 8 cores, at `-O1`, one run each beside builds. The second row also has the [flat listings](cost-of-fixes.md), so the two gains are not separated.

| Build | Idle cores | CPU time of three cuts | Their p99, ms |
| --- | --- | --- | --- |
| `f9383c67` | 0.33 | 76 s | 35; 835; 813 |
| `95e32195` | 0.25 | 72 s | 34; 824; 816 |

With the loop of a transit router or of the tail-end stopped at a random moment, a tunnel last read up after 1.78 to 1.98 s, in 50 trials on real processes.
A ring of 24 routers and 2,400 tunnels went from 0.3.0 to this code, half of it first, with no outage and no lost adjacency, also with 0.5% of emulated loss.

## What failed

- **A lease of the thread on every slow link.** 45 links that share 1 Mbit/s then advertised 100 ms of delay, and 338 of 2,000 tunnels were still down 10 s after a cut. The second keepalive takes 4 of their 22 kbit/s.
- **Deleting the stall notices altogether** cost [adjacencies to 0.3.0](bugs/late_loop_loses_adjacency_to_previous_release.md).
- **A tick of 1 s for an idle loop** would save about 0.24 cores of 600 routers, and was not built. The thread lists no evidence beyond a sleeping loop's last progress, since it may never wake. So the loop must run every 200 ms or so, or a hang reads up for over 2 s.

## Late `down` events: the limit

Reads are right under any load, but events can still be late. A trace of 300 routers on 2 cores, of which 40 were lost in a burst, showed why. The slices that reported an expiry used 1 to 14 ms of CPU time, and took up to 1.2 s although their loops were at nice −10.
Nearly every head-end has an expiry at the same time, so all of them are raised, and the priority orders nothing. About a third of that time went to the slice's inputs, so a slice without inputs would not meet the 100 ms either.
The raised loops probably also starve the writers of the disks, which stay at nice 0: routers raised `storage_failed` in that run.

Evidence that has stopped advancing would show a broken path 400 ms sooner, but only on short paths: on long ones, the last evidence arrives 1.6 s old. What remains is to let the thread publish the event, or to suspect tunnels from the notices of a region's failure. Neither was built.
