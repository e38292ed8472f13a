# The driver: timing replies while it checks them

## The problem

`pomona lab run` times each reply against P2's deadline of 7 s, and checks every router event. One thread did both. It reported late
answers that were not the routers' in two cases: [6,000 routers](scale.md#6000-routers-at-10-a-core) with the driver on its own machine,
and 600 routers that [share 4 cores](overload.md) with it. Each figure below is from one run on a 32-core machine.

## Refusals that came 30 to 60 ms apart

At 6,000 routers, explaining one refusal uses up a slice's search budget. So a full head-end decides one refusal in each slice, and writes
each as its own TLS record. A TLS read returns one record, so the driver read one refusal in each turn of its event loop, and a turn
included a replay step of up to 8 searches of the whole graph. A lab on one machine has no TLS on its APIs, and reads a whole backlog at once.

A test program joined the real HTTP server and the real client over TLS, with 263 refusals of 8 blocking links each. It made either side's loop
take 40 ms for a turn. Replies less than 20 ms apart count as a group.

| Slow side | Before: last reply; groups | After | Change |
| --- | --- | --- | --- |
| The client; the server writes a refusal every 3 ms | 10,645 ms; 263 | 931 ms; 22 | A read takes all records that have left the socket |
| The server; all refusals are ready at once | 368 ms; 10 | 85 ms; 3 | A slice of a batch takes all ready answers, up to 256 KiB, in place of 8 KiB |

Only the first row has the signature of the failed run: single replies, one turn apart. The second was a smaller defect, which a pause of overload
control would multiply. The failure itself was not reproduced in a lab. With 600 routers on two loopback hosts, TLS, and an eighth of a core for
the old driver, 249 refusals arrived within 2.6 s: a network of that size explains several in a slice.

## The replay has its own thread

Every 200 ms, and every 3 s during a measurement, `ReplayWorker` hands the new entries and the watermark to one job. The job owns the checker
until it ends, so only the violation log needs a lock. The simulator runs the same jobs inline.

- Slices on the event loop, first of 1,000 entries and then of 1 ms, were the earlier design. They bound nothing, because one entry can take longer.
- A lower priority for the thread was not tried. It frees what the event loop allocated, so it could be preempted while it holds the allocator's lock.

## CPU time

`pomona-600` with its initial load, one cut, 6 s of churn and the burst, on 32 cores. Most of the saving is the JSON; the changes were measured together.
Old and new took turns, three runs each, while the machine's speed drifted. The last two new runs also had a change to restoration plans.

| | Before | After |
| --- | --- | --- |
| The driver's CPU time, with the final audit and the planners, s | 14.9, 19.9, 20.0 | 8.5, 10.7, 10.5 |
| The driver's peak memory, MB | 327, 325, 331 | 370, 395, 408 |
| Initial load, s | 6.1, 8.3, 8.4 | 5.1, 7.0, 5.7 |
| Burst, ms | 369, 475, 399 | 385, 705, 345 |
| `http_benchmark`, a batch of 5,000; the database, ms | 148; 73 ([an earlier run](http-api.md#costs)) | 65; 20 |

- The JSON lexer, `malloc` and key comparisons led the profile: each of 500,000 events became a tree on both sides. Routers now write the text
  directly from the same list of fields, and clients read responses with simdjson. Requests and files still go through the checked tree parser.
- RapidJSON needs no shared library, but Debian's `document.h` does not compile with Clang 19. `pomonad` does not load simdjson.
- Before time 0, events were fetched every 200 ms, and now every 3 s. The first new run had 1 s.
- While it waits for convergence, the driver polls one busy router in place of all, until that one is at rest.
- TLS sessions are not resumed. A router needs a new connection only when two calls overlap for the first time; that cost was not measured.

After the changes no function has more than 9% of the driver's time. The kernel has 31%.

## On 4 cores, the kernel times the replies

With 600 routers on 4 cores, the driver's event loop got 3% of a core, and was runnable but waiting for 80% of the time. Sending one wave then
takes 2 s, in which it reads nothing. No saving in the driver would give that a safe margin.

`TCP_INFO` says how long ago a socket last received data. All that has been read arrived no later, so that age, less one timer tick, is a lower
bound of the time for which a reply lay unread. The same holds for a new connection that waits for its first request. The checker subtracts both
from the latency before it applies the deadline, which stays 7 s. Whatever is not proven to be the driver's still counts against the router, and
the report's latencies include everything.

| Routers and driver on 4 cores | Initial load | Requests repeated after a 503 | Late answers |
| --- | --- | --- | --- |
| The thread and the cheaper JSON | 60 s | 550 | 607 |
| ... and waves that shrink when acknowledgments take over 2.5 s (not kept) | About 105 s | No report | No report |
| The first row, with the kernel's times and fetches every 3 s | 62 s | 782 | **0**; the driver's own delay reached 6.6 s |

In the first run the routers also started on the 4 cores; in the others they were confined after their start. Smaller waves probably lose because an overloaded
network moves a setup by about one hop for each keepalive, however few there are. So waves shrink only when more than 5% of their requests fail.
Retries used to be invisible, and are now in `initial.retries`.

The deadlines of P3 and P4 still run from the driver's clock. A starved driver issues a cut late, which `max_cut_ms` shows.
