# Fault exploration

## Problem

The promises have to hold under any interleaving of faults and requests. A lab of real processes runs one
interleaving a minute and cannot repeat it. `docs/simulator.md` describes what was built instead; this entry has
the decisions and the bugs.

## Decisions

**The checkers are the lab's.** `CheckedSimulator` feeds `verify/checks` directly, at the moment of each event.
Generating a workload for the driver would have needed no new code, but a workload cannot express a patch,
`If-Match`, a reconfiguration, a failing disk or a fault that depends on the state of the run, such as the limit
on lost copies.

**A random subset of disturbances for each seed**, not a fixed mix. Gaps between steps and fault durations are
drawn on a logarithmic scale from microseconds to seconds, with extra weight near the hold time, so that a fault
lands inside a setup or a commit as often as between them.

**One process for each seed.** A broken invariant aborts, and must fail only its seed. A seed takes about 35 ms
of CPU, of which about 5 ms is system time, mostly for the new process.

**Processing time is charged after a slice, as time during which the router is busy.** Inputs that arrive
meanwhile share the next slice, which gives realistic batches without a queue of delayed outputs.

## Bugs found in the router

| Symptom | Cause | Fix |
| --- | --- | --- |
| Two requests that each reserved the other's last link were both refused, although either fits alone | Both blocked, and both woke when their feedback expired: after the same 300 ms, on the same 50 ms sweep. They collided every 350 ms until they gave up | The sweep interval has jitter |
| A priority 4 tunnel stayed down for 12 s beside a priority 7 tunnel that it could preempt | Feedback said that the link was full while the database still showed nothing preemptible. The record that then showed it lowered every value, so it was no "increase" and woke nobody | More preemptible bandwidth counts as an increase. The audit now counts preemptible bandwidth too, which turned 1 failure in 25,000 seeds into 4 in 3,000 |
| A tunnel stayed on a drained link although another path had room (3 in 25,000 seeds) | Its move failed on a reservation so brief that no record showed it, so no record showed its release either, and only an improved map started a retry | Such a tunnel also retries every 2 s |

All three are lost or synchronized wake-ups, and none broke P1 or P3. The second surfaced by chance, as a change
after the convergence deadline. Each check that states what must eventually happen (a path exists, so the tunnel is
up; another path exists, so it leaves the drain) then found its bug within thousands of seeds.

## A cost that stays

A router restarts on an empty disk with its clock set back, during a partition. When the partition heals, its
record from the earlier boot outranks the current one until the router jumps past it. For that round trip its
links are missing from the databases, so head-ends reroute healthy tunnels (1 in 50,000 seeds). No promise is broken.
Avoiding it would mean keeping a tunnel up although the database lacks its link, which is the evidence that P3 relies
on when a `PathErr` is lost. So the check that no path is lost without a fault exempts paths through a router that
has restarted after its clock was set back, for 2 s after an adjacency comes up.

## Exemptions

An independent review compared each exemption with the design. Several lasted for a whole seed, or covered elements
that their cause could not affect. The last column counts the seeds that fail when the present exemption is removed,
which also shows that its check can fail. Exploration stops after about 20 failures.

| Check | Was excused | Is excused | Without it |
| --- | --- | --- | --- |
| No adjacency is lost without a fault | Everywhere, for good, after any drain or reload | On a link that a reload removes, until it is back | 20 of 291 |
| No request is refused while a path had room | The same, and for 5 s after any fault or repair | Over a drained link, and while a link is removed, has less capacity or has other groups | 4 of 1,000 |
| Constraints hold on each new path | While a link has other groups | The same: the checker knows only the topology's groups. The next audit checks every path | 5 of 1,000 |
| A router is ready | If any replica is away | Without a majority. After a restart: without a caught-up majority or all replicas | 20 of 187 |
| | | Or if it reaches none of its [witnesses](replica-set-witnesses.md), and lacks two routers besides its replicas | 10 of 1,500 |
| The audit of tunnels | For all tunnels of a head-end whose write waits for a quorum | The surplus reservations of that write, and the path search for its diverse partners | |
| A tunnel leaves a drain | For every tunnel that was ever in a diverse pair | For loose hops, whose search is bounded, and for uncommitted writes | |
| No path is lost without a cause | For every cause but a link failure | For preemption and changed groups. Never for a move | |
| No tunnel goes down at its own commit | Always | If a link on which it had a reservation during the write failed | 20 of 144 |
| | | Or if a preemption was claimed on such a link, and its priority is not 0 | 8 of 1,000 |
| No write times out or gets no answer | Always | If its head-end's process or disk had a fault during the write or in the 2 s before | 21 of 80 |
| | | Or if so many replicas had one, or were partitioned, that no quorum was left. During a change of the replica set, one is enough | 0 of 1,000; 2 of 40,000 for that change |
| | | Behind another write, when its tunnel went down meanwhile, and if feedback was off at some time during it. Never for a cut alone, or a reset session | |
| No replica is unresponsive | Always | After the seed's first fault other than a cut | |
| P3's deadline | Not excused, but a third silent failure within 2 s was never injected | 30% of the seeds inject it, which waives this deadline for 2 s. All other checks stay on | 0 of 8,000 |

The limit of two lost copies stays, since it is the promise's own. Excused findings also used up the violation log's
ten entries for each check, so that a later real one would have been dropped; the simulator's log now has no limit.

