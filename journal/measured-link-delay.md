# A link advertises its measured delay

**Problem.** `delay_us` defaults to 0, and nothing compared it with the link. So `--max-delay 1ms` was accepted over a link of 100 ms.

**Decision.** `DelayMonitor` replaces the declared delay with the least measured one, once that has exceeded twice the declared one plus 5 ms for 10 s.
The record carries both, because sites must follow the declared delays: a site that depends on measurements would change its plans with every stall.
The head-ends already review their tunnels after a changed delay, so the moves needed no code.

| Option | Result |
| --- | --- |
| The least round trip of the leases | Wrong between machines, by reading the transport: a keepalive waits unread until the receiver's tick and has no arrival time, so a healthy link shows up to 400 ms. The simulator and an emulated link, which have arrival times, would hide that |
| The send window's least round trip | It rises only by over 200 ms, so it misses a path that grows from 0 to 50 ms |
| Probes that ask for an answer at once (chosen) | None while the keepalives look short. Otherwise one frame in 5 s for each direction, and two a second during the 10 s |
| Half of the round trip | Wrong for a link that is declared as 1 ms one way and 100 ms back. Each end now announces its declared delay |
| Only the local lag as "overload" | A router on an idle machine would blame the link for its neighbor's batching. Frames now carry `is_backlogged` |
| No allowance for the rate (tried) | 45 links behind one bottleneck of 10 Mbit/s advertised 7 ms instead of 1, and links of 64 kbit/s changed their records. Two scenarios failed their final checks, and passed with the allowance |
| That allowance alone (tried) | During a restoration over a shared bottleneck of 2 Mbit/s, 4 of 45 links advertised the queue of the others, 13 to 24 ms. Requiring steady round trips on a slow link cured that |
| An allowance computed from the window, and steady round trips (tried) | On real processes, a fast link of 100 to 160 ms was never advertised, and a steady one only after 14 to 20 s. Undeclared delay keeps the window small, so it is no upper bound of the rate. Replaced by a fixed 25 ms until the window has opened |

**On real processes**, through a delaying proxy, one run each: links of 50 and 180 ms, of 100 to 160 ms, and of 50 ms at 2 Mbit/s or under 100 requests a second were advertised about 10 s after they came up.
A link of 1 Mbit/s under those requests, and one to a router that was paused for 60 ms in every 62, were not within 45 s.

**Limits.** A restart forgets the value for 10 s. A path that grows while the link is up is advertised after 10 to 15 s. A queue that never empties in 10 s cannot be told from a longer path.
On real processes, an idle link shaped to 64, 100, 160 or 256 kbit/s advertised no delay within 60 s (one run each), so only the simulator has shown a false one.
An undeclared asymmetry cannot be measured without common clocks.

**Probes were phase-locked to the ticks.** With 15,000 tunnels behind one bottleneck of 10 Mbit/s, a link of 1 ms advertised 7.1 ms, and seed 9585098 (180 parallel links on one core)
advertised 5.6 ms on links of 0.3 ms. The first looked like a standing queue, and it was not. A probe was a flag on the next frame, which is a keepalive, so every probe left within its tick's burst, and waited for the same
frames of the other links: in the bottleneck, or for the CPU time of both ends. The least of 20 equal samples is no better than one. During an excess a probe now has its own frame, at a random time
250 to 500 ms after the last answer (RFC 2330, section 11.1). Both cases then measure the true delay, with no allowance. Extending the 25 ms to such links was rejected, since it would hide a real delay of that size.

**A wrong guess.** `LongSlowLinks.EvidenceLeavesRoomForSetups` failed with the first version, and the probes were suspected. The cause was the two bytes of the flag, which shifted the timing.
That scenario is marginal: of 24 simulator seeds, 2 fail without this change, and 1 with it.
