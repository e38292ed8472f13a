# The HTTP API: slices, the event buffer and the connection limit

## The problem

The API runs on the thread that renews leases and restores tunnels, in a process with 8 MB. The database of 600
routers is 1.4 MB of JSON, a cut makes thousands of ledger events on one router, and a client may stall at any byte.

## Decisions

**Large bodies are a snapshot of the views, encoded in slices of 15 kB.** The next slice is encoded only when the
previous one is written. A response of 4,800 links that was built whole had left 3.5 MB behind in an earlier test
program. Iterating the live database instead of a snapshot would need less memory, but the list would mix versions,
and the audit compares it with the digest. `malloc_trim` follows each exchange of 256 KiB or more. On a router of
`pomona-600` with 40,000 tunnels, PSS was 4,556 kB before and 4,518 kB after one call of each query and a second of
the database. Each database took 32 to 33 ms.

**Events are stored as structures, and encoded only on request.** A ledger event is 56 bytes in a deque, with no
allocation of its own, and an append costs 12.5 ns. The bound is in bytes, because a tunnel event is six times as
large. A page reads the buffer in place, so events can be dropped while it is sent; that is why `missed_count`
follows `events` in the text.

**At the connection limit, the oldest connection without a token is refused, not the newest.** Otherwise 256 idle
sockets from anyone would lock out the operator until their timeout.

**The client never repeats a request.** A repeat after a reset would turn a DELETE that took effect into a 404, and
the history checker would see an outcome that did not happen. It peeks at an idle connection before it reuses it.

**JSON is checked in a pass of its own before it is parsed.** The library's parser callback could limit the depth in
one pass, but it scans an array again after each object in it, which is quadratic in the size of a batch.

## Costs

From `build/benchmark-bin/http_benchmark`, one run on a busy 32-core machine. Client and server share one thread, and
there is no router behind them.

| Operation | Client and server together |
| --- | --- |
| One PUT on an open connection | 50 µs |
| A batch of 5,000 | 148 ms |
| The database of 4,800 links | 73 ms |
| Until an emulation call has left the client | 10 µs |

These figures are from when each value was built as a JSON tree before it became text; see [driver.md](driver.md).

On a ring of 12 real routers, one batch of 5,000 took 0.27 s, and 50 sequential batches of 100 took 1.28 s. The single
batch left 2.4 MB more anonymous memory in the head-end (14.1 against 11.7 MB). The likely cause is that tunnels are
allocated between the nodes of the parsed request.
