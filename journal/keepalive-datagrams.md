# Keepalives as datagrams, and cheap ticks

## Problem

An idle `pomona-600` with 40,000 tunnels took 1.9 cores. In its profile OpenSSL had 27%, `send` 13% and `recv` 10%, and the evidence 8%. Each second had 10,700 wake-ups for 3,000 ticks,
and 69,000 reads for 26,600 frames, because every wake-up for evidence read every link. And keepalives shared TCP's order with everything else: on a link of 150 ms one lost segment held them
for a retransmission timeout of 500 ms, which was all of the lease's slack.

The roofline is 3,000 wake-ups of 55 µs and 24,000 datagrams of 10 µs: 0.4 cores.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| The payload | A fixed binary format; the stream's `Frame` | `Frame`. The fallback then sends the same payload, one code path builds both, and the frame fuzzer covers it |
| The send window | Datagrams outside it, on links that are proven fast; inside it | Inside, with their own numbers. Outside, a link that slows down while it is idle would never be measured again, and overdue evidence could flood it. A datagram leaves the window once anything after it is acknowledged, so a loss breaks no count |
| What a datagram names | The last frame; the number of frames with signaling | The latter. Only signaling assigns labels, so a lost segment with a record or an acknowledgment holds no evidence |
| A datagram that is older than the stream | Drop its ages; read the socket before every frame; date each label's assignment | The last. On one machine datagrams wait until the tick, so under load most are older than the stream. A read before every frame would add a system call to each wake-up of a restoration |
| A datagram that overtakes the stream | Drop its ages; hold them | Hold. Between machines the two sockets race, and a dropped list costs 200 ms, the whole margin of a long path |
| Datagrams stop | Wait for missing acknowledgments; poll | Both. Acknowledgments alone are too late on a long link. A poll alone misses a busy link, whose frames renew the lease while its ages are lost |
| The time for a poll | | A lease counts from its echo, so a link of 200 ms had 400 ms of slack, less than a missed keepalive and a round trip. With datagrams it now lasts one least round trip longer. Detection still takes at most `hold_time` after the last arrival |
| Waking the receiver | Never, with the kernel's timestamps; only from another machine | The latter, as before. The kernel stamps the wall clock, whose steps could date an arrival before its sending, and so make evidence too young |
| The acceptor's destination | Its configured address; the source of the datagrams | The source. It passes a NAT, and the acceptor never resolves a name |

The padding of every frame to 1,024 bytes and the low-water mark are gone, since no keepalive needs to lie unread in a stream.

## Measurements

600 processes on 16 cores of a busy machine, at `-O2`, with 40,000 tunnels up. Each row is one lab, with three samples of 2.5 s from `schedstat`. The counts are exact, and the cores vary by a fifth with the machine's load.

| Change | Cores | Wake-ups a second | Reads | Writes |
| --- | --- | --- | --- | --- |
| Before | 1.92, 2.05, 1.74 | 10,700 | 68,800 | 26,600 |
| Evidence expiry at the tick, an early keepalive advances the tick, replica probes every 20 s, cached label lookups | 1.91, 1.59, 1.63 | 6,700 | 34,400 | 27,500 |
| Datagrams, without padding | 0.83, 1.01, 0.78 | 4,800 | 4,400 | 4,100 |

The four changes of the second row were not measured apart. The target of 0.6 cores is missed on that machine. What remains: the kernel 47%, of which `sendmmsg` 19% and the wake-ups 6%; the ages 11%; the
planners' drift check 2%. Advanced ticks send 12% more keepalives than fixed ones would.

- **Cached label lookups gained little.** `handle_ages` had 4.2% of 1.9 cores, and then 6.3% of 0.8. Most of that is the first touch of each entry, which no cache of labels avoids.
- **Loss.** In the simulator, a link of 150 ms with 1% loss and a request every second kept its adjacency and its tunnel for 30 minutes.

## What failed

| Mistake | Symptom | Fix |
| --- | --- | --- |
| A datagram beside every keepalive of the stream, and early polls, on any link | 45 links behind 1 Mbit/s lost adjacencies in a restoration. By estimate, the extra datagrams took a fifth of the bottleneck | Neither behind a window under 4 KiB. Without early polls on all links below 32 Mbit/s, evidence expired after a sudden rise of the delay |
| One UDP socket | A dialer that listens on loopback sent nothing | [A further socket](bugs/one_lost_packet_ends_long_adjacency.md) |
| The simulator held a paused router's frames, but not its datagrams | The two paths had different round trips, so the send window never recovered | It holds both, as the daemon does between machines |
| The guess that no lost datagram can expire evidence | About 3 of 10,000 seeds reported a tunnel of 20 links `unconfirmed`, when UDP was suddenly blocked, 30% lost or 600 ms late | See below |
| The grace of a late router also postponed its poll | The grace fell at a tick, and the adjacency ended without a poll (seed 14302591) | Polls and the return to the stream ignore the grace |

