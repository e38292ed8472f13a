# Timers for each link

## Problem

A silent cut took 800 ms. Shorter timers applied to all links of a router, and shortened everything else that derived from `hold_time`: the wait of catch-up for replicas, the replacement of LSPs,
the tick with its ages and digests, and the send window, so that repairs took up to twice as long.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| What do short timers shorten? | The lease; a second timer beside it | A second timer, as BFD is beside an IGP's hellos. The lease and all that derives from it keep 200 and 800 ms, and so does the tuning for overload. The second timer can only end an adjacency early, so it may count from a frame's arrival. A lease counts from its echo, which took a round trip from its slack |
| How does a late router ask for time? | BFD's poll sequence; a hold time in every frame, as in IS-IS | The latter. It needs no state, and a lost datagram cannot leave the ends in disagreement |
| A peer that is busy with signaling | Limit the signaling in flight; extend the timer by it | Extend. The limit slowed the repairs that fast timers are for |
| Ages in the further keepalives | | None. Evidence needs them only every 200 ms |

## Why the defaults stay at 200 and 800 ms

`lab run workloads/pomona-600` on 16 cores that compilers also used, one run each:

| Timers, ms | Adjacencies lost without a fault | p99 of the silent cut, ms | Idle cores |
| --- | --- | --- | --- |
| 200 and 800 | Not run again | 790 to 1,070 earlier | 0.8 to 1.0 |
| 100 and 240, with the mistake below | 60 | 347 | |
| 100 and 240 | 0 | 470 | 1.5 to 2.1, under twice the outside load |
| 25 and 75 | 21, from the initial load on | 491 | |

With 60 routers on one core, both settings lost none, and the silent cut took 328 and 370 ms.

- One clean run does not show that 240 ms never loses an adjacency. A router announces a longer time only after it has been late, so its first stall of 140 ms ends its adjacencies.
- The fault exploration requires an adjacency to survive a sudden queue of up to 250 ms. That is a silence of 350 ms, so it contradicts a detection within 300 ms.
- On a busy machine the lag lengthens the timers, as intended, so the targets of 300 and 100 ms were missed even with those settings. A quiet machine was not measured.

So short timers are for the links that ask, and no default follows the round trip yet. A faster default needs a quiet machine's measurements, and a decision on the sudden queue.

**A mistake.** The grace for a router's own lag also fell at once. A router previews its waiting keepalives only for a link that is about to expire, and the grace fell after that preview. So it ended several adjacencies at a time,
whose keepalives it held. A lower grace now applies from the next arrival.

## Stall notices

**Problem.** Every protection against a late router was a guess from earlier lateness, so a first stall defeated them all. With 80 of 600 routers lost in a burst, one hub stalled while two of its
neighbors ran on time, and these ended their adjacencies. With short timers, any first slice of 40 ms did the same.

| Option | |
| --- | --- |
| A thread that sends all keepalives | It needs the leases and the evidence, so a lock, which a preempted event loop would hold |
| Announce a longer time before heavy work | The router does not know when it will wait for a core |
| **A thread that sends one datagram when the loop is late** | It shares only sealed bytes, and never runs on a router that is on time. It has used no CPU time, so the kernel runs it at once |

- The loop seals the notices with the link's own key, again after every 24 datagrams, which keeps them in the replay window. So the thread needs no key and no cryptography.
- Each notice is sent once, so a hung loop gets 3 s and no more. `SIGSTOP` stops the thread too, so a paused router is detected as before. P3 rests on evidence, which a notice does not renew.
- The stalled router's own leases lack echoes too. It counts its own notice only after 250 ms more: otherwise the repairs for one link of a silent conduit would suspend the timers of the others.
- The cost is one `timerfd_settime` for each tick, and 4% more sealed datagrams.
- A stall of the virtual core stops the timer as well. The simulator has no such thread, so it still tests the older protections alone.

With the notices, `lab run workloads/pomona-600` again, one run each beside builds:

| Timers, ms | Cores | Result |
| --- | --- | --- |
| 100 and 250 | 16 | No adjacency lost and no violation. The silent cut took 389 ms, since the lag lengthened the timers |
| 100 and 240 | 4, with 38% of steal time in a sample | 513 expired leases and handshakes, and the initial load had not ended after 170 s |

In the second run, routers waited 70 ms for a core, so nearly every tick also sent notices, and the threads beside the loop took 0.65 cores. The timeout of a notice now grows with the timers that a late router announces.
No run with the default timers had as much steal time, so the two are not compared.

**So the defaults stay.** A false loss has no exception, and the second run had them. Shorter defaults would also double the keepalives, which a saturated machine lacks the CPU time for, and end an adjacency
behind any sudden queue of 140 ms. Links through a TCP proxy get no notice. A default that follows the round trip would have to exclude all these cases, and was not built.

## The trade-off, and the limit

At `183e14ba`, one run each beside builds. The first three columns are the initial load and one silent cut of 3,200 tunnels on 16 cores, and the last the whole of `pomona-600` on 4.

