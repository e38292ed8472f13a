# Did a check or a test become weaker?

A model that wrote none of them read each change of the checkers since `6818647` (0.2.1), and of the tests since `96cb9b64`.
The rule: a wider exemption, a longer timeout or a weaker promise is no fix, and only a test that is as strict replaces a wrong one.
Four checker files, one test and one fuzzer input were weaker or incomplete. The last section says what remains so.

## Checkers

Each file that lost lines. The verdict compares it with `6818647`, before the corrections of this review.

| File | Verdict | Why |
| --- | --- | --- |
| `exploration.cc` | **Weaker** in a quarter of the seeds | It adds restarts, datagram faults, protection and forwarders, and removes no fault. But a round with a restart waited 10 s before P4's 10 s began, also for its other faults. Partly corrected |
| `fault_injector.h` | Stricter | Three more faults. Only the constructor moved |
| `audit.cc` | Stricter | The events must also give the listed standby path |
| `audit_databases.cc` | **Weaker** | It took the owner's measured delay as the expected one, whatever its size. Corrected in `settled_audit.cc` |
| `audit_tunnels.cc` | Stricter | Standby reservations and constraints, and node diversity. For links and SRLGs the test is the old one |
| `exemptions.cc` | **Weaker** | Any queue excused `link_delay_exceeded` of any size, and that size then loosened the checks of delay bounds. Corrected. A handover excuses the log's catch-up, and no loss |
| `history.cc` | As strict | It records `hold_down`. Only such a call excuses a `down` event with the cause `request` |
| `history_checker.cc` | Stricter | Standby paths get P3 and the constraints. Only the time of a handover has no verdict |
| `history_checker.h` | Stricter | A second path checker, for the standby paths |
| `live_audit.cc` | Stricter | A missing standby fails the check that all tunnels are up. Only a written tunnel's own standby hops join its exemption |
| `network_mirror.cc` | Stricter | Snapshots carry the standby path |
| `path_checker.cc` | As strict | The same rules for either path. The new return for an empty path skips two empty loops |
| `path_checker.h` | As strict | The default is the active path |
| `priority_planner.cc` | As strict | It skips only searches between partitions, which cannot succeed |
| `request_checker.cc` | As strict for unprotected tunnels, **incomplete** for protected ones | It tried only the best path for a pair, so it missed a needless refusal in a trap topology. Partly corrected |
| `settled_audit.cc` | Stricter | It also finds a missing or drained standby that has room |
| `tunnel_set.cc` | As strict | The reference search avoids a partner's standby and routers only where the request demands that |
| `.ci/run` | As strict | Every stage remains. The two ASan stages have complementary labels, and the stages with deadlines still run alone |
| `scripts/lint` | As strict | Without a base commit it checks every file. The newer clang-tidy has two of its new checks turned off |

The label checker in `simulated_switches.cc` is new, so it replaces nothing. For 60 s after a replaced disk it exempts only the pairs of label and tunnel that
were assigned before. That is the [documented limit](../docs/forwarding.md), and two later assignments are still checked. It does not model the tag that keeps those packets apart.

## Tests

