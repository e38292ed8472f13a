# Restart without an outage

## The problem

Every upgrade was an outage. Restarting one busy transit router of `pomona-600` interrupted 4,477 tunnels for up to 2.8 s, and 3,585 even after a drain. A rolling upgrade of 600 routers was
estimated at two hours. The target was no down event, path change or lost write, in 5 minutes. [The protocol page](../docs/protocol/restart.md) has the result.

## Handover or replay

| | A handover | Replay by the neighbors (RFC 3473 section 9, RFC 5063) |
| --- | --- | --- |
| When the ledger is whole | Before the first input | After the last neighbor has answered. One silent neighbor blocks all admission, and that state needs its own rules |
| What neighbors lack | | A head-end's history and `path_changed_unix_us`, the labels' quarantine, loads, and the age limits |
| Messages | One marker and its echo on each link | Two for each hop, and each must agree with the messages that crossed the restart |
| Also covers a crash | No | Yes, but then P3 would need an exception, since nobody knows whether the router's switch works |

Only the handover was built. The table is reasoning, not measurement.

**The same process executes the new program.** Envoy and HAProxy start a second process. Under systemd that needs `MAINPID=` and a wider `NotifyAccess=`, and it has known races with `ExecReload=`.
In a container the main process cannot be replaced at all, and the lab finds its routers by a lock that belongs to the process. After `execve`, none of them sees a change. The price is that the old
program cannot stay as a fallback. Two things replace it: a rehearsal in a child, and a descriptor of the old program, which the new one executes if its start returns an error. It also does so on a fatal
signal before its first slice. The tests use a mock of systemd's notification socket; no real systemd has run a restart.

## Which state passes

Exporting every state of a hop would tie the schema to repairs and preemptions, which change with each release. So the router waits for a moment at which it has only established hops, and Paths that await their Resv.
The latter must pass, since a busy router always has some. The neighbors' echo is a consistent cut (Chandy and Lamport), so nothing is stored or replayed: what a neighbor holds is the pending state that it
already keeps for a slow link. The whole mechanism in the neighbor is a send budget of 0, so a repair pays nothing for it.

| Rejected on paper | Why |
| --- | --- |
| Refusing the unfinished setups | A preemption that has notified its victims would harm them for nothing |
| Storing the Paths that arrive while the others finish | Two neighbors that restart together would each wait for the other's Resvs |
| Reusing both nonces, so that the adjacency ID returns | Two ends whose announcements cross both retain the adjacency. If the connection then fails, they resume after losing messages. With +2 and −2 the ID returns only if exactly one end has imported |

## Evidence

On a long path the head-end's evidence may be 1.7 s old, which leaves 200 ms. No new message refreshes it: the router sends the LimitUpdate of a repair with a limit of 500 ms, and the routers downstream
then send early keepalives. That leaves about 1.3 s. Without it, a scenario on a line of 20 routers takes its tunnel down. The import restores the limits.

A head-end replaces an unconfirmed tunnel at an age of 2.7 s, which is 2.1 s into the restart. The timeout of 2 s makes the restart a failure before that, so no message has to suspend the replacement. Only on links
with a round trip above 25 ms can the replacement come first, and it is make-before-break.

## Evidence without a connection

A new connection takes four round trips before the first ages arrive: TCP, TLS, the hello and the readiness. On links of 150 ms that is 1.2 s, and [the evidence expired](bugs/restart_on_long_links_takes_tunnels_down.md).

| Option | Pause in round trips | Outcome |
| --- | --- | --- |
| Fresher evidence first | 4 | Not built. A keepalive interval is the floor, so it gains 300 ms at most |
| A second TLS handshake on the same TCP socket | 2 or 3 | Not built. It needs an end marker in the ciphertext, and one lost segment still stalls it |
| Passing the connections with their state | 0 | Not built. OpenSSL exports none, and the handover's schema would gain every field of the send window |
| **Datagrams with keys from the old connection** | 1 | Chosen. They need only a timestamp and its echo, and neither end signals meanwhile, so no label changes its meaning |

