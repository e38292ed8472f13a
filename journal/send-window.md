# One send window for each link

**Problem.** Leases share a TCP stream with all payload. Restoring 2,000 tunnels over a connection of 512 kbit/s put over a second of
signaling ahead of the next keepalive. The lease ended, the tunnels were signaled again, and that repeated without end. Signaling had no
window, and flooding's credit was fixed. A fast link must still send a cut's 64 KB at once.

**Decision.** One window in bytes, which is what the link has been seen to deliver within a fifth of the lease's slack
([the rules](../docs/protocol/link-state.md#send-window)). Only this design was built; the others were rejected by calculation.

| Option | Why not |
| --- | --- |
| A fixed window | 64 kbit/s allows 1 KB, which would cost a fast link 64 round trips in a cut |
| Start large, and shrink on delay | The first 64 KB take 1 s at 512 kbit/s. The lease ends before the first measurement |
| Slow start on payload only | A link is idle before a cut, so the restoration itself would pay three round trips. Hence the probes: about 27 KB, once for each direction |
| Packet pairs | They would ignore scheduling delay, but both frames share a TLS record, and so arrive together |
| Let acknowledged bytes renew the lease | The lease would no longer prove when a frame was sent, and the other end would still see old frames |
| Keepalives on a second connection | They would no longer prove that the stream works |

Growth uses a lower bound of the rate, so a router that waits for a core can only underestimate it, and the next quick sample corrects that.
A decrease needs twice the target delay, so that ordinary scheduling delay does not shrink windows and multiply frames.

A window cannot bound one message: a topology record has up to 128 KiB, and a plan message 512 KiB. Those travel in fragments.
Digests wait while records are queued, because a slow exchange would otherwise look like a lost record and start over.

| Measured | Result |
| --- | --- |
| Real routers, 2,000 restorations through a proxy of 512 and of 64 kbit/s | All restored, no adjacency lost |
| Simulated `pomona-600`, p99 of its two signaled cuts (one run each, with this release's other changes) | 27.2 and 30.5 ms; 26.9 and 29.8 ms in 0.1.0 |

Exploration later found two cases in which keepalives escaped these rules:

| Seed | Cause | Fix |
| --- | --- | --- |
| 8000472 | Overdue evidence caused a tick every 3 ms, and every tick sent a keepalive whatever the window. On 64 kbit/s they queued until the lease expired | A full window admits one keepalive for each interval |
| 8000799 | A socket that was briefly unwritable got keepalives without ages, twice in a row on a path of 13 hops. A working tunnel was reported `unconfirmed` | Only the window bounds the ages |

## Outlasting a wrong window

A token bucket, a fall of the rate and a late reader all make the window too large, and [slower growth](bugs/token_bucket_costs_an_adjacency.md) only moved the failure. But the link delivers during the whole burst, so the lease need not end.
Two things ended it: one frame of 20 KB is 2.5 s of silence at 64 kbit/s, and the lease credited a round trip only up to one hold time.

The table counts the runs with a lost adjacency, of 240: 64 to 4,000 kbit/s, buckets of 125 to 1,000 ms of the rate, and 1 to 100 ms. Each link is idle for 80 s, and then gets batches from both ends.

| Change | Idle | Batches |
| --- | --- | --- |
| None | 58 | 17 |
| Probes in frames of 4,000 bytes | 20 | 20 |
| A credit of 3.5 s | 58 | 5 |
| Both, with 2,500 bytes | 0 | 6 |
| That, and payload in such frames too | 0 | 3 |
| **Frames of 3,500 bytes, and a credit for the link's own bytes** | 0 | 10 |

Small frames of payload would multiply the frames of an overloaded router, which cannot tell that its links are fast. A fixed credit would keep a link up behind another sender's queue of 3 s, while its tunnels should leave it.
So `BurstMeter` credits only the bytes that this connection has carried since its last punctual message, and only for 5.4 s.

- **Cost:** The start of 600 routers on 8 cores sent about 500,000 frames, against 460,000 to 520,000. Its CPU time was within the noise: 69 and 72 s, against 67 to 83.
- **A wrong first version** sent one frame in each slice. The two ends' probes then acknowledged each other without end, and once that was fixed, waits for a core between the frames made fast links seem slow. All frames of a probe now leave in one slice.