The narrower checks found one bug in the router, in 3 of about 80,000 seeds. A link's return is advertised up to 1 s late.
If it had been down for more than 4 s and the tail-end was reachable otherwise, a request that needed it was refused at once,
as if no path could ever hold it. A head-end now waits whenever a down link could complete a path. Waiting whenever any link
is down was simpler, but delays the refusal of an impossible bandwidth by 2 s. After the fix, seeds 400001 to 450000
passed at 4f2ebab.

The exemptions for timeouts and for a tunnel that goes down at its commit were narrowed last, and exposed no bug in the router.
Three cases were missing at first: a change of the replica set, a preemption on a full link, and feedback turned off during a write
(1 of 50,000 seeds). With them, seeds 7200001 to 7220000 passed. No event reports the path of an uncommitted write, so the check uses every link
on which the tunnel had a reservation during the write, its old path included.

Still unchecked: a 503 `not_ready` during a round, since readiness is checked only at rest; that a preemption's claimant outranks its victim (the ledger's property test covers it), and the audit of a
network whose links differ from the topology, since they are restored before it (scenarios cover it).

Later changes to these exemptions:

| Check | Is excused |
| --- | --- |
| No write times out | By an impairment of a link on which its tunnel has reserved. If it lacks an owner's confirmation of its refusal: by an impaired link on a route to that owner that is no longer than the best one without a fault (any route during a drain or another metric), or by recent faults on every route |
| No request is refused while a path had room | Never by an impaired link |
| No tunnel preempts while a path had room | As for a refusal, and over a link that returned less than 2 s before. Only simulations have the exact order that this check needs |
| No alarm without a cause | A start explains one repair of the own copy, in a simulation only after a lost write or disk, until the router is seen ready, and the end of a generation only on a disk that may hold an earlier one |

## Failures that were the harness's

- A restarted machine never answered an idle replica session, so owners lacked a quorum for 10 s. A real TCP
  keepalive probe gets a reset after 5 s, and the model now does the same.
- A write that waits for a lost quorum keeps its reservations, and the audit called them a leak. An appended
  entry cannot be withdrawn, so the audit leaves out the tunnel list of a head-end in that state.
- A reconfiguration sent to a paused router took effect after its call had timed out and after the links had
  been restored.
- A router was offered another's data directory whose headers a stale page had erased. Nothing names the holder of such a
  directory, so it replaced the disk, and a third copy was lost outside the loss budget.
- A request was refused for a drain that nobody had set: a transit router without any copy of its log counts as drained.
- 59 routers on one slow core woke too late for the evidence of 50 hops. A core now runs at most 30.

## Can it fail?

Yes: see [checker-mutations.md](checker-mutations.md).

## Long run

`pomona sim explore --first-seed 2000001 --seed-count 100000 --jobs 8` at commit 85dda97 took 8 min 20 s and broke
no promise. Seeds 2025311 and 2087530 showed the reroute after a clock was set back, described above. After that
exemption, both pass, as do 15,000 fresh seeds at baff192.

Seeds 430001 to 530000 at 56851e5 ran at 25 seeds for each second of CPU time. Two failed:

| Seed | Cause | Fix |
| --- | --- | --- |
| 466068 | The simulator gave a router all waiting calls of a burst of 31,000 in one slice, which took 600 ms and ended its leases. The daemon takes 256 | Both hosts share that limit |
| 516049 | An `unconfirmed` tunnel was repaired while its replacement was backing off. The replacement then failed, and took the working tunnel down with an empty reason | A repair ends the replacement |

Of the next 100,000 seeds, at 60a4b9d, only 584628 failed, through the checker. A transit router without a copy of its log counted as drained until its replicas
returned, 42 ms before a refusal. The checker looked at its quorum only at the refusal, and now looks at the request's whole wait.

Seed 260317 failed once at an earlier commit. It passes at 56851e5, and its cause is unknown.

Of the 100,000 seeds from 21100000, at `ac199180`, the candidate for 0.3.0, five failed.

| Seeds | Cause | State |
| --- | --- | --- |
| 21106254, 21133047 | [A victim's notice hid freed bandwidth](bugs/preemption_notice_hides_freed_bandwidth.md), so the victim preempted needlessly | Fixed |
| 21132812 | [The audit counts a periodic retry as pending work](bugs/audit_flags_retry_of_damped_tunnel.md) | Open |
| 21195541 | [The checker joins a pause to a later cut](bugs/checker_joins_ended_pause_to_later_failure.md) | Open |
| 21192443 | [A write timed out without a fault that explains it](bugs/write_times_out_without_explained_cause.md) | Open |

At `c13e46f9`, which had that fix and an excuse for 21192443 that was later reverted, the 100,000 seeds from 21300000 took 7 minutes on 32 cores. Four failed, and all are open:
21341530 and 21365002 [lose an adjacency](bugs/sudden_queue_expires_lease.md), 21394185 has [an unexplained timeout](bugs/write_times_out_without_explained_cause.md),
and in 21396732 a link is again cut while one of its routers is paused.

## Coverage

2,500 seeds under ASan, UBSan and `_GLIBCXX_ASSERTIONS` found nothing, and ran 95% of the lines of `src/core`
(5,963 of 6,257, by gcov). Most of the rest rejects malformed input, which routers do not send each other. These
parts are not reached, and rely on other tests: a setup's timeout, frames that exceed their size budget, the path
search's label limit, forced recovery of a request log, and duplicate router names.

## Speed

`sim run` on `pomona-600` took 175 s of CPU and 1.4 GB, and 97 s with `--no-plans`, on a machine with several times
more runnable threads than cores. The profile is flat and about nine tenths of it is in the routers, whose 600
databases do not fit in a cache, so tuning the simulator would gain little.
