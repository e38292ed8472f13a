# Outage records

**Question.** How does a head-end record every outage, with a true start, across its own crash, without slowing a restoration or an idle router?

**The problem.** A tunnel's history was 16 entries in memory. A restart erased it, and a silent outage of 645 ms read as 0, because the repair was the first notice.

## When did it start?

The transition record had the path's last evidence, which is up to 1.9 s old. For a signaled cut that is repaired in 20 ms, that overstates the downtime about 40 times on average.

| Option | Bound | Cost | Verdict |
| --- | --- | --- | --- |
| The path's last evidence | Sound, up to 1.9 s early | None | The fallback |
| An age in each Splice, RepairResv and PathErr | Sound without synchronized clocks, early by the return delay | Bytes and a conversion at each hop of each repair, which is the critical path. A merged repair would need one age for each LSP | Rejected, not built |
| The head-end asks the link's end 500 ms later | The same | Estimated: 400 head-ends, 1.5 links and 12 hops are 7,200 frames, or 0.9 CPU s at 130 µs, just when a second failure is measured | Rejected, not built |
| The link's ends list their losses in their topology records, in wall-clock time | Exact with synchronized clocks | 24 bytes in a record that floods anyway. Nobody reads them before the pass | **Chosen** |

A loss's time is the instant of the loss of signal if the host knows it, and otherwise the link's last echo. The time at which the router *handles* a closed connection is no bound: a batching router handles it 200 ms late.

Wall clocks are checked, not trusted. A loss counts only if it lies between the path's evidence and the head-end's detection. So a clock that is ahead by more than the notice's delay falls back to the evidence, and one that is behind
only lengthens the outage. What remains is an error of less than that delay, and 2 ms are added for it.

The same list finds an outage that no transition shows: a resize or a move that completes after a silent cut, and before its notice. Each route that a tunnel leaves is kept for 2 s, and becomes an outage if a loss matches it.

## Off the restoration's path

A transition copies two names and moves a route into a map. The host *pulls*: a pass resolves the losses, and hands batches of 256 to a writer's thread. There is no flush after a failure. The periodic pass takes the outages,
and a failure postpones it by 400 ms. A query waits for the same pass, since a dashboard would otherwise force a write in the first milliseconds.

That leaves outages in memory for seconds. It is safe because the file never claims more than it has: each pass ends with a heartbeat, "complete up to T", and a crash is an outage from T. T is not the present, but the oldest evidence of any
tunnel that reads up, since a silent cut may be undetected. The bound of 5 s is then spent as: up to 1.9 s of evidence, the interval, 0.4 s of postponement, and 0.2 s for the write. My first design used a fixed interval of 2.5 s;
deriving it from T makes the passes rarer whenever the evidence is fresh.

| Heartbeat, on ext4, CPU time over that of the wake-up (26 µs) | µs | Survives a power loss |
| --- | --- | --- |
| `pwrite` alone | 21 | No: the outage would start up to 35 s early |
| `pwrite` and `fdatasync` of one sector | 156 | Yes. **Chosen** |
| One SQLite commit | 244 | Yes |

A store to a mapped page needs no thread, but has the first row's flaw, and a page under writeback can block the event loop.

## Unknown, never up

| Case | How it is found | Result |
| --- | --- | --- |
| No file, or a corrupt one | | Unknown from the start of time, for each tunnel that is loaded |
| A rolled-back disk | Catch-up finds a commit or an epoch that the disk lacks | Unknown from its heartbeat. Without that sign it cannot be told from a dead router, and counts as down |
| A failed write, or a backlog | The writer reports it | The recorder starts a new session, as after a rolled-back disk. My first design retried the batches, and needed a second bounded queue and a rollback of the writer's state |
| The age or size limit | | Unknown up to the last deleted end |

A clock step is not a gap. My first design recorded the skipped time as unknown, but a clock that visits 1970 would then have made all history unknown. No real time is skipped, so lengths come from the monotonic clock, and what lasts
moves with the step. The heartbeat has the kernel's boot ID, so this also holds while the router is dead. Expiry deletes at most a day each hour, so a clock that is briefly years ahead erases little.

The time from the last heartbeat or evidence until a failure is certain has since become [unknown](bugs/outage_start_is_imprecise.md), so the early starts below no longer count as down. Steps have been redesigned: see [record-clock](record-clock.md). A failure of an own tunnel now also starts a pass, 400 ms later.

## Measurements

All with `-O1` programs on a loaded machine.

| What | Result |
| --- | --- |
| 200 random faults on 12 real routers with 48 tunnels, against the script's own record | 874 hits. None was missing or too short, and no other tunnel had an outage |
| How early the start was, median and maximum in ms | Signaled cut 2; one-way cut 187 and 321; silent cut 254 and 389; killed router 325 and 500; paused one 301 and 567; killed head-end 2,012 and 4,200 |
| The same faults in the simulator | `OutageRecords.AgreeWith200RandomFaults` |
| The busiest conduit of `pomona-600` | 3,736 outages for its 3,736 tunnels |
| The writers' threads of 600 idle routers with 40,000 tunnels | 0.027 cores |
| A customer's monthly report, with a million outages in the files | 0.26 to 0.31 s over 600 head-ends; 0.36 s with all in one, whose file has 154 MB |
| The same for an SRLG, all in one head-end | 3.7 s through the index by name, whose rows are scattered; 1.0 s with one scan by the end |
| Listing 500,000 outages as CSV | 15 s. The command builds a JSON tree of all rows, which is the remaining headroom |

An outage ends at the start of the slice that brings the tunnel up, which is its `path_changed_unix_us`. The event has the end of that slice, up to 11 ms later in the run above.

The simulator's test found one defect. When keepalives became datagrams, `LinkTiming::echoed_at` came to cover only the stream, and was seconds old on an idle link. Silent cuts then started 3 s early, and a route that a tunnel had
left in that time became a false outage. The lease now keeps the latest echo of either kind. A tunnel that moves within one keepalive interval before a silent failure of its old route still gets an outage: its path may have failed.
