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

**Tunnels are listed in pages, not from a snapshot.** A snapshot of 20,000 tunnels took 11 MiB for each slow reader, and 100 of them ended a router
under a memory cap. With pages of 128 from an index by name, the same readers raised its memory from 50 to 60 MiB, and the first step takes under 1 ms.
The price is that a longer list mixes moments. Links and the database remain snapshots, since the audit compares their parts, under a budget of bytes.

**Connections with and without a token have separate limits, and an admin displaces others.** With one limit, a new connection was the only one
without a token once 256 read-only streams were open, so it gave way before it could show that it was an admin's.

**The client repeats a request only after a 503 with `Retry-After`**, which has not started. A repeat after a reset would turn a DELETE that took effect into a 404, and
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

## Beast's operations

The connection was a state machine of six phases around Beast's parser. It is now one coroutine over `async_read_header`, `async_read_some` and
`async_write`, and the client calls the same operations. The code did not shrink: the limits, heartbeats and retries that came with it take the
lines that the framing had. What Beast 1.74 does not do remains ours:

- Its header limit applies to each read, and it limits neither chunk extensions nor trailers. The stream's read limit and the buffer's size bound them.
- With `eager(true)`, `async_read_some` returns only at the end of the message, so an event stream delivered nothing. Without it, each chunk takes a turn of
  the event loop. `parse_buffered_input` parses what has arrived.
- It has no connection pool. libcurl has one, but [costs twice the CPU time](#libcurl-as-the-client).

CPU time of client and server together, from `http_benchmark` built with Clang at `-O1`. Old and new took turns, three runs each, on a busy machine.

| Operation | Before | After |
| --- | --- | --- |
| One PUT, µs | 42, 40, 42 | 49, 48, 45 |
| Until an emulation call has left (wall time), µs | 10.8, 10.4, 11.0 | 11.2, 11.5, 11.9 |
| A streamed page of 1 event, µs | 16, 20, 21 | 24, 22, 22 |
| A streamed page of 50 events, µs | 45, 78, 83 | 75, 86, 89 |
| A polled page of 2,000 events, ms | 2.1, 3.7, 3.8 | 2.5, 3.7, 4.0 |
| A batch of 5,000, ms | 49, 47, 49 | 36, 35, 32 |
| The database of 4,800 links, ms | 20, 20, 21 | 8, 15, 14 |

A PUT also gained a `poll` for a closed connection and two header fields. The last two rows include a change that copies strings without escapes
directly; it was not measured alone.

## Fewer layers

A call was an exchange, a connection and an observer between them, and the server had a table of connections behind an interface with one implementation.
Merging those took `src/http` and the client's HTTP from 2,021 to 1,712 lines, with the same tests. Old and new took turns, 15 short runs each, on a busy machine.
The least CPU time was 23.8 and 23.4 µs for a PUT, 19.7 and 20.6 µs for an emulation call, 11.8 µs in both for a streamed event, and 15.1 and 15.5 ms for a batch of 5,000.

## Two JSON libraries

Parsing a page of 2,000 events, 419 kB, took 4.7 to 4.9 ms with nlohmann and 0.18 to 0.19 ms with simdjson (g++ 12, `-O2`, three runs). The whole
exchange of such a page takes 2 to 4 ms, so nlohmann alone would more than double what the driver spends on events. simdjson alone cannot build or edit a document.

## libcurl as the client

The client's own connection pool, resolver and staggered connect take 710 lines, of which libcurl's multi interface would save about 400. It had to meet two conditions:
it never repeats a write, and the workload driver costs no more with 600 routers. [A prototype](../experiments/libcurl-client.patch) with libcurl 7.88.1 met only the first.

**Repeats can be prevented.** We had taken them for the obstacle, since libcurl has no option against them. A server that read a request on a reused connection and then closed it
received each PUT and each DELETE twice, and the caller saw success. `CURLOPT_PREREQFUNCTION` runs before each attempt, so it can abort the second. The server then received
each request once, and the call failed. libcurl still opens a needless connection first.

**It costs twice as much.** The table has the client thread's CPU time for one PUT without TLS, in µs, from three alternating runs of 30,000 requests on four cores of a busy machine.
The comparison favors libcurl: our client was built at `-O1`, and the prototype reuses its handles, calls `epoll` directly, and has no timeouts or connection limits.

| Routers, pending requests, open event streams | Our client | libcurl |
| --- | --- | --- |
| 1, 1, 0 | 14.5, 16.7, 17.6 | 26.9, 28.1, 28.1 |
| 600, 1, 600 | 22.0, 24.9, 27.1 | 71.0, 52.7, 56.3 |
| 600, 64, 600 | 24.4, 21.7, 24.2 | 51.5, 52.9, 41.6 |

Debian's libcurl also brings 27 more shared libraries, for LDAP, Kerberos, SSH and a second TLS library. Preloading it into `pomona --version` of 0.2.1 raised the CPU time from 7.9, 7.0 and 7.7 ms
to 12.9, 13.1 and 13.9 ms (three alternating means of 100 starts). Every command would pay that, also if it used only `curl_url`.

The driver shares its cores with the routers whose replies it times ([driver.md](driver.md)), so the client stays. The driver itself was not run on libcurl.