| Test | Verdict | Why |
| --- | --- | --- |
| `TunnelsBehindAFullCutNeedNoSearch` | Stricter | It pins all 100 outcomes instead of 3, with the same bound on searches |
| `PlanUnderShortageRestoresTheMostTunnels`, replaced | As exact, but **the property is gone** | A plan no longer restores the most tunnels. That is a [measured trade](small-tunnels-first.md), and none of P1 to P4. Three more cases pin that priority decides |
| `PlanPreemptsOnlyFor…`, `TunnelWithoutCapacity…`, `SmallTunnelsShareBypasses…` | As strict | Exact results of the new order, with as many preemptions and searches |
| `EntryWithoutCapacityEndsAtOnce…`, `Plans.PreemptWhere…` | As strict | Swapped bandwidths give each tunnel its old role, and the assertions are unchanged |
| `Plans.LeaveTheLowestPriorityDown…`, `Plans.DoNotKeepATunnelDown…` | As strict | Priority now causes the entry without capacity that they need. A shortage within one priority is left to the unit tests |
| `PreemptionCascade`, `test_a_slow_disk_interrupts_no_tunnel`, `RequestsForALostTailEndQueryNoRouter` | Stricter | One more fault each, or a longer one |
| `AgeLimitsStayLowForAMinute…` | As strict | It brackets the new threshold more closely |
| The list of known issues; the mutation `evidence_outlasts_the_deadline`; the script `full_bottleneck_delays_evidence` | As strict | The same condition, at its new location |
| The separate client's old rules | Stricter | They cover standby paths. Status 400 passes only for a switch. `--restarts during` ignores the verdict of `lab run`, and is off by default |
| Its outage rule, `9947ad91` | Stricter | The first lost adjacency can only date a fault earlier |
| Its outage rule in `test_promises.py` | Loose, but new | An outage may end 2 s early there, so that test checks little more than its existence and its start. The client's default is 0.2 s |
| `ReportsProgressDuringASlowInitialLoad` | **Weaker** | It accepted any count of violations. It now replays without a thread, and expects 24 again |
| The shards of `scripts/fuzz` | As strict | Each file runs once, and any failed shard fails the stage |
| The stored input of `link_frame` | **Ineffective** | An instrumented replay made no oversized frame. Its bytes select message types by index, and the schema has changed. A direct check in the harness replaces it, and aborts without the guard |

## The guarantees

The statements of P1 to P4 and their deadlines are those of both earlier commits. The shorter page had lost three promises and five limits, which are back:

- **Promises:** the replica with the last copy cannot be replaced; a 503 names the missing replicas; late replies cause no false 409.
- **Limits:** the 3 s of a stall need a stall notice; an overloaded head-end keeps a tunnel on a newly excluded link; the 5 s start when the head-end reads the write;
  a stale database can refuse within the listed limits; a stalled disk or a late fault can make a checker blame the routers.

## Corrections, and what remains

| Correction | Still unchecked |
| --- | --- |
| A measured delay may exceed the link's by the injected queue and 10 ms. In a settled network, a recent fault must still explain it | Its size on a link with a low bit rate. `pomona check` knows no faults, so it still trusts the value |
| The search for a pair also tries the best path without each of its links | A pair that needs two exclusions. A needless preemption by a protected tunnel's restoration, if only one path was free |
| In the seeds with `seed % 16 >= 8`, P4's deadline starts once no router reports a restart | The other half of the seeds with restarts keeps the fixed wait |

**Polling in every seed was tried.** It passed 1,000 seeds, but changed the timing of seed 19500005, which reproduces [an open bug](bugs/checker_joins_ended_pause_to_later_failure.md).

**A wrong guess.** The audit of measured delays first failed 14 scenario cases. They add delay without telling the checker, and expect the alarm by its text.
The audit's message now names that alarm, so their existing allowance covers the same condition.

With the corrections, 4,000 seeds from 20600000 and all scenarios pass. So the weaker checks had hidden no bug in those seeds.
The tests that changed between `6818647` and `96cb9b64` were not reviewed here, except for the driver's and the fuzzers'.

## After 0.3.0

A second reading of 0.3.0 listed the checks that were still weaker than in 0.2.1. These are restored or tightened:

| Check | Now | Result |
| --- | --- | --- |
| P4's deadline after a restart | It starts once no router reports a restart, in every seed | Passes |
| A measured delay on a link with a low bit rate | At most 250 ms above the link's, which is the queue that a lease tolerates | Passes |
| Arrival times in exploration | On in each fourth seed that has a CPU model. The others stand for links between machines | Passes |
| The outage rule in `test_promises.py` | The client's default of 0.2 s instead of 2 s | Passes |
| Protected victims in `RandomPredictions` | The sets are equal again, and a switchover counts as a preemption | Passes |
| `OwnPendingSetup` | Keeps its 64 kbit/s during the audit | One of the audit's 64 concurrent traces timed out. The audit now sends at most four for each router at once, and excuses nothing |
| A needless refusal of a protected pair | The reference search also tries every simple path of a small graph | Passes |
| The loss of a standby to a down tunnel | Excused only on a link that the down tunnel has used | Passes 3,000 seeds |
| The known issues | [Each must fail](known-issue-tests.md) | |

These stay, because the earlier check was wrong or the new one is as strict:

