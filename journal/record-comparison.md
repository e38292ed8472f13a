# The records against the truth

**Question.** Does any downtime count as up, or any uptime as down, by more than 0.2 s? The [bug](bugs/outage_records_miss_downtime_under_faults.md) lists the fixes.

## The simulator

`Availability.AgreesWithTheSimulatorUnderRandomFaults` passed its 8 seeds, so I ran 600, without its allowance of 450 ms for a silent cut.

| State | Failed seeds |
| --- | --- |
| At first | 23 of 300 |
| With a pass at the end of an outage, and unknown time in the first update | 4 of 300, and 22 more by a mistake of mine: the removal of an unknown period crossed a step of the clock, and made a month unknown |
| With that corrected, and old reports ignored in the record of a router whose clock is ahead | 6 of 600 |
| With those of both ends of its link ignored | 3 of 600, in which all earlier records have moved by up to 1.2 s, as in a [quick reboot](bugs/quick_reboot_with_wrong_clock_moves_records.md) |

A third of the first failures were the test's. Each pass made it sleep for 1 s, so it joined the samples on both sides of that second.

## Real processes

`tests/lab/promise_client.py`, with `--phases faults --faults 200 --seed 20400001`, `-O1` programs and 4 cores.

| Routers; tunnels | Downtimes with an outage; in unknown time | Uncovered | False outages |
| --- | --- | --- | --- |
| 100; 6,600 | 74,303; 14,445 | One of 26 ms, behind two crashed routers | 0 |
| 152; 10,000, the density of the first report | 96,669; 10,249 | 0.5 s and 0.2 s of two tunnels: the withdrawn outage, and the kept link | 0 |
| The same, after all fixes | 97,840; 6,590 | 17, 85 and 146 ms of three tunnels, each before a second failure of the path that dates its outage | 0 |

## An independent checker

A second checker, written for 0.3.0, judged four runs of 12 routers for 100 s each. I traced its reports on outages by kind. One kind was a bug: a paused head-end's outages started 0.3 s late, which [an earlier fix](bugs/crash_outage_starts_before_crash.md) had caused.

| Its report | Why it is no bug |
| --- | --- |
| Downtime before a crash, or before a closed connection, has no outage | It lies in `unknown_tunnel_periods`, which that checker does not read |
| A `head_end_down` starts where the router was running | It starts at the new process's start, because no report dates the stop. The time before it is unknown |
| A router that kept its disk has unknown time | It is the time before a restored tunnel's records, a run that never became ready, or a pause that ended in a crash. The manual lists all three |
| An outage starts after a pause of a router on the path | No lease expired in that pause, or the link lost its signal before a keepalive was overdue |
| A repair has no outage | Two repairs arrived in one slice, and share one |
| A tunnel's last 2 s of downtime are missing | Its deletion was pending. After a crash, its service ends with the start of that write |
| A customer's query omits an outage | By reading: the outage began under that customer, who had left before the queried time |
