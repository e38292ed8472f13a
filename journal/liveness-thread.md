# Leases and evidence on a thread of their own

## The problem

P3's deadline of 1.9 s ran through the event loop and the TCP stream of every router on a path. With 150 routers on a core, a loop waits for up to seconds, so thousands of working tunnels read `unconfirmed`.
Three rounds of heuristics ([overload.md](overload.md), [few-cores.md](few-cores.md), [region-loss.md](region-loss.md)) only moved the threshold. [docs/protocol/liveness.md](../docs/protocol/liveness.md) has the design.

A throwaway prototype had compared the options on 152 routers on one core, of which 20 fail in a burst:

| Option | False `unconfirmed` |
| --- | --- |
| 0.3.0 | 5,123 to 18,263 |
| Late evidence starts no setup | 7,941 to 22,109 |
| That, and a window of setups | 705 to 8,614 |
| A thread, with the loops at nice 19 | 0 in 16 runs; 1 and 2 |

## Decisions

- **The thread is raised, and the loop is not lowered.** Nice 19 would give a loop 1.5% of the weight of any other process in its group, routers of 0.3.0 during an upgrade included, and it survives `execve`. The price is that an unprivileged router gets no priority. It then keeps the loop's graces. The table below has one run of that case.
- **A second socket on the same port.** A classic BPF program of three instructions sorts datagrams by the highest bit of the sequence number. A second port would need new firewall rules. With one socket, either the loop's datagrams wait for the thread's next pass, or a loop that is preempted after `recvmmsg` holds the thread's.
- **Tags count for each label,** so most take one byte. They restart at 0 with each connection, which spares the handover and the upgrade from 0.3.0 any new field.
- **The loop's path stayed at first** for all but fast links with short lists and the default timers. [one-keepalive-sender.md](one-keepalive-sender.md) has what the thread took over later.
- **SIGSTOP** goes to the main thread, which may wait for a core while the liveness thread keeps sending. The thread waits with a signal mask that differs from its own, which makes the kernel look for pending signals.

## Measurements

152 routers on one core, 5,000 tunnels, and the 20 most central routers stop 200 ms into a burst. All builds are `-O1`, each cell is one run, and builds and other labs loaded the other cores. Only large differences count. Rows add up.

| Variant | Violations | False `unconfirmed` | Bandwidth back in 2 s | Initial load, p99 |
| --- | --- | --- | --- | --- |
| 0.3.0 | 1,981 | Nearly all | 42% | 1.9 s |
| First version; two more | No report: the core stayed saturated | | | |
| The head-end's evidence is refreshed on ticks | 48; 38 with batches of 50 ms | 0 | 20%; 7% | 2.2; 1.1 s |
| One keepalive of the loop a second | 133; 29 with 100 ms; 76 with 50 ms | 0 | 3; 13; 1% | 2.5; 1.7; 2.0 s |
| No lease grace between punctual threads | 29; 214 | 0 | 51; 14% | 2.1; 1.8 s |
| The loop is raised while a tunnel's evidence is 1.8 to 2 s old | 44; 32; 61 | 0 | 23; 17; 19% | 1.6 to 2.1 s |
| **Instead, until it has run after its next expiry** | 0; 4 refused writes with 100 ms and nice −15 | 0 | 14; 32% | 2.2; 1.6 s |
| The final code | 0 | 0 | 33% | Not noted |
| The same without `CAP_SYS_NICE` | 67 | None among those listed | 53% | Not noted |

The other violations were `down` events up to 0.1 s late. No run lost an adjacency without a fault. The threads waited 0.1 to 0.4 ms for the core on average. The optimized 0.3.0 had 2 violations and 79% in its one run, so this load is near the threshold. A second run of 0.3.0 at `-O1` had 1,333 and 63%. The final code was idle again 18 to 20 s after the loss.

Idle, the lab took 0.19 cores with 0.3.0. With the thread it took about 0.12 for the threads and 0.12 for the loops while they sent every fifth keepalive (now every third, unmeasured), and 0.17 for the loops if they keep their keepalives.

On 32 quiet cores, `pomona-600` was slower than 0.3.0 with the first commit that enabled the thread, which also had other changes: a conduit's p99 was 45 to 49 ms instead of 31 to 41, a site's 122 to 151 instead of 59 to 80, the CPU time 14% higher, and the last convergence took 1 s instead of 0.2.
Three changes followed from reading: the loop wakes no thread in a repair window, sends every third keepalive instead of every fifth, and skips none while the database changes.
They recover only a part. Two conduit cuts and a silent one on 152 routers and 3 cores, one run each, p50 / p99 in ms:

| Build | First cut | Second cut | Silent cut | CPU time |
| --- | --- | --- | --- | --- |
| 0.3.0 | 23 / 32 | 17 / 26 | 757 / 792 | 38 s |
| Before the three changes | 31 / 42 | 29 / 43 | Not noted | Not noted |
| After them | 30 / 39 | 22 / 29 | 777 / 812 | 47 s |
| After them, under `perf` | 33 / 42 | 31 / 43 | Not noted | Not noted |

In the first 35 ms after a cut, the threads have 4% of the samples and the loop's evidence code about 3%. The rest of the difference is unexplained: bisect the commits since 0.3.0 next.
The last convergence is a multiple of the pacing tick, and 0.3.0 also shows 1.07 s in some runs.

**600 routers on 4 cores still fail.** One run at `-O1`, with the lab on the same cores, lost the 80 most central routers in a burst and had 17,449 violations. The lab applied the faults late, which makes the run invalid.
The initial 40,000 tunnels had no violation. After the loss, only 3 adjacencies ended without a fault, and the cores were no longer saturated 120 s later.
But 0.1% of the bandwidth was back in 2 s, the event stream showed tunnels up 2,122 ms after their link's failure, one listed tunnel read `unconfirmed` without a cause, and the audit ran before the network had converged.
Many disks also completed no write for 5 s. The cause is untraced: the raised threads, which took 0.9 to 1.7 of the 4 cores, may starve the writers.
0.3.0, in one such run, had not issued all events 150 s after the loss, when the run was stopped without a report.

## What failed

- **The first version never left the overload.** It noticed a head-end's evidence only at its limit, took each look for a return of expired evidence, and woke the loop: 16 wake-ups a second for each thread and each loop, instead of 5. The threads grew to 0.55 of the core.
- **A floor of 50 ms on the loop's own early keepalives** failed the simulator's saturated ring in 10 of 10 seeds, which 0.3.0 passes. Waits for a core inflate the loop's round trips, and so shrink the allowances to 5 ms. Limits now use the thread's round trip, and only the thread has the floor.
- **"Only on links that the window has measured as fast"** left the thread idle where it is needed: between machines, a saturated loop measures no link as fast. Hence the list that doubles.
- **A grace for the thread's own wait** renewed leases after a pause. The loop's graces already cover it.
- **Ages outside the send window** tipped a link with a token bucket over in 10 of 10 seeds, against 4 of 10. The cause was older: a queue counted twice against the lease.
- **A loop that was stopped in its sleep** counted as hung only from the end of that sleep, and a tester saw its tunnel up for 2.06 s. Evidence now passes a sleeping loop's last progress by at most 80 ms.
- **Batches of 200 ms** made signaling slow, because early keepalives no longer end them. Traces timed out in the saturated ring at 200, 150 and 120 ms, and pass at 100.