| Check | Why |
| --- | --- |
| `pomona check` trusts a measured delay | It compares each database with what the link's owner reports, as it did with the declared delay. It knows no faults, so it has no other source. Runs and exploration bound the value |
| The work after the loss of a distant router | `LossOfADistantRouterSearchesOnlyAroundIt` keeps the bound of 100 units for the old scenario, over four times the interval. The larger bound is for a new one, which loses the root |
| The wait of 10 s in the test of an interrupted drain | Another router's record shows the drain, and P4 is the only promise about when it arrives |
| `PomonaLinkUnstable` stays in the test of the alerts | The test cuts a link and then kills its router within a minute, which is that alert's condition |
| The dry run of a restore into a smaller network | It pins three certain rows, and compares every certain row with the real run. The count depends on a race, which the dry run reports |
| The repeated forwarding audit | It repeats only for a tunnel that moved during the audit, and fails on the third mismatch |

These remain weaker or incomplete: the passes that a timer starts, which do not count as pending work at first;
the five scenarios that allow `link_delay_exceeded` of any size; repeated labels after a lost disk, whose tag the simulator does not model; and the property that a plan restores the most tunnels.

### Changed checks since 0.3.0

A model that wrote none of them read each hunk that removes a line from a test or a checker since `7e74a84c`, and compared the names of all tests. Three rules were wider than their cause, and were narrowed.

| Change | Verdict | Why |
| --- | --- | --- |
| A standby may give way to a down tunnel | **Was wider** | Any down tunnel excused it on any full link. It now needs a link that the down tunnel has used |
| The client accepts a tunnel's unknown time | **Was wider** | It could replace the outage of a reported `down` event. It now does so only around a kill of the head-end |
| The client accepts an unknown period across two faults | **Was wider** | One such period could cover a whole run. It must now start at most 5 s before the first fault |
| `check --all-up` excuses a standby that a drain blocks | Wider, as intended | Its own search must find a pair with bandwidth, and none without the drain. Both sides are tested |
| No cause for a standby's loss under `hold_down_standby`; the alarm `switch_unverified` after a start | As strict | Each covers only a new request or alarm, for a bounded time |
| `test_restore_swaps_working_tunnels_only_with_consent` | Stricter | The old assertions remain under `--return-to-paths` |
| `FramesBufferedDuringAPauseDoNotRenewTheLease` | As strict for the lease | Its last wait grew from 260 to 410 ms. By 0.3.0's code, a broken hop waits about 403 ms, so it passed only if the lease ended early |
| `RequestThatTimesOutOnLateRoutersLeavesItsVictimUp`, `NamesTheOwnerThatDoesNotReply` | As strict | Faster routers had removed the trigger. 18 links and dropped replies restore it, and the assertions are unchanged |
| `StallNoticeExtendsALeaseByThreeSeconds` | As strict | The rule now holds only for links without the liveness thread, which has its own tests |
| `AreNotRepeatedOnASlowDetour`, `NoMoveExpiresUntried`, `SustainedOverloadPostpones…`, `QueueAfterLostDatagrams…`, and three tests of outages | As strict, or stricter | Each had pinned its bug, and now pins the correct result. No test moves a tunnel across a setup timeout any more |
| The tests of a single replica's replacement | As strict | They write before the change, since writes during it get 503. A new test covers that time |
| The expected failures of dry runs and restores | As strict | Their seeds pass after fixes. Each remainder has a new seed that fails, and is a known issue |
| The forwarder's tests, the service manager's descriptors, `DependentMoves`, the order of partial lists, the batching delay | As strict | Exact results of the new behavior |

A second model read the first one's own changes, and accepted them: the return guard without unstable links, the deadline after an ended pause, the audit's concurrency, and the limit of 255 hops.
The guard reuses the routers' `FlapDamper`, so it cannot find a bug in that class.

### Changed checks of the work on a machine's loss

Two models that wrote none of these changes judged them from the diffs. No checker in `src/verify` changed.