**Long paths have 200 ms to spare**, and a sender needs about 500 ms to notice that its datagrams are lost. Sending lists twice after a first loss did not suffice. An exemption in the checkers was tried, and removed, since it only hid a weaker P3.
A list now takes the stream if the age that the previous one gave is within 500 ms of its limit. On 41 real processes in a line, with UDP blocked ten times for 1 s, the tunnel read `unconfirmed` 7 times before, and never afterwards.
Those lists wake their receivers again. **The idle figures above precede this change.**

Under 1% of emulated loss, 40 real links of 150 ms lost no adjacency in 180 s with 549 requests. 5 of their 80 ends had lost one while the lab started, which was not traced.

## Ages on lossy links

The stream is the wrong refuge for urgent ages. A lost segment stalls it for longer than a long path's slack, and without loss it wakes a receiver on most links at every tick.

**The receiver knows when ages are missing.** Its evidence then passes its own limit, which is at least 200 ms before the expiry. So it asks, and a link that loses nothing pays nothing.
The requests of a path do not add up: each hop's limit follows that of the next by a round trip and the allowance, and a link that was asked stays on the stream for a while.
A round trip over 100 ms would leave too little time, so such a link keeps urgent ages on the stream.

The simulator's `LossyRing`: 12 bursts of 4 tunnels from each router, over 60 s. The figures are the tunnels that read down at least once, in four seeds. No adjacency ended.

| Variant | 24 routers, 2% loss | 5% | 52 routers, 1% | 2% |
| --- | --- | --- | --- | --- |
| Before: urgent ages on the stream | 82, 55, 22, 81 | 440, 276, 376, 354 | 495, 271, 272, 521 | 1,008, 974, 785, 973 |
| **Requests, copies by datagram, and separate datagrams for unacknowledged labels** | 0, 0, 0, 0 | 0, 0, 0, 0 | 0, 0, 0, 0 | 0, 0, 0, 0 |
| ... without the requests | 7, 1, 0, 10 | 17, 0, 4, 67 | 4, 7, 0, 255 | 159, 126, 40, 35 |
| ... without the separate datagrams | 18, 0, 12, 3 | 191, 101, 134, 143 | 19, 27, 155, 257 | 233, 364, 368, 288 |

I had guessed that the stalls also shrink the send window until it holds the ages back. Ignoring the link's measured rate changed nothing in these runs, so the window was left alone.
The table precedes two refinements: a router asks only once for the same evidence, and gets no answer if it has missed nothing. `LossyRing` keeps the first and third columns.

On 4 cores beside builds, the initial load, a cut and a burst then had 5 violations. The whole workload had over 5,476 before, in one run each. With 80 of 600 routers lost in a burst on 16 cores, 27,837 and 63,887 violations became 2,216.
Lower age limits had made most lists urgent, their frames woke the receivers, and that lag kept the limits low.

## Early keepalives that share a wake-up

Each link had its own time for an early keepalive, and looked for newer evidence every 20 ms once it was due. One idle lab of `pomona-600` on 16 busy cores, with the variants switched at run time, 4 s each.
The cores vary by a tenth, and include the queries for the counters.

| Interval; look-ahead; advance of a tick, ms | Wake-ups a second | Datagrams | Cores | With limits lower by 300 ms: wake-ups | Datagrams | Cores |
| --- | --- | --- | --- | --- | --- | --- |
| 20; 0; 100, as before | 4,100 | 28,700 | 1.13 | 6,500 | 33,200 | 1.46 |
| 20; 0; 0 | 6,000 | 28,200 | 1.33 | 7,800 | 31,200 | 1.52 |
| 50; 0; 100 | | | | 5,000 | 32,500 | 1.27 |
| **50; 50; 100** | 4,600, with a round of probes of the replicas | 28,400 | 1.11 | 4,700 | 32,000 | 1.27 |
| 50; 50; 0 | 5,100 | 28,100 | 1.19 | 6,100 | 31,700 | 1.42 |

So the lower limits of a late router cost 14% instead of 29%, and an idle network gains nothing. I had expected advanced ticks to cost more than they save; they do not.
An interval of 50 ms for all evidence failed `RepairEvidence.StaysFreshAfterALongBypass`: evidence that is past its unreduced limit must gain time at each hop, so it keeps 20 ms.

## What an idle network still costs

`183e14ba` at `-O2` without a profile takes 0.84 to 0.99 cores, against the target of 0.6 and the roofline of 0.4. Each second has about 5,000 wake-ups and 29,000 datagrams instead of 3,000 and 24,000,
because long paths need early keepalives. That raises the roofline to 0.57, before the protocol does any work. A profile of 5 s on 4 cores:

| Part | Share | Largest items |
| --- | --- | --- |
| The kernel | 25% | `sendmmsg` 11%, `recvmmsg` 6%, `epoll_pwait2` 3%, the heartbeat's sync 2% |
| `pomonad` | 48% | The ages 10%. No other function has over 1.1% |
| OpenSSL | 14% | |
| libc | 11% | The allocator 7% |

The profile is flat, and each wake-up starts on cold caches. No single change gains more than a tenth, so none was built. The target needs fewer wake-ups, which only a longer interval or shorter paths give.