The keys come from an epoch that the old process has never used, so the new one can start its nonces again. An end stops sending ages as soon as it has resumed, because it may then reassign a label.

In a lab of eight routers with 2% loss that all restart together, the tenth round made three tunnels `unconfirmed`, at a load average of 200. The simulator ran 100 such rounds without one, so a slow start is the likely cause.

## Measured

`benchmarks/restart.py`, built with `-O1`, on a machine that was compiling meanwhile. One run each, under 20 writes a second unless a row says otherwise.

| Network | Cores | `--all` | Median and slowest router | Harm | Writes |
| --- | --- | --- | --- | --- | --- |
| `pomona-60` | 2 | 9.4 s | 246 and 446 ms | None | 174, no 503 |
| `pomona-600` | 16 | 46 s | 370 and 615 ms | None | 926, and four 503s |
| `pomona-600`, to a build that adds fields to the topology record and the request log | 16 | 60 s | 475 and 828 ms | None | 1,167, and four 503s |
| `pomona-600`, at `-O2` with restart datagrams, to a build that adds a field to every frame and to the handover | 16 | 62 s | 481 and 762 ms | None | 1,213, and five 503s |
| `pomona-600-tight`, with 100 writes a second | 16 | 76 s | 531 and 923 ms | None | 5,899, and ten 503s |

The roofline of one restart is four round trips (the marker, TCP, TLS and the hello) plus the start of the program. Conflicts leave about five routers side by side on `pomona-600`.

With Open vSwitch on `pomona-60`, a restart of every router lost none of 43,935 packets through 20 tunnels.

## What failed

| Finding | By | Change |
| --- | --- | --- |
| The export for the rehearsal stalled a head-end with 100,000 tunnels until its leases expired | A ring with one large head-end | The rehearsal gets 500 hops and tunnels, and each link's totals |
| A connection that had not resumed yet counted as a link too slow for its evidence | 9 of 8,000 seeds | No ages are listed on it |
| A handshake that met a brief silent cut never timed out, so the restart did | 1 of 8,000 seeds | The handshake keeps its own timeout |
| An end kept an adjacency that its peer had given up until the next one was up | 1 of 10,000 seeds | The hello ends it |
| Settings with which no new connection works isolated the router | A restart with another `tls_group` | [Trial connections](bugs/restart_with_new_link_settings_isolates_router.md) |
| The old process took 800 ms to close its connections, and the neighbors' leases expired | A test on a busy machine | A neighbor that has echoed a marker retains the adjacency then too |
| Three scenarios injected their fault 9 s after the handover, because `run_until` evaluates its predicate only after a handler | A new scenario that passed without its fix | The fixture polls |
| `lab run --attach` reported the new boot as a crash | Reading the driver | The counter `handovers_imported` |

The handover grows with the state. At `-O1` on 2 cores, a head-end with 30,000 tunnels and a transit router with 40,000 restarted without harm. With 40,000 and 100,000 they took too long, and tunnels read
`unconfirmed`. The default `max_tunnels` is 20,000. The old program now runs no destructors, since closing the store waits for the disk. With 40,000 tunnels, at `-O2` on an overloaded machine, the export then took 0.15 s, reading the store 0.3 s,
the hops 0.2 s and the tunnels 0.45 s, and two of three restarts still made tunnels `unconfirmed`. Untried: sending the first restart datagrams before the import of the tunnels.

A loss of signal ends a retained adjacency at once. A silent failure waits for the timeout of 2 s: giving up after one hold time would bring back [the failure on lossy links](bugs/restart_on_lossy_link_ends_adjacency.md).

## A restart changes nothing

Testers of 0.3.0 found 26 ways in which a restart changed something. They had three causes: slow work inside the silence, a file that bypassed the reload, and state that the handover lacked.

