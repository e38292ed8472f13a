# Review of library assumptions and design

## Problem

The code relies on SQLite, OpenSSL, Asio, Beast and protobuf for durability, error reporting and limits. Tests
rarely reach those properties, so the code was read against what the libraries specify. The same reading followed
one request (HTTP connection, `RouterHost`, `RequestHandler`, `SetupEngine`, `Signaling`, `ReplicaHost`, `Store`) and
one cut (`Connection`, `Signaling::handle_adjacency_down`, `HeadEnd`, `PathSelector`, `MoveScheduler`), and went through
the caveats in `docs/`. Flooding, the SRLG planners and most of the testbed were not read.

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

Also: the store had its own copy of `FileDescriptor`, two functions were unused, several private functions of the
head-end had a verb without a noun, and `replace-replica --config --address` had no test.

## Assumptions that hold

| Library | Assumption | Why it holds |
| --- | --- | --- |
| SQLite | A commit survives power loss | WAL with `synchronous=FULL` syncs each commit; new directories and the database file are synced into their parents |
| OpenSSL | A peer without the key is refused | `SSL_VERIFY_PEER` with an empty trust store, and `SSL_session_reused` |
| OpenSSL | No partial write, and no plaintext left behind | The BIO accepts every write; read-ahead is off, and the buffer holds a whole record |
| Asio | Another thread may post to an `io_context` with concurrency hint 1 | Only the `UNSAFE` hints remove locking |
| Asio | The client checks IP addresses as well as names | `host_name_verification` calls `X509_check_ip_asc` for an address |
| Beast | `body_limit` covers both framings | The parser compares `Content-Length` at the end of the header, and each chunk's size. Chunk extensions are bounded by `feed_parser` |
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
- The client sends no TLS server name. Routers have one certificate each, so only a shared proxy would need it.
- The duplicate detector reports 62 pairs that match only in shape, such as field tables, and one pair of override
  declarations. No source file exceeds 400 lines.