```sh
benchmarks/overload.py WORKLOAD --set timers.keepalive_interval_ms=100 --set timers.hold_time_ms=240
```

| Timers, ms | The silent cut's p99, ms | Idle cores | False losses | On 4 cores |
| --- | --- | --- | --- | --- |
| **200 and 800** | 812 | 0.84 | 0 | No false loss. The silent cut takes 1.6 s or more |
| 200 and 500 | 563 | 0.88 | 0 | No false loss and no violation; 1.4 s |
| 100 and 240 | 262 | 1.36 | 0 | No false loss, and one write got 503; over 2 s |
| 20 and 60 | 232 | 4.74 | 0 | Not run |

**The limit.** A silent cut is restored at best after the hold time and a repair of about 25 ms. The hold time must cover an interval and the longest delay that a working link may add at once.
The fault exploration tolerates a sudden queue of 250 ms, so no default can be under 250 + 25 ms and an interval. The target of 300 ms would leave an interval of 25 ms, which costs about 4 cores.
With the 1.2 cores of the target, the interval is about 120 ms and the limit 400 ms. So 100 and 240 meet the time only by giving up that tolerance, and miss the cores.

With 20 and 60, the limit is 85 ms, and the keepalives cost 3.9 more cores against a target of 2.5: 30,000 wake-ups and 240,000 datagrams a second. The other 150 ms are probably the grace of 16 times the lag,
which a lag of 11 ms explains on these busy cores. That was not traced, and no idle machine was measured.

**The defaults stay.** 200 and 500 cost nothing, and would pass the queue by 50 ms. But they halve the pause of a process or a virtual core that an adjacency survives, from 600 to 300 ms, and these machines had such pauses.
They also allow only 50 ms of link delay, so the default would have to follow each link's round trip. Two clean runs do not show that they never lose an adjacency, and they still miss the target.

Not built: a suspicion that moves the tunnels while the adjacency stays. Segment repair needs a lost link, so these would be moves by the head-ends, and a drain of such a conduit takes 400 to 560 ms.
After a suspicion at 250 ms, that is no sooner than 200 and 500.

## With the liveness thread

The [liveness thread](one-keepalive-sender.md) now sends the heartbeats and times the silence, so no lag of a loop lengthens a short hold time or ends its adjacency. What remains is the link's own tolerance.
The simulator measured it on a link of 5 ms, in steps of 10 ms with 12 phases each. All figures are in ms:

| Timers | Slowest detection | Longest pause of a process | Longest sudden queue | Losses in an hour with 5% of packet loss |
| --- | --- | --- | --- | --- |
| **200 and 800** | 770 | 600 | 600 | 0 |
| 200 and 500 | 484 | 300 | 290 | 0 |
| 100 and 400 | 388 | 300 | 300 | 0 |
| 20 and 280 | 273 | 260 | 250 | 0 |
| 80 and 240 | 234 | 160 | 150 | 0 |

Real processes at `-O1`, one run each beside builds. No run lost an adjacency without a fault:

| Network | Timers | p99 of the silent cuts, ms | Idle cores |
| --- | --- | --- | --- |
| 600 routers, 16 cores | 200 and 800 | 818 | 1.2 |
| | 80 and 240 | 254 | 1.8 |
| 152 routers, 8 cores | 200 and 800 | 816 to 824 | 0.25 |
| | 80 and 240 | 259 to 273 | 0.48 |
| 152 routers, 2 cores | 200 and 800 | 945 to 988 | 0.23 |
| | 80 and 240 | 409 to 460 | 0.40 |

The optimized 0.3.0 also lost none in the last case, and took 323 to 401 ms. So the thread's gain for short timers shows only with longer waits of the loops, as in `LivenessThreadTest.ShortTimersOutlastLateLoopsAndIgnoreTheirLag`.

**The target of 300 ms is met by 80 and 240, but not safely, so the defaults stay.** A paused process is as silent as a cut link, and the scenarios require an adjacency to survive pauses of 500 ms.
So no default can be under 500 ms and an interval. 20 and 280 would pass the queue of 250 ms within the target, but not those pauses, and cost ten times the keepalives.

Evidence that tells a cut from a delay was considered, and not built:

| Evidence | What it excludes | What remains |
| --- | --- | --- |
| A third router confirms that the neighbor runs | A pause | A queue. With ticks of 200 ms, that needs 450 ms and the repair, and about 700 ms if datagrams were lost just before it |
| The neighbor's kernel acknowledges a TCP segment | A pause of the process, but not of its host | A queue, now in both directions: 500 ms after the probe |
| Several links of a conduit fall silent together | A pause of one router | A queue at their shared bottleneck, and a paused host |

Nothing tells a queue from a cut before the queue has delivered. Only repairs that start on a suspicion, and keep the adjacency and the LSPs that find no bypass, could reach 300 ms with these timers. That needs a new state of a hop.
