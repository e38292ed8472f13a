# Review of library assumptions and design

## Problem

The code relies on SQLite, OpenSSL, Asio, Beast and protobuf for durability, error reporting and limits. Tests
rarely reach those properties, so the code was read against what the libraries specify. The same reading followed
one request (HTTP connection, `RouterHost`, `RequestHandler`, `SetupEngine`, `Signaling`, `ReplicaHost`, `Store`) and
one cut (`Connection`, `Signaling::handle_adjacency_down`, `HeadEnd`, `PathSelector`, `MoveScheduler`), and went through
the caveats in `docs/`. [A later reading](#design-review) covered flooding, the SRLG planners and the lab.

That first reading was partly from memory. A second one compared the library calls with these sources:

| Library | Source |
| --- | --- |
| SQLite 3.40.1 | Debian's `sqlite3-doc`: `pragma.html`, `wal.html`, `lang_transaction.html`, `c3ref/bind_blob.html`, `howtocorrupt.html`. `sqlite3WalFrames` in public copies of `wal.c`, whose versions were not established |
| OpenSSL 3.0 | Debian's `libssl-doc`: `SSL_CTX_set_psk_use_session_callback`, `SSL_read`, `SSL_write`, `SSL_get_error`, `SSL_key_update`, `SSL_CTX_set_num_tickets` |
| Asio 1.74 | The installed `ssl/detail/impl/engine.ipp`, `ssl/impl/host_name_verification.ipp`, `detail/concurrency_hint.hpp`, `impl/thread_pool.ipp` |
| Beast 1.74 | The installed `http/impl/basic_parser.ipp`, `http/detail/basic_parser.ipp`, `http/impl/fields.hpp`, `http/parser.hpp`, `http/string_body.hpp` |
| protobuf 3.21 | The installed `message_lite.h` and `io/coded_stream.h`, beside the schemas and each call that parses or serializes |

## Faults found and fixed

| Finding | Consequence | Fix |
| --- | --- | --- |
| SQLite's recovery accepts WAL frames from the page cache, also those whose `fsync` failed in the previous process | After a failed `fsync`, a restart and a power loss, the WAL could have a hole, which ends recovery before every later acknowledged commit | The first write after a crash runs a checkpoint. It is not done at open, so a router with a full disk still starts and serves reads |
| Closing an SQLite connection checkpoints and deletes the WAL | Refusing a newer format changed the files if the newer program had crashed | `SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE` until the database is accepted |
| `SQLITE_STATIC` bytes stayed bound after their lifetime | None observed, but the interface forbids it | Bindings are cleared after each statement |
| `replace-replica` renamed the new configuration into place without a sync | A power loss could leave the old replica set, or an empty file | The file and its directory are synced before the reload. No test simulates that power loss |
| A misspelled column, such as `max_delay_ms`, was skipped with a warning | The tunnels were created without their constraint | A column that resembles a missing one is refused. Refusing every unknown column would refuse a table with notes |
| `drain --dry-run` planned paths through routers that were already drained | It predicted that tunnels could leave which could not | The planner takes the drained routers |
| The table of diverse pairs kept a pair for as long as either tunnel existed | Adding and deleting tunnels that are diverse from one long-lived tunnel leaked memory, and slowed each of its searches | A pair outlives only the tunnel that is named |
| A batch of up to 4 MiB was parsed in one handler | The router neither signaled nor restored meanwhile | A body above 64 KiB is parsed on a thread that starts on demand. The JSON library cannot pause, and a second parser was not worth its code |
| `max_delay` and `max_hops` refusals listed no links | The operator could not tell how far off the bound was | They give the least possible value, and the links beyond the bound |
| `/metrics` and `GET /v1/links?reservations=false` built and sorted all reservations | Work on each scrape that grew with the tunnels | `LinkSummary` carries only their count |
| `log_hosted_copies` was a gauge among the counters | It was exported with `_total` | Removed; nothing read it |

The second reading, with a check of every file reader against files as people save them, added:

| Finding | Consequence | Fix |
| --- | --- | --- |
| Beast does not limit trailer fields, and `fields::insert` throws on one of 64 KiB | One chunked request ended the router, and any token was enough. Reproduced | Each call of `put` gets at most 16 KiB |
| Beast applies `header_limit` to each call of `put` | A header that arrived one field at a time had no limit, also without a token. One of 100 KB was accepted | `MessageParser` counts the header's bytes |
| Beast adds trailer fields to the header's | A trailer could set `If-Match` | It is read with the header |
| Asio removes only one entry of OpenSSL's error queue after its own failure | A link's log line could give another connection's reason | The transport reads the newest entry |
| `PRAGMA wal_checkpoint` reports a blocked checkpoint in its first column | None while the lock is exclusive | The column is checked |
| A failed statement kept its `SQLITE_STATIC` bindings | None observed | They are cleared on every exit |
| `export --replace` invalidated the old backup first | A full disk left no backup | The new one is written and synced beside it first |
| An imported `Zürich` became `Z-rich` or `Zu-rich`, by its normal form | Unrecognizable router names | Accents are removed. Other scripts still give `unnamed`, and the import lists each rename |
| Errors named a column by its first alias | `max_delay_us` for a cell of `max_delay_ms` | They use the file's title |

The readers of link, tunnel, host and drain tables, topologies, events, GML, GraphML, REPETITA, configurations, inventories
and tokens misread none of about 400 variants otherwise. `HttpConnection` lost three jobs to `RequestReader`,
`response_framing` and `DeadlineTimer`, of which the client had its own copy.

Also: the store had its own copy of `FileDescriptor`, two functions were unused, several private functions of the
head-end had a verb without a noun, and `replace-replica --config --address` had no test.

## Design review

A model that wrote none of the code read these in full, and followed one request and one cut through them:

- `core`: `router`, `adjacency`, `flooding`, `link_state`, `signaling`, `ledger`, `tunnels`, `feedback`, `restoration`, `congestion`,
  `drains` and `request_log`;
- the daemon's loop, `RouterHost`, `OverloadControl`, `Mailbox`, `Transport` and `Connection`;
- the simulator's checks and exemptions, the history checker, the tunnel audit, `testbed/lab`, and the `import`, `dashboard` and `sim` commands.

It did not cover `core/paths`, most of `core/database`, the signaling codec, `formats`, HTTP, storage, the client, the driver, the
generators, the simulator itself, the reference planner and the database audit.

| Finding | Consequence | Fix |
| --- | --- | --- |
| Received plan messages waited for planning, which an overloaded router defers without limit | Its memory grew for as long as routers on other machines sent them. Found by reading | They are handled at once above 1 MiB |
| `lab apply` removed links at some routers while others could still refuse | The rollback flapped the emptied links. Reproduced | A first reload only takes their reservable bandwidth |
| `pomona check` did not know of writes that wait for a quorum | It reported their reservations as leaks. Reproduced | It excuses surplus reservations of a head-end that is not ready and has pending work |
| `topology import` accepted one file for both outputs | The topology replaced the tunnels | It is refused |
| Catch-up excused lost paths, and constraints until the next listing | Nothing needed either, since a head-end reports no tunnel before catch-up | Both exemptions are removed |
| A cut or a drain excused an unresponsive replica, and a drain a timeout | Neither can cause them | Only a fault of a process, a disk or the management network excuses the first, and a cut also the second |
| A third silent failure excused every violation of P3 for 2 s | It could have hidden a malformed path | It excuses only missed deadlines |
| The lab and the daemon each defined `raise_descriptor_limit`, and the lab copied both clocks | | One copy of each |

Deferral skips no timer: a pause only ever ends later, and every deferred deadline returns at its end. A slice that only receives
keepalives runs only before the earliest deadline, which includes each lease. A deferred storage write is not yet acknowledged.
Exploration defers work for at most 50 ms, so 3,000 seeds were also run once with pauses of 50 ms to 1 s, and without the check for
pending work. They broke no promise. In three, a trace timed out after 2 s, because probes then travel with keepalives.

## Second design review

Another model that wrote none of the code read `core/paths`, `core/database`, the signaling codec, the driver, the reference
planners and path search, the database audit, the workload generators, the simulator, and the latest changes to overload control.
Neither design review covered `formats`, HTTP, storage or the client, beyond the library check above.

It found no wrong result and no unbounded work in the routers' code.

| Finding | Consequence | Fix |
| --- | --- | --- |
| After a seed's first fault any write could time out, and any tunnel could go down at its commit | Exploration could not have found a write that hangs after a repair | Each needs [a cause that can affect it](fault-exploration.md#exemptions) |
| The database audit ignored drain flags | Routers that agreed on a stale drain passed it | It compares each link's flag with both ends |
| The driver had its own copy of `get_action_router`, and two functions were named `prepare` | | One copy, and a noun in each name |

These were found by reading, not reproduced, and left:

- The database audit compares no link's delay, SRLGs or administrative groups with the topology. The path checks notice a wrong
  one only once a path breaks a constraint.
- A search under `max_delay_us` that reaches its label limit returns the path of least delay, whatever it congests or preempts.
- The driver sends initial tunnels with `diverse_from` last, but does not order them among themselves. In a chain of three, the
  third may precede the second and be refused, which the report shows.
- The reference search has no limit of 255 hops, so the audit would report a tunnel as wrongly down if only a longer path existed.

## Third review: urgent slices, the replay thread and the JSON codec

A model that wrote none of the code read everything since `aaf04df`, and the design of the HTTP endpoints and connections, the client
and the store, and the readers of events and inventories, which no earlier design review had covered.

| Finding | Consequence | Fix |
| --- | --- | --- |
| A response that preceded its request counted in two steps of the client's delay | A mock router was excused 388 ms of a latency of 301 ms. A real one answers that early only at its limit of connections | Each step's delay is limited to the step's duration |
| After an invalid record, `read_buffered_records` cleared the error and let Asio read again, which `SSL_get_error(3)` forbids | The cause became "unspecified system error". Reproduced | The stream keeps the error, and fails each later operation with it |
| nlohmann's lexer takes a null byte for the end of the input | Whatever followed one in a request or in a line of events was ignored. Reproduced | `parse_json` refuses a null byte |
| Every response type also had a decoder on the tree, which only tests called | Three tests checked a path that no client takes | Each type has one decoder, and the tests use it |
| A pausing router held a failure notice until its next wake-up | P3 was missed on a long path; see below | The notice carries TCP's urgent mark, which ends the sleep |
| A read stops before that mark, and only a sleeping router read again | Any other slice lacked the notice, and the later echoes that keep a late router's lease valid. The short read was reproduced, a lost lease was not | `EPOLLPRI` causes a second read |
| The API's page gave a slow client 10 s for 8 KiB | A slice is now 15 kB, and up to 256 KiB in a batch | Corrected |

### P2's deadline is as strict as before

The checker subtracts the time for which a reply lay unread ([driver.md](driver.md#on-4-cores-the-kernel-times-the-replies)). In a ring of
four, a head-end and the driver were stopped with SIGSTOP, unknown to the checker, while a deletion was outstanding. `test_answer_deadline.py`
repeats this.

| The router answers after | The driver reads it after | Excluded | Verdict |
| --- | --- | --- | --- |
| 8.5 s | 8.5 s | 0 | Violation, 8,507 ms |
| 0.5 s | 8.5 s | 7,986 ms | None |
| 7.5 s | 11.5 s | 3,986 ms | Violation, 7,515 ms |

The age of the input belongs to the last segment, so a line of a batch is never dated before its arrival. A timeout or a closed connection
excludes nothing, and neither does the wait for a connection of the pool.

### Pauses delay failure notices

A preloaded library made real routers read a long run queue, while the CPU was in fact free. In a ring of 60, the last link of a
tunnel was cut, 28 hops from its head-end. The times are until the head-end reported the tunnel down, one for each run.

| Waiting threads for each core | Loss of signal, ms | Silent cut, ms |
| --- | --- | --- |
| No overload | 21 | 696 |
| 20 | 839 | |
| 60 | 33, 1,041, 1,303 | 721, 1,911, 1,915, **2,043** |
| 60, with the urgent mark | | 666, 696, 721, 735 |

A router with deferred work sleeps without watching its links, which cost the notice about 45 ms a hop. Exploration could not find that: the
simulator's urgent slices start at each input. The [urgent mark](overload.md) removed the delay.

The same library found no busy loop and no lost wake-up. At 500 threads a core, a router woke 9 times a second, answered a request with 503
after 5.0 s, and stopped within 0.1 s of SIGTERM. `pomona-60` ran a cut, a burst, a hot spot, a drain and 15 faults with a queue that changed
each second between 1 and 19: 8,311 pauses, no adjacency lost, no violation. A driver under TSan ran the same workload without a finding.

### Left as it is

- **Two JSON libraries.** One list of fields drives the writer and the one decoder, and each library only supplies nodes. The writer leaves every
  string to the library, and the API has no floating-point field. Requests need the tree's refusal of repeated keys and its error positions;
  responses need simdjson's speed. Responses now list their keys in the schema's order, not alphabetically.
- **`/proc/loadavg` counts the whole machine.** For routers confined to a few cores, the queue length is too high while the other cores are busy,
  so they pause more than they need to. Linux has no cheap count for a set of cores.
- `make test-tsan` instruments only the daemon, so it does not cover the replay thread.
- `count_elements` saturates at 16,777,215 with simdjson. No list of the API comes near that.

## Assumptions that hold

| Library | Assumption | Why it holds |
| --- | --- | --- |
| SQLite | A commit survives power loss | WAL with `synchronous=FULL` syncs each commit; new directories and the database file are synced into their parents |
| SQLite | A commit can be repeated after a failed `fsync` | `sqlite3WalFrames` advances `mxFrame` only if the sync succeeded, so the repeat writes the same offsets again |
| SQLite | A failed statement may or may not end the transaction | The next write asks `sqlite3_get_autocommit`, as the manual advises |
| OpenSSL | A peer without the key is refused | `SSL_VERIFY_PEER` with an empty trust store, and `SSL_session_reused` |
| OpenSSL | No partial write, and no plaintext left behind | The BIO accepts every write; read-ahead is off, and the buffer holds a whole record |
| OpenSSL | A record that is not application data leaves no input behind | `SSL_MODE_AUTO_RETRY` is on by default |
| Asio | Another thread may post to an `io_context` with concurrency hint 1 | Only the `UNSAFE` hints remove locking |
| Asio | The client checks IP addresses as well as names | `host_name_verification` calls `X509_check_ip_asc` for an address |
| Beast | `body_limit` covers both framings | The parser compares `Content-Length` at the end of the header, and each chunk's size. Chunk extensions are bounded by `MessageParser` |
| simdjson | A response needs no padding, and may be freed after the call | `parse` copies it by default, and the decoder copies each string before the parser's next document |
| Linux | `tcpi_last_data_recv` is at most one tick too high | It is a difference of two tick counts, and starts when the connection is established. The client subtracts 10 ms for that tick |
| Linux | The urgent mark takes no byte out of a link | `SO_OOBINLINE`, which an accepted socket inherits. Checked on loopback |
| protobuf | No `string` field fails UTF-8 validation | Each holds a validated ASCII name. Descriptions are `bytes` |
| protobuf | Sizes fit `int`, and enum values are in range | Frames are limited to 1 MiB before parsing; signaling checks each numeric code |

## Left as it is

- **A removed replica keeps its last copy.** A replica is usually removed because it is unreachable, so no message
  can tell it. Deleting after a period of silence would destroy the copy exactly when the owner's disk is lost. The
  copy does not grow.
- **Loose hops and moves of a diverse pair have a bounded search**, so a request can be refused although a path exists.
  Both problems are NP-hard, and the refusal is visible.
- **A tunnel whose `diverse_from` was removed stays in the pair** until one of the two is deleted. The constraint no
  longer binds, but transit routers do not detour its restoration.
- **A restored backup lacks a `diverse_from` whose tunnel had been deleted**, and warns of it. The constraint bound
  nothing, and the API refuses a request that names no tunnel.
- **An empty capacity in an imported table becomes `--default-capacity`.** The import lists each such link, and starts nothing.
- The client sends no TLS server name. Routers have one certificate each, so only a shared proxy would need it.
- The duplicate detector reports only pairs that match in shape, such as field tables, and one pair of override declarations.
