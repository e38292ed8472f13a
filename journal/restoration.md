# Beating herding

## The problem

3,200 tunnels reroute at once from one stale database. The target is a p99 within 2x of the floor (24 ms) on 600 real
processes. There are two separate limits: the protocol (refusals and retries), which the simulator shows without CPU
cost, and the CPU, which only real processes show. `docs/performance.md` has the current figures.

## Segment repair

A head-end's restoration is three traversals in sequence: the notice, the Path and the Resv. With plan hints it was at 1.1x the floor in the
simulator, so no tuning could gain much, and on real processes its wake-ups [saturated the machine](#what-limits-real-processes).

Since `8165b90`, an LSP keeps its ID, its prefix and its suffix. The router downstream of the failure holds the plan of each SRLG of its link. It sends a Splice
to the merge point, and a RepairResv reserves the bypass on its way upstream to the head-end. The head-end's own setup remains as the fallback.
`docs/protocol/restoration.md` is the specification.

The first design flooded one notification of the failure. This one departs from it because a flood wakes all 600 routers, and then still needs the round trip of a Path and a Resv.
Notifications now stay near the failure, and the topology record waits for the repairs.

| Simulator, `pomona-600` | Plan hints (`6cdbaa5`) | Segment repair (`8165b90`) |
| --- | --- | --- |
| p99 of the two cuts, ms | About 27 | 10.6 and 9.8 |
| p99 of the silent cut, ms | | 788 |
| Metric ratio of the two cuts | | 1.09 and 1.08 |

That run restored all of the planner's bandwidth, with no violation. The price is longer paths, because a bypass must return to the old one.

The sections below record the earlier design, in which the planner sent each head-end a **hint** with a whole path, and head-ends waited before they signaled it
under shortage. The last commit with hints and those waits is `db7b9aa`. Feedback, detours, the diagnosis and the planner's budgets remain in use.

On real processes ([figures](#figures-of-release-020)), a cut is bound by CPU time, with a flat profile: about 38% in `pomonad`, 27% in the kernel, and 14% each in libc and OpenSSL.

- With the record of the lost link flooded after 12.5 ms, p99 was 52 to 55 ms on a loaded host, and after 45 ms it was 36 to 39 ms. The delay is now 37.5 ms.
- A repair timeout of 50 ms gave up 2,508 queued repairs in a cut during the burst. With 200 ms it gave up none, at about the same p99.
- Planners got three times the search time, after a cut of `-tight` found no plan and took 558 ms. Plans are still outdated in some cuts.
- At the loss of a site, about 7,700 repairs are refused, probably because each neighbor sees only its own conduit fail. Flooding after 5 ms did not help.

## Plans that stay current

Eight cuts of `pomona-600`, 5 s apart and each repaired after 2 s, showed the bad cuts: after a repair, thousands of tunnels return to their paths, every plan
is computed again from nothing, and the next cut comes first. All figures are single runs on real processes and 32 cores, unless they name the simulator.

| Change | Before | After |
| --- | --- | --- |
| **A tunnel keeps its bypass while it fits.** That affords a wait of 200 ms in place of 600, and a plan every 2 s in place of 15 | p99 of 29 to 107 ms; up to 986 searched repairs in a cut | 24 to 40 ms; up to 8. Twice as many plans, for 3% more searches |
| **Splices and RepairErrs carry the known failures**, and a refused repair issues a scarcity report. A merge point had sent its list of abandoned LSPs over the failed link | A cut in the burst, simulator: 364 ms | 64 ms |
| **Failed searches record their full cut** | `-overloaded`: 7.4 million searches, 990 s of CPU | 5.1 million, 745 s |
| **A hop costs 25% of a link in place of 50%, and short bypasses may add 2% in place of 5%** | `-tight`: metric ratio 1.16 and 1.21 | 1.10 and 1.15. `pomona-600` sends 1% more messages |

| Not adopted | Result |
| --- | --- |
| No budget for short bypasses | `-tight`: 1.08 and 1.13. Not run on `pomona-600` |
| No hop cost | `-tight`: 1.16 and 1.17 |
| New LSPs wait for 30 or 80 ms after a repair has passed the head-end ([patch](../experiments/requests-wait-for-repairs.patch)) | A cut in the burst: 288 and 227 ms, against 244 without. The burst is in flight before any head-end knows of the cut |
| A planned route may preempt at its first attempt | `-overloaded`: `bandwidth_restored_ms` 389 and 288, against 420 and 569, and 342 and 390. Within the noise, and a stale plan would preempt needlessly |
| The repair timeout does not grow while repairs keep arriving | A site: 1,185 timeouts in place of 48. `-tight` in the burst: 1,921 in place of 0 |
| The record of a lost link waits 25 ms | Routes converge in 55 to 63 ms in place of 70 to 75, and the p99 is 1 to 3 ms longer |

## Each measure by itself, in the simulator

The first cut of each workload, one run each (`pomona sim run`, seed 1, events up to 5.2 s). To save time, these runs used
a local patch that planned only the conduit to be cut. A p99 of 2,000 ms means that tunnels were missing after 2 s.

| `pomona-600`, floor 23.5 ms | p99, ms | Attempts | Planner's bandwidth | Metric ratio |
| --- | --- | --- | --- | --- |
| Conventional: timed retry with jitter | 2,000 | 4,347 | 78% | 0.97 |
| Detours alone | 2,000 | 5,094 | 98% | 1.02 |
| Feedback alone (replies and scarcity reports) | 82.8 | 7,134 | 100% | 1.00 |
| Plans alone | 26.9 | 3,216 | 100% | 1.01 |
| Reply feedback and detours, no scarcity reports | about 330 | | | |
| Feedback and detours | 29.6 | 3,278 | 100% | 1.04 |
| **All three** | 26.5 | 3,200 | 100% | 1.01 |

| p99, ms | `-tight`, floor 28.3 | `-overloaded`, floor 26.7 |
| --- | --- | --- |
| All three, no scarcity reports | 35.2 | 1,069 |
| Feedback and detours | 77.5 | 215 |
| **All three** | 36.1 | 411 and 499 (margins of 3% and 2%) |

## Scarcity reports

Wrong guess: reply feedback and detours would reach about 35 ms, as the model had it. They gave 330 ms. I first suspected
head-ends that found no path and waited for feedback to expire, but a trace showed not one failed search. Small tunnels made
10 to 19 attempts: some twenty parallel links around the cut were full, and each head-end and each detouring router found
them one refusal at a time.

Flooding those links sooner would wake all 600 routers for each. So the owner's report rides in frames that carry
signaling anyway. That one change took 330 ms to 30 ms without plans, and a cut during a burst on `pomona-60` from 22.8x
to 1.1x the floor. In the same commit, a nearly full link became urgent for flooding when its free bandwidth halves or
doubles; I did not measure that part by itself.

Reports are not free: each crosses every busy link, and a plan fills hundreds of links that nobody needs to hear of. So
a link now reports only after it has refused a Path. In the [CPU model](#a-cpu-model), that took `-tight` from 135 to 102 ms
and the median of `-overloaded` from 146 to 71 ms. Failures without a plan did not change (one link: 49 and 46 ms; a kill
in the burst: 120 and 123 ms).

## A CPU model

Real runs need the whole machine. For the experiments below, a local patch let at most 32 simulated routers run at once, and
charged each slice 50 µs, 8 µs for each input, 15 µs for each frame sent, and 1.3 or 2.2 times its measured duration. That
gave 59 ms for `pomona-600`, 1,010 ms for `-overloaded` and 360 ms for a site, against 72, 1,170 and 400 ms on real processes. It is not
deterministic, so it was not kept. Its figures are single runs, and vary by 30%.

## Diagnosis

A plan belongs to one conduit, and a failed link may lie in three. Taking the SRLG that explains the most failures, after
a wait of up to 5 ms for a second one, picked the right plan for 97 to 100% of tunnels. After a router kill it picked a
conduit, and 30% of the tunnels followed hints through the dead router. Suspecting the router took that case on
`pomona-60` from 2.5x to 1.8x the floor, and its metric ratio from 1.09 to 1.02.

## What plans cost, and why they are on

Real processes on a quiet 32-core machine, at `588eb52`, the first 17.5 s of `pomona-600` and the first cut of the
others, three runs each. The first run without plans met a busy host, and is the slowest.

| | With plans | Without |
| --- | --- | --- |
| `pomona-600` p99, ms | 88 to 95 | 109 to 134, and 216 and 427 in the first run |
| `-tight` p99, ms | 192 to 212 | 422 to 450 |
| `-overloaded` p99, ms | 737 to 947 | 1,058 to 1,448 |
| CPU of the `pomona-600` run, s | 265 to 280 | 204 and 211, and 368 in the first run |
| PSS for each router, MB | 4.7 | 4.4 |

With CPU cost, plans won everywhere, also on `-overloaded`, where the simulator preferred to do without: they saved 2,500 to
8,000 detours and their messages. An idle network plans nothing. Planning at first took 63% of a simulated overloaded run,
and 8 cores at ten times the usual churn. It now waits for changes to settle, tolerates drift up to the plan's spare
room, and has a budget.

A margin of 1% left one cut's weighted p99 at 58 ms after churn; with 3% and the settling rule it was 29.5 ms. On a
160-router overloaded network, one run each, margins of 1%, 2% and 3% restored between 95% and 100% of the planner's
bandwidth with no clear order. The default is 2%.

## What limits real processes

With hints, the protocol was at 1.1x the floor. Real processes were not, because all 32 cores were busy from the cut until the last Resv.
The slowest 1% spent about 25 ms on the notice, nothing in queues or retries, and 60 ms on one successful Path and Resv.

**Roofline.** A tunnel needs about 25 hops in sequence: notice, Path and Resv. The cut makes about 22,000 wake-ups and
20,000 writes, at 110 to 150 µs of CPU for each wake-up on these virtual machines (`event-loop.md`): 2.5 s, or 78 ms
of 32 cores. Reaching 48 ms needs under 1.3 s. The bare cost of waking a process for one message, 55 to 70 µs, would
already use 1.2 to 1.5 s for that many wake-ups. So it takes fewer wake-ups, and every way of getting them that we tried
adds waiting to each of the 25 hops.

Tried at `6194183` with static libraries: three cuts in each run, one run for each row. The host's speed drifted by 30%
between runs, as the repeated rows show, and no variant stands out from that. None was adopted.

| Variant | p99 of the three cuts, ms |
| --- | --- |
| Unchanged | 77, 95, 116; 71, 59, 78 |
| The same addresses in every process (A), to share branch predictor state | 79, 84, 99; 118, 88, 113 |
| Topology records ride only in signaling frames for 45 ms (H) | 126, 137, 99 |
| A and H | 92, 73, 114 |
| A, and 0.6 ms of sleep between busy slices | 86, 88, 108 |
| A, H, and 1 ms of sleep | 66, 57, 77 |
| A and mimalloc (PSS 6.2 MB) | 90, 85, 116 |
| A, H and `SCHED_BATCH` | 67, 55, 86 |
| A, H, `SCHED_BATCH`, mimalloc and 0.3 ms of sleep | 70, 58, 81 |
| A, H, and larger glibc caches | 68, 64, 89 |

Not tried: sending the notice and the Resv straight to the head-end, which would need a data plane; backups signaled in
advance, which reserve capacity.

## Overload

Half of the bandwidth has no room. The first plans placed the largest tunnels first and never preempted. A trace of the
tail showed two causes. About 150 tunnels of priority 4 needed preemption, and each first tried up to 20 links that had just
filled. Each late preemption freed the victim's whole path, and 500 small tunnels raced for those fragments for another second.
Every late success counts in the p99. Leaving those tunnels down would improve the figure and harm the customers.

| First cut of `-overloaded`, p99 in ms, floor 26.5 | Simulator | CPU model | Real processes |
| --- | --- | --- | --- |
| Largest first, no planned preemption, 80 ms wait without room | 1,032 | 1,010 | 1,085 to 1,254 |
| Smallest first under shortage, planned preemption | 187 | 549 | |
| The same, 300 ms wait without room | 198 | 329 | 631 |
| + try a refused hint again after 15 ms | | 413 | 433 |
| + that, and preempt after two refusals | | | 662; 303 victims |
| + that retry, and a longer wait for evidence instead | | | 664 |
| No retry; every planned Path waits 30 or 40 ms | | 343 | 458; 115 victims |
| + flood every 10% change of a nearly full link | | 337 | |
| + that, and up to 60 ms of jitter between attempts without room | | 337 | |
| + that flooding, and no waits at all | | 298; 145 victims | |
| **Waits of 30 ms and 3 ms for each step of priority** | | 157 and 442; 55 and 83 victims | 172, 332 and 345 |

**Smallest first** matters most. The same bandwidth restores 2,000 tunnels where the yardstick restores 1,000. About 8 large
tunnels preempt in place of 150 small ones, and the 270 that stay down need at least 370 Mbit/s, so few fragments tempt them.
The price is that, within one priority, the largest tunnels are the ones left down, and that the net bandwidth
varies from 98% to 108% of the yardstick's (97.5% on one network of 200 routers).

The 80 ms wait was not the cause of the tail. A wait of 300 ms hardly changes the simulator's p99, but fewer attempts are
refused, because head-ends then have the next bandwidth records. It does delay a tunnel that the plan wrongly left out.

On real processes, about 250 planned Paths overtook the teardowns that they counted on, and their detours displaced
others. About 70 tunnels started before the second failure was known, and ignored the plan. One wait before the first Path
cut the refusals of the first 100 ms from about 440 to 20. It delayed even the highest priority by 30 ms, but on saturated
CPUs the median did not rise (123 ms before all these changes, 108 ms after).

What remains is a threshold effect. About 20 tunnels may be late without counting in the p99, and 15 to 70 find room on the victims'
paths after 300 ms. So the figure is either near 170 ms or above 300 ms. Not tried: telling the planner the victims' paths,
which needs inventories of links outside the SRLG and a choice of victims that does not depend on the order of arrival.

## Sites

The cut of a site made 10,000 detours. Nine in ten were for bandwidth, so it is ordinary herding without a plan.

| Site cut, p99 in ms, floor 24.6 | CPU model | Real processes |
| --- | --- | --- |
| No plan | 360 | 362 and 500, under a profiler |
| Suspect and avoid the whole site | 364 | |
| + ignore the hints of single conduits | 364 | |
| Wait 25 ms if the failures have several causes | 379 | |
| A plan for each site | 281 | |
| **+ wait for evidence while a conduit and a site tie** | 152 and 176 | 162 |

Site plans add about 60% to the searches of planning, and 0.4 MB to each router. The wait did not change a conduit's cut
(26.5 ms in the simulator). Plans for single routers would cost as much again, and were not tried.

## Long paths

Kdl had no hints at all, for two reasons. A plan counted as uncontended if each link kept twice its largest tunnel free, which the
2% margin always does when tunnels are small. And with 8 bytes for each hop, half of the tunnels did not fit the inventory.
With the test corrected and about one byte for each hop, every tunnel followed the plan and the attempts fell from 10,700 to 5,400. The
p99 fell only from 379 to 300 ms: 55,000 wake-ups along paths of over 100 sequential hops saturate the CPUs.

On the ring of 600, each conduit carries 10,000 tunnels of about 50 hops. Complete plans gave 952 ms in place of 1,212, but
took 17 million searches and 35 GB of hints during the initial load, which starved the machine: 34 adjacencies ended, and P2
and P4 missed their deadlines. Pacing the searches kept the promises, but with site plans the planning then ran into the cut, and only a fifth
of the tunnels came back within 2 s. So an SRLG beyond 350,000 hops is not planned, and planning pauses for 1 s after a failure.

## Results

Real processes, the first cut of each workload, with its events up to 5.3 s. `journal/measurement-check.md` says how the
workloads are generated. No run broke a promise or lost an adjacency. Other changes to the daemon lie between the commits.

| p99 in ms, three alternating runs on an idle machine | `571db12` | `864230e` | Ratio | Target |
| --- | --- | --- | --- | --- |
| `-overloaded` | 1,613; 1,585; 1,599 | 332; 172; 345 | 59 to 12.5 | 6 |
| Its weighted p99 | 1,455; 1,528; 1,450 | 387; 389; 417 | | |
| Its preempted tunnels | 311; 208; 253 | 118; 105; 69 | | |
| A whole site | 308; 290; 326 | 156; 165; 164 | 12.5 to 6.7 | |

Those runs restored at least 99.8% of the yardstick's bandwidth with a metric ratio of at most 1.04, and took 21% more CPU time
from start to end, probably for the site plans.

| One run each at `864230e` | p99, ms | Ratio | Earlier ratio |
| --- | --- | --- | --- |
| `pomona-600` | 77 | 3.3 | 3.2 |
| `-tight` | 127 | 4.5 | 6.9 |
| `-overloaded` | 179 | 6.7 | 44 |
| Seed 12 | 155 | 5.6 | 6.1 |
| A whole site | 152 | 6.2 | 16 |
| One link | 75 | 3.0 | 4.0 |
| A killed router | 102 | 4.3 | 5.3 |
| A cut during the burst; the same cut without it | 219; 109 | 2.0 times the quiet figure | 2.4 |
| A kill during the burst | 300 | 2.9 times the quiet figure | 2.2 |
| Kdl | 285 | 7.4 | 9.8 |
| Ring of 600 | 1,054 | 7.3 | 8.4 |

`pomona-600` did not move. A profile of the cut of `-tight` is flat: the kernel has 32%, TLS 15% and the C library 14%, and no
function of signaling, tunnels or feedback has more than 1%.

## Outdated plans

The second cut of `-tight` had a metric ratio of 1.15 in 4 of 6 runs. Wrong guess: the order under shortage gave the large tunnels long paths.
A trace of one such run showed hints that had been computed during the first cut. The planner is a hub with several large plans, and its search
budget (4% of a core) stretched each to between 2 and 5 s. The replacement started 40 ms before the second cut. A plan that is paced also combines
the tunnels of its start with the bandwidth of its end.

| Change | Gain by itself |
| --- | --- |
| A plan starts only with half of the search budget in reserve, the oldest first. The budget refills twice as fast | After a repair, a plan of that hub takes 0.2 to 0.4 s. The rate was not measured apart from the reserve |
| A shortage ends the largest-first pass at once | 560,000 expansions for a plan of `-overloaded`, from 1,010,000 |
| A hop costs half of the mean link metric, and the distance bounds are inflated by half | 41,700 hops in a plan of `-tight`, from 46,500; 5% fewer expansions; its metric rose by 0.7% |
| Inventories count changed tunnels by number too | Tunnels without a hint: 20 on `-overloaded`, from 114. Small tunnels had stayed below 1% of the bandwidth |
| A retry may still use the hint | Tunnels that never used a plan because their first attempt preceded the second failure: 10 to 16, from 89 to 206 |

| Real processes | Before (`093ec9c`, `aaf04df`) | After (`db9e208`) |
| --- | --- | --- |
| `-tight`, second cut: metric ratio | 1.15, 1.15, 1.05, 1.15, 1.03, 1.15 | 1.04, 1.04 |
| Its p99, ms | 179, 244, 155, 229; 174 and 301 with a slow trace | 144, 171 |
| Its detours | 360 to 1,993 | 159, 373 |
| `-tight`, first cut: p99, ms | 164, 140, 118, 145; 241 and 239 with a slow trace | 132, 133 |
| Expansions of all plans in a run, millions: `-tight`; `-overloaded` | 290; 693 | 272; 462 |

The runs did not alternate, and the total CPU time of a run did not measurably change. The slowest 1% of `-tight` then followed the plan, and spent
80 to 135 ms on one Path and Resv of about 20 hops: the [CPU limit](#what-limits-real-processes) of `pomona-600` with longer paths. Two cuts of
`pomona-600` on a noisy host took 93 and 164 ms after the changes, and 273 and 162 ms before. Their metric ratio rose from 1.01 to 1.02. In the
simulator, two fresh workloads on that topology (`--seed 51 --fill 70`, `--seed 52 --fill 85`) stayed at 1.2x the floor with all bandwidth restored, and their
metric ratio rose from 1.01 to 1.03 and 1.02.

Tried for cheaper plans, on one plan of `-tight` (530,000 expansions), and not adopted:

| Option | Expansions | Why not |
| --- | --- | --- |
| Bounds inflated by 15%; 30%, without a hop cost | 443,000; 387,000 | 5% more hops, and 1 to 2.5% more metric |
| Landmarks recomputed without the full links (a prototype) | 239,000 | No gain under shortage, where plans cost the most |
| The same with directed landmarks | 347,000 | The same |
| The smallest tunnels first, up to a quarter of a priority's bandwidth | 340,000 | 16% fewer hops and 22% fewer expansions in a whole run, but a p99 of 189 to 259 ms in four real cuts, against 132 to 171 in five. The host's speed varied as much, so this is unproven rather than refuted |

## The tail under overload

Nearly all of the slowest 1% are tunnels that the plan had no room for. They get room that did not exist at the cut:

- **The first cut.** Priorities 1 and 4 alone exceed one minimum cut by 47 Gbit/s, so preemption is unavoidable: placing the leftovers first, five times
  over, still left 50 Gbit/s. The victims free their whole paths, and 10 to 40 tunnels take that room after their wait of 300 ms.
- **The second cut.** In both simulated runs, a tunnel is preempted 0.6 s after the cut, when no restoration is signaling. The workload requests two
  tunnels of priority 4 at 0.3 s. The victim's path reaches the databases with the next bandwidth records, and about 35 small tunnels come up between
  0.7 and 1.3 s. Before that, only 6 or 7 had been late. No policy restores them sooner, and only leaving them down would lower the p99.

A local patch forked the simulator at each cut, so that all variants start from the same state: four first cuts and two second cuts. "Late" counts
the restored tunnels that the plan had no room for.

| Variant | p99 of the first cuts, ms | Second cuts | Late, mean | Attempts | Net Gbit/s |
| --- | --- | --- | --- | --- | --- |
| Unchanged | 343, 187, 112, 114 | 991, 892 | 28 | 3,777 | 872 |
| A refusal reports an error of 25% (G) | 111, 310, 109, 111 | 991, 891 | 24 | 3,394 | 867 |
| Searches without room avoid links with under 3 Gbit/s to spare (S) | 339, 166, 107, 114 | 992, 870 | 28 | 3,217 | 873 |
| They prefer fewer hops | 342, 318, 109, 110 | 996, 865 | 28 | 3,512 | 872 |
| They may take detours (D) | 325, 181, 205, 110 | 996, 869 | 29 | 3,182 | 873 |
| Planned tunnels take no detours | 148, 329, 270, 144 | 978, 821 | 27 | 3,978 | 869 |
| A victim counts its released path as free | 323, 311, 103, 114 | 996, 867 | 24 | 3,515 | 871 |
| 30 retries without backoff | 357, 181, 107, 114 | 989, 874 | 26 | 3,796 | 872 |
| Feedback lasts 100 ms | 346, 184, 109, 109 | 999, 871 | 27 | 4,560 | 872 |
| Up to 60 ms of jitter when the map improves | 352, 181, 121, 110 | 1,008, 324 | 25 | 3,453 | 873 |
| A wait of 200 to 300 ms, the largest first | 338, 302, 106, 110 | 989, 887 | 29 | 3,719 | 871 |
| The same, the smallest first | 315, 298, 109, 125 | 918, 872 | 35 | 3,668 | 871 |
| A wait of 130 ms (W) | 264, 216, 174, 130 | 992, 871 | 36 | 4,374 | 872 |
| G, S and W | 172, 215, 178, 127 | 993, 865 | 34 | 3,662 | 866 |
| G, D and W, S with 10 Gbit/s, and 40 ms of jitter | 168, 212, 171, 157 | 991, 268 | 33 | 3,014 | 866 |

None was adopted. No variant is better in every cut, and G costs bandwidth. A wait of 130 ms would also start among the planned setups on real processes,
which last about 200 ms there. G with the wait of 200 to 300 ms, the largest first, gave 390 and 850 ms on real processes, against 309 and 786 ms at
`aaf04df`.

## Cost of the corrections in 0.2.1

`pomona lab run workloads/pomona-600` on 32 quiet cores, `26ea36c` alternating with `85f90f3`. No run had a violation. Times are in ms, one for each run.

| | `85f90f3` | `26ea36c` |
| --- | --- | --- |
| First cut, p99 | 32.5, 30.4, 27.4 | 31.5, 66.6, 28.1 |
| Burst, from its last request to its last acknowledgment | 320, 200, 227 | 243, 217, 393 |

## Figures of release 0.2.0

On an AMD EPYC virtual machine with 32 cores, with link-time optimization (about 2% of CPU time), and before cuts were armed.

**The target of 18 ms, 0.75x the floor, is missed: the worst cut's median is 33 ms (1.4x), against 78 ms for 0.1.0.** In the simulator, which has no CPU cost,
a cut takes 11 ms. The difference is CPU time: the wake-ups of a cut keep the cores busy ([journal](restoration.md#segment-repair)).

`pomona-600` ran in full with `pomona lab run`. Three runs of `a430f30` alternated with 0.1.0, whose runs had 3 to 17 s of steal time. Three runs of `6dce318`
followed on a busier host, with 37 to 172 s, and without 0.1.0. None of these nine runs broke a promise. Times are in ms, one for each run.

| `pomona-600` | 0.1.0 | `a430f30` | `6dce318`, busier host | Target |
| --- | --- | --- | --- | --- |
| First cut, p99 (floor 23.6) | 77, 93, 73 | **33, 33, 35** | **46, 28, 111** | 18 |
| Second cut, p99 (floor 23.7) | 73, 88, 78 | **28, 29, 93** | **28, 31, 24** | 18 |
| Silent cut, p99 | 743, 715, 893 | 821, **934**, 831 | 790, 824, 833 | 850 |
| Metric ratio, at most | 1.02 | 1.09 | 1.09 | 1.10 |
| Routes after the first cut | 46, 55, 34 | **71, 82, 74** | **83, 68, 109** | As 0.1.0 |
| Burst of 5,000, from its last request to its last acknowledgment | 226, 267, 240 | **290, 326, 393** | **339, 339, 304** | 100 |
| Its flood frames, at most | 8,914 | 12,436 | 12,217 | 15,000 |
| One request: p99 over its round trip | 27, 45, 27 | **18, 28, 18** | **159, 31, 13** | 10 |
| CPU time of the run, s | 491, 511, 506 | 462, 522, 469 | 518, 470, 471 | 550 |
| Mean PSS, MB | 5.2 | 5.7 | 5.7 | 8 |

- Every cut restored all of the planner's bandwidth.
- In the second cut that took 93 ms, 14% of the tunnels did not use the plan. The first cut that took 111 ms followed its plan, and is not explained.
- Routes converge later than in 0.1.0, because the [record of a lost link waits](../docs/protocol/restoration.md#timeouts-and-limits) for the repairs.

Other cases, one run of `6dce318` each, with 13 to 52 s of steal time and no violation. `-tight` and `-overloaded` ran their first two cuts.
The 0.1.0 column is from [other runs](measurement-check.md), at `ca10a66`.

| Case | Floor | p99 | Metric ratio | 0.1.0's p99 | Target |
| --- | --- | --- | --- | --- | --- |
| `-tight`, first; second | 28; 26 | **79; 208** | **1.16; 1.23** | 105 to 159; 113 to 151 | 1.5x |
| `-overloaded`, first; second | 26; 26 | 823; 903. `bandwidth_restored_ms`: **445; 557** | 1.12; 1.16 | 177 to 366; 898 to 1,560 | 4x |
| One link | 25 | **61** | 1.01 | 89 to 111 | 1.5x |
| A whole site | 25 | **422** | 1.04 | 255 to 271 | 2x |
| A conduit's cut during the burst | 25 | **461** | 1.05 | 262 to 542 | 3x |

- A whole site, the second cut of `-tight` and the first of `-overloaded` are slower than in 0.1.0.
- One run of `-overloaded` at `a430f30`, with 1,200 s of steal time, **collapsed**: 531 unexpected adjacency losses and 56,767 violations. See [CPU time](../docs/guarantees.md#cpu-time).
- Requests are slower where capacity is scarce: their p99 over the round trip was 119 ms on `-tight`, and 1,854 ms on `-overloaded`.
- Replica sessions have no emulated delay. At fiber distance they would add about 10 ms to a request.
