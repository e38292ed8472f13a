# Standby paths

A premium circuit must survive a failure even if restoration finds no room. Two tunnels with `diverse_from` did not give that: neither was the other's standby, and 12 of 100 such
pairs shared a transit router. [The manual](../docs/protocol/protection.md) has the behavior.

## One tunnel with two LSPs

| Option | Verdict |
| --- | --- |
| A hidden second tunnel, diverse from the first | It would reuse the partner logic. But a request would be two writes, and a ledger would count the two apart, so a move of the active path onto the old standby's links would need the bandwidth twice |
| **A second LSP of the same tunnel** | A ledger counts a tunnel once on each link, so every move and resize reuses the reservations of both paths. No message changed. A tunnel without protection has one null pointer more |

A setup reserves the standby first, and then the active LSP. So its result is still "the new active LSP" for all existing code, and any failure releases both and searches again.
That costs a request a second round trip. Two concurrent Paths would save it, but the setup's states and the list of victims assume one attempt at a time.

A restoration signals one path, because the traffic waits for it. The standby follows 250 ms later, and moves the active path if that blocks every second one.
That build never preempts: a failure should not take a working tunnel down for a path that carries nothing.

**One wrong assumption.** A preemptor prefers the victims that it already has on other links, even to tunnels of a lower priority, since they lose their path anyway. That is false for a protected
tunnel: taking its standby made the preemptor take its active path too. 4,600 explored seeds did not notice, because each preemption was legal by itself. The preference now needs an LSP that shares another link with the preemptor.

## The search for a pair

Suurballe's algorithm is exact for links and routers, but knows no SRLG and no delay bound, and minimizes the sum, which may lengthen the path that carries the traffic. So it is the second of three steps.
The third is the conflict-based search of diverse partners, extended to routers. Pairs of endpoints of `pomona-600`, by the step that decided them, with the median CPU time at `-O1`:

| Network | Best path, then the best second | Suurballe | Branching | No pair | Slowest |
| --- | --- | --- | --- | --- | --- |
| As it is | 10,000; 48 µs | 0 | 0 | 0 | 0.6 ms |
| A quarter of the links removed, three ducts out of each site | 2,893; 47 µs | 2; 0.6 ms | 81; 0.9 ms | 24; 0.5 ms | 3.5 ms |
| Each link also in two of 60 random SRLGs | 2,910; 61 µs | 0 | 90; 2.0 ms | 0 | 13 ms |

No search reached the effort limit. We had expected Suurballe to find most of the blocked pairs, but those are blocked by SRLGs, which it ignores. Its use is the quick proof that no pair exists.
`protected_pair_test` compares all three steps with an exhaustive search on 15,000 queries.

## The time of a switch

600 processes on 32 quiet EPYC cores, at `874fd592`. Three runs of each workload alternate:

```sh
pomona workload generate workloads/pomona-600 --keep-tunnels --protected 4000 --output w \
  --phases conduit:quiet,site:quiet,router:burst-20,conduit:burst-100,link:wave
pomona lab run w --report report.json    # cuts[].standby
```

| p99 in ms, each run | Switches | Switch, less the least delay to the head-end; its p50 | The other tunnels | All tunnels, without `--protected` |
| --- | --- | --- | --- | --- |
| A link, in a wave | 5 to 7 | 8, 6, 4; 3 | 26, 23, 19 | 31, 23, 22 |
| A conduit, quiet | 350 | 23, 26, 25; 6 | 38, 46, 35 | 33, 37, 37 |
| A router, in the burst | 230 | 19, 26, 19; 7 | 46, 52, 50 | 52, 44, 63 |
| A site, quiet | 440 | 83, 31, 31; 8 | 391, 81, 89 | 68, 73, 84 |
| A conduit, in the burst | 400 | 52, 55, 105; 27 | 80, 64, 189 | 63, 84, 72 |

No run broke a promise. The first protected run waited 94 s for its virtual CPUs, and the others 4 to 19 s.

**The target of 10 ms over the delay holds only for the link.** In the simulator, where work takes no time, the p99 is 2.1 to 3.6 ms for a conduit, a router and a site. So the protocol adds little: the PathErr
follows the LSP, which is slightly longer than the shortest way. We attribute the rest to the wait for a core at each router of that way, since a large failure [keeps all 32 cores busy](time-budget.md) until its repairs end. We did not profile it.

The medians of the other tunnels are within the range without protection, except for the conduit's 38 against 37 and the site's 89 against 84. Two of their 15 values are far above it, which three runs cannot attribute.
The whole run takes 15% more CPU time, for a tenth more LSPs on longer paths.

Not tried:

- A source-routed notice would cross as many routers, and so wait as often.
- A head-end could switch on any failure that its database has heard of. That news travels with the repairs, behind the PathErr.

### Notices before repairs

A router already sends its notices no later than its first repairs. To measure what more precedence could gain, the routers beside the cut held all their repairs. The busiest conduit with 349 switches, in the simulator with 32 cores, one run each:

| Repairs start after, ms | Switch, less the least delay: p50; p99, ms | The other tunnels: p99, ms |
| --- | --- | --- |
| **The diagnosis** | 2.7; 10.3 | 24.7 |
| 3 | 1.9; 9.5 | 25.9 |
| 6 | 1.8; 7.7 | 29.7 |
| 12, or 40 | 1.8; 6.1 | 34.3; 62.8 |

Each millisecond that the switches gain costs the other tunnels 1.5 to 2.3 ms, and those are at their own target. So it was not adopted.

**The limit is 6 ms** in that model: 2 to 3.6 for the longer way of the LSP, and the rest for the first slice beside the cut and one frame at each router. Real processes reach it for a link, whose repairs leave half of the cores idle.
For the larger failures the [time budget](time-budget.md) has a typical repair's waits for a core: about 2 ms at each router for a conduit, 3 for a site, and 3 to 5 for a conduit in the burst.
A notice that crosses 8 routers would then take 22, 30 and 30 to 46 ms over the delay, against the measured 25, 31 and 55. This is an estimate, since the notices themselves were not profiled.
One real run with the repairs held for 40 ms still took 18 ms for the conduit and 25 for the site. It had 16 cores beside builds, so it neither confirms the estimate nor refutes it.

**In the way:** the kernel chooses among 600 processes, and cannot know which one has a notice to read. No order of the work within a router changes that wait.

**Requests.** In those runs a burst ended 1.6 to 1.9 s after its last request, against 0.3 to 0.5 s. A protected request without a pair waited for bandwidth records, as a diverse one does.
It now asks the owners of the full links around the element that every path has, and a scenario's refusals take under 0.5 s. The burst has not been timed since.

## Node diversity

A search first finds the best path, and repeats without the partner's transit routers only if that path has one. It keeps the second result unless that preempts, is drained or is congested where the first is not.
A reoptimization enters no further router of the partner, and leaves a shared one even for a longer path. Without that, a pair that a failure had pushed together stayed together.
A partner moves out of the way only for `diversity: node`.
