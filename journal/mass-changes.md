# The topology records of a machine's loss and return

## Problem

Up to 1,000 routers, a topology record crosses every link, because that is the fastest way for the few records of a cut. A machine's loss changes about 100 records, and its return 250.
On [four machines](many-machines.md), the 450 survivors of `pomona-600` sent 171,000 copies after the loss. In the 2.5 s after the return they sent 477,000 copies in 160,000 frames, on cores that were 82% busy.

## Decision

A router that has replaced 32 topology records within 500 ms floods them as a [large network](large-networks.md) does, for 1 s: its own on all links, and the others on the tree, which it then updates without deferral.
A conduit or a site changes fewer records, and keeps its routes' 200 ms. Each router decides alone. It keeps the sets of missing records for all links, and announces them when the second ends. So neighbors that
disagree, 0.3.0 among them, delay a record by at most that second. No message changes.

| Other options, not built | Why |
| --- | --- |
| Announce the withdrawals on links outside the tree | It saves bytes but no frames, and a frame costs as much as 15 copies |
| Records that hold only the changed links | The same, and it needs a new format |

## Measurements

`pomona-600` loses its 150 most central routers 200 ms into the burst, and they return after 9 s. Each row is one run of `sim run --cores 24 --byte-cost 0.004 --work-cost 0.6`, forked at the failure.
The table is for `96026b8b`, before a lost region's records waited for its repairs.

| Threshold | The loss: frames with only topology records; MB | 97% of the bandwidth, ms | The return: frames; MB | Modeled CPU s in 20 s |
| --- | --- | --- | --- | --- |
| None | 12,700; 150 | Never; 93.8% in 2 s | 57,800; 384 | 222 |
| 64 | 10,600; 96 | 1,827 | 41,200; 264 | 216 |
| **32** | 8,300; 64 | 1,739 | 33,700; 253 | 215 |
| 16 | 7,200; 49 | 1,618 | 31,600; 250 | 214 |

Once those records waited (`f82db70e`), the gain in the loss was small: 97% after 1,310 ms instead of 1,341, with 4,900 frames instead of 8,800. The return took 32,700 frames instead of 63,200, and the 20 s took 1% less CPU time.
No run on real processes isolates the change.

16 would include a site's failure. In `FloodingCostTest`, 100 cut links cost 1.6 copies of each record for each router instead of 4.4, and their repair 1.5 instead of 2.8.
Most of what remains of a return is its routers' loading of the database, with a summary on each of their links.