| Check | Verdict | Reason |
| --- | --- | --- |
| `SustainedOverloadPostpones…`, `LateRouterPostponesTheRecord…`, `SharedBottleneck` | As strict, or stricter | Each had pinned a delay or a symptom that was the bug |
| The tests of an outage's start, and `Availability.AgreesWith…` | Stricter | Unknown time must cover the failure, and an outage may start 0.45 s early instead of 5 s. A new exemption covers the 1.9 s after a silent cut that has ended |
| `FullGroupDoesNotWait`, `StaysIfNoNeighborKnewItsGeneration`, `RefusalsAreReportedOnce…`, `WindowOpensAgain…`, the outage store's fixture, four tests of stall notices | Weaker or deleted at first, then restored | The deleted tests of stall notices had hidden a [lost adjacency](bugs/late_loop_loses_adjacency_to_previous_release.md). `WindowOpensAgain…` now allows one true alarm for one link |
| A caveat in the manual about former replicas | Weaker, and removed | It stood in place of a fix. What remains is a [known issue](bugs/former_replicas_outvote_unreachable_successors.md), which the new exploration of reverted files leaves out |
| Three tests of lowered age limits | Deleted with their code | Nothing replaces them for a late head-end whose liveness thread has no priority |
| The expected failures of restores and of herding on long links | As strict | Their old cases are regular tests, and the scripts show what remains |
| `SmallReleaseIsReportedOnlyIfItLasts`, which is new | Incomplete | It does not check that the timer alone reports a lasting release |

`test_a_resumed_router_does_not_trust_buffered_keepalives` failed once under the thread sanitizer. With 28 copies at once it failed in 13 of 84 runs, and in 1 of 84 if the pause began 3 s after the start. The adjacency ended 0.2 to 0.9 s late.
It had [two causes](bugs/resumed_loop_trusts_lease_of_stopped_thread.md): a race, which is fixed, and a documented grace, which the test's pause now outlasts. A scenario keeps the old timing.

### Changed checks of the work on witnesses, outage copies and claims

A model that wrote none of them read each hunk since `9c0b7c71` that alters a test or a checker. Three tests were weaker and two exemptions wider than their cause. Their authors corrected all five.

| Check | Verdict | Reason |
| --- | --- | --- |
| A router without its witnesses may be not ready | **Wider, forced by a fix** | The old rule [contradicts P2](replica-set-witnesses.md). It first trusted the router's own list, so a dropped witness widened it. It now excuses no router that omits a reachable neighbor. Witnesses beyond the neighbors are still taken on trust |
| A 503 that names an impaired link with a claim | **Wider**; the checker was wrong | It first accepted an impairment that had ended 2 s before the call. The impairment must now last until the claim |
| `check --all-up` and the return of displaced tunnels | Wider, as intended | Its test compares both verdicts with the real undrain |
| The pause of `test_a_resumed_router_…`, 11 s instead of 1.2 s | As strict | The old margin contradicted the documented grace. The test still fails if a buffered keepalive renews the lease, which was tried. A scenario has the old timing |
| `AgreeWith200RandomFaults` | Stricter on the lead; wider by 10 ms, forced by a fix | A crash's outage may start that late only if unknown time covers the failure |
| `Availability.*` | Stricter by 450 ms, but **was weaker** for short cuts | Any cut under 800 ms was exempt while its tunnel read up. Its links must now read up too |
| `test_a_lost_disk_…` | **Was weaker** | Any unknown time passed. It must again cover the time in which the router was dead |
| `StaggeredRestart.*`, which is new | **Was weaker** | An undone gain had removed the limit for partial restarts. It is back, at the measured rate |
| `SingleReplica.*`, the census test of `Forwarding`, `EmptyDiskWithTwoReplicas…`, `test_operator_recovers_without_the_quorum` | As strict | Each had pinned a wait that was the bug. The same assertions hold with the witnesses away |
| `FormerReplicas…Refuted`, `ReplicaChangeExploration`, `RepairEvidence`, the idle token bucket, `SilentCutStartsAt…` | Stricter | More cases, fewer exclusions or closer bounds |
| The damaged heartbeat, the memory of concurrent queries, the simulated forwarder, the autogroup, the transport's ports, two mutations | As strict | The same assertions, with a set-up that matches the product |
| `PatchesKeepTheCopiesEqual…` (9 s instead of 2 s) and `PortWhoseTrafficTheRouterHasMoved…` (5 s instead of 1 s), which are new | Wider, forced by fixes | Patches are now merged, and a port on which tunnels only arrive is now watched. The results that they assert are unchanged |
| The wait in `test_a_neighbor_that_only_dials_…` | As strict | A handshake proves the reconnection, and does not depend on the link's measured rate |
| Expected failures with a new trigger or seed | As strict | They show what remains, and regular tests have the old cases. |
| `EarlierPath.ThroughARouterThatStaysDown…`, which are new | As strict | Stopping all routers left the head-end without its quorum, so that form failed in its set-up. Another test stops all routers |