### Slow work before the silence

| Question | Options | Choice |
| --- | --- | --- |
| How to know the silence | A model from the number of hops. A timed rehearsal on the loop. A timed rehearsal in a fork | The fork. A model misses prefixes, slow disks and busy machines, and an export on the loop had already expired leases. The fork costs the router a few milliseconds |
| How to verify the database | On the storage thread. In the rehearsal, on a copy | The copy. It is the code and the time of the real start, it blocks no write, and it protects the upgrade from 0.3.0 too. It needs disk space, so a full disk is refused |
| Running queries | Cancel them. Wait for them. Let `execve` end their threads | The last, which covers every kind of job |
| The last outages | A pass without syncs after the export. A pass before it | Before it. The other still synced after a checkpoint |

At `-O1` on four shared cores, one run each, with protected tunnels. The silence is the longest answer to a ping. No row had an outage.

| Tunnels | Head-end, s | Transit router, s |
| --- | --- | --- |
| 5,000 | 0.08 | 0.02 |
| 20,000 | 0.44 | 0.10 |
| 8,000, each with 64 prefixes and 1.3 KB of text | 0.48 | 0.14 |
| 16,000 of those | 1.02 | 0.22 |
| 18,000 of those | Refused: 1.5 s expected | 0.24 |

A rehearsal exports at any moment, also amid repairs and preemptions. A temporary patch rehearsed after every 97th slice of 2,700 explored seeds, and no import failed.

Not built: sending evidence before the import of the tunnels, which would let the last row restart too.

### One path for the file

The reload could run in the old program before the handover, or in the new one after it. Only the second lets a new program apply a file that the old one cannot read, and leaves the old
configuration in force if the restart fails. Its refusal would come too late for a 409, so the rehearsal calls the same checks first.

### The request log

A restarted owner used to catch up like any other start. A flag that only lowered its read quorum would still have needed the replicas and a write, and so failed on a full disk.
It now resumes as a ready owner, which already repeats both rounds with its own state. That is safe because every entry is committed and synced at the handover, and the stored header must equal the exported one.

### The differential test

`RestartDifferential` runs 24 random steps twice, once with a restart after each. `HandoverFields` requires that each field of the schema is exported at least once, and that an export directly after the import is equal.

| Left out on purpose | Seeds of 200 that failed |
| --- | --- |
| Restorations of down tunnels | 170 |
| The pin of a standby path | 14 |
| Loads before the first record | 4 |
| A link's damping | 1, before the steps included a flapping link |

The third row was a real bug in the first version of this work, which the test found: the first record had no load, and every head-end took that for a relieved link. The rare rows are why the second test exists.

Wrong guesses: an exact comparison failed 50 of 200 seeds, mostly because a repeated search refreshes the details of a reason. Without those, 3 of 200 differed even between two runs without restarts, by races between moves.
So an outcome that differs must be one that some run without restarts has, with other latencies and a later action. Five of 1,000 still failed, because a restart shifts the retry timers for 2 s, and the next step now waits for that. Then 800 of 800 passed.

### The upgrade from 0.3.0

`router restart --all` at `-O1` on four shared cores, under 20 writes a second, with protected tunnels and repeated availability reports. One run each. No write was lost.

| Network | Direction | Result |
| --- | --- | --- |
| `pomona-60` | From 0.3.0 | 10 s, no outage or changed path |
| `pomona-60` | Back to 0.3.0, before the new link protocol | The same |
| `pomona-600` | From 0.3.0 | It stopped after 478 routers, when 84 tunnels read `unconfirmed` |
| `pomona-600` | From 0.3.0, with `--parallel 3` and fewer reports | No outage or changed path. It stopped after 436 routers, when an old one gave up on evidence that stayed too old |

The last two ran 150 routers on a core, at which 0.3.0 reports working tunnels down without any restart. Their stops were not traced further, and the run on 16 cores is still to do.