**Each checker file that lost lines since `7e74a84c`,** judged by its whole diff:

| Files | Verdict | Reason |
| --- | --- | --- |
| `exploration.cc`, `fault_injector.cc`, `fault_injector.h` | Stricter | No fixed wait before P4's deadline, and more workloads |
| `path_search.cc`, `path_search.h`, `request_checker.cc` | Stricter | An exact search for pairs, and a protected tunnel's restoration must take a single free path. Only paths of over 255 links drop out |
| `path_checker.cc` | As strict | A pause that cost no adjacency and no reservation no longer starts P3's deadline. A pause that continues, or cost either, still does |
| `history.cc`, `partition_diagnosis.cc` | As strict | One more recorded option; a message |
| `exemptions.cc` | Stricter | A slow link's measured delay is bounded. The one new excuse is for a new alarm, just after a start |
| `audit.h`, `settled_audit.cc` | Wider, forced by a fix | The witnesses. Fewer concurrent traces excuse nothing |
| `cause_checker.cc` | Wider, mostly forced by fixes | A standby may give way to a down tunnel or be held down, and the 503 above |
| `live_audit.cc` | Wider, as intended | A standby that only a drain blocks |
| `promise_outage_rules.py` | Wider, forced by fixes | Unknown time may replace an outage. A new rule rejects unknown time while a tunnel worked |

**The known issues that left the README:**

| Verdict | Issues |
| --- | --- |
| Fixed | The unreplicated outages, the flapping link, the new group, the needless preemption amid faults, the retained drain, the `tls_group`, the standby that was released in vain, the memory of queries, and two dead replicas |
| Fixed, at a stated cost | The census: its five seeds also pass under the old readiness rule, but any crashed router now needs a witness. Preemption without a quorum: an unanswered write may now preempt |
| Narrowed, and the rest is a known issue | Former replicas |
| Narrowed, and the rest is a limit | Slow disks (a sync of 1.3 s instead of 0.6 s), the attacker on a link, the refused reload (whose tunnels move and return), the delay search (whose last fallback remains), and the large record on a slow link (128 KiB still take 16 s) |
| Marked, not changed | A move that gives way still has the cause `reoptimization`, with a flag. The return after a refused reload has that cause without one |
| No router changed | The reused label was the simulator's error |
| Mitigated, but unproven | The late router still overestimates its link, and no test has that trigger |

**A separate client's rules for 0.3.0** flagged the routers of `9c0b7c71`. Some of them are right:

| Rule | Verdict |
| --- | --- |
| A reoptimization gains 1% | The rule is too narrow. 0.3.0 promised that a gain causes a move, and not the reverse. It should skip `setup.gives_way`, and cannot recognize a reload's return |
| `tunnel switch` lasts | The rule is wrong in the three cases that were traced. It takes every exchange for that command, also one for a claim or a restore. A claim leaves a pinned path alone |
| A move waits for its switches | **The promise is weaker** for a [partner that makes room for a restoration](bugs/dead_forwarders_delay_restoration.md), which can lose packets although every switch answers in time. The other cases that were sampled fit a long path whose first transit router has no forwarder, and so carries no packets |
| Downtime is covered by an outage or by unknown time | The rule is outdated: it reads a head-end's unknown time, but not a tunnel's. With both, a few loaded runs still count 70 to 180 ms as up, against a tolerance of 60 ms. That was not traced |
| An outage starts no later than its failure, and only a lost disk makes time unknown | **Both promises have changed.** An outage starts once it is certain, and up to 1.9 s before it, or 5 s for a head-end, is unknown. That time never counts as up, but `downtime_us` alone can now understate |
