# The changes of each release

The [changelog](../CHANGELOG.md) has the upgrade steps and the notable changes. These are the full lists, as they were written for each release.

## 0.3.0

- A failure's repairs [go before all other work](../docs/architecture.md#scheduling): requests wait for 70 ms, and routes change 55 ms after it. Both wait up to 70 ms longer while repairs wait for cores, or further links fail. The measures against overload end 1 s after the load.
- A repair that meets a full or failed link [reroutes itself](../docs/protocol/restoration.md#crankback), and displaces unconfirmed requests of the same or a lower priority.
- In `lab run`, a cut or a kill strikes at one instant, and a second failure is timed apart. `benchmarks/failure_matrix.py` measures [each element at each moment](../docs/report.md#the-failure-matrix).
- Routers keep [records](../docs/records.md): `pomona outages`, `availability` and `changes`, also in the dashboard. A tunnel has a `customer`, a token a name, and a drain a reason. The time before the upgrade is unknown.
- `pomona capacity` says [what can be sold](../docs/cli.md#what-if), also through every single failure, and `tunnel add --dry-run` names the tunnels that it would preempt or expose. `plan` takes routers' failures, planned work, a backup, other links, further tunnels and growth, lists the tunnels at risk, and ranks the links to upgrade.
- Tunnels [carry packets](../docs/forwarding.md): `prefixes`, `GET /v1/forwarding`, `pomona forward` for Open vSwitch, `lab up --forwarding` and `lab ping`. An export has the new column `prefixes`.
- `--protection standby` reserves a [second, diverse path](../docs/protocol/protection.md), to which the head-end switches without signaling. `tunnel switch` does so on request. `--diversity node` forbids a common transit router. Install the new `alerts.yml`.
- `pomona router restart` [restarts a router](../docs/operations.md#restart) without interrupting a tunnel. From this release on, an upgrade is `router restart --all`.
- `topology import` reads a table that repeats its columns for the reverse direction, and a GraphML value across comments. Import such a GraphML file again: it may have lost SRLGs.
- Old disks lose no request of a log that 0.2.0 began: what they overwrite is [saved as a backup](../docs/protocol/saved-requests.md#disks-from-before-a-rebuild).
- A link that stays congested asks its tunnels to move every 20 s, also under a constant load.
- A link-local address such as `[fe80::1%eth0]:7470` works. The API and its client keep the host's minimum TLS version and ciphers.
- Status, ping and metrics are served beyond `limits.max_api_connections`. The dashboard works with touch, tells parallel links apart, and searches descriptions.
- A tunnel gets its path also if several of its diverse partners must move, or swap paths with it.
- A setup that two full links have refused [prefers links with room](../docs/protocol/paths-and-admission.md#path-selection) to the least metric.
- A request that lacks only bandwidth usually preempts, or gets its 409, [within half a second](../docs/protocol/signaling.md#preemption). A repaired tunnel moves to a much shorter path within 3 s.
- A link that fails twice within a minute is `unstable`: no optional move uses it for over 3 minutes.
- A repair outlasts routers that run late, and a change of one link no longer ends the plans for all others.
- A link survives lost packets and a stall of its router of up to 3 s, and may have its own `keepalive_interval_ms` and `hold_time_ms`. Short timers no longer slow repairs. `lab up --loss` emulates packet loss.
- [Above 1,000 routers](../docs/protocol/link-state.md#above-1000-routers), a failure floods a seventh of the frames or fewer, routes may take 500 ms, and a bandwidth change within 2% may take 5 s. Moves keep their rate when their head-end waits long for a core.
- `make dev` and `make dev-test` rebuild quickly after an edit.

## 0.2.1

Until the last router is upgraded, a refusal that depends on an old router's link, also of a preview, is a 503 after 5 s, and a preemption there starts 1 s later.
At an old head-end, `apply --dry-run` does not count a table's new rows toward `max_tunnels`.

| Change | Upgrade step |
| --- | --- |
| A body with fields, on a call that takes none, gets 400 | Send a DELETE's revision as `If-Match` |
| `config generate` refuses a certificate chain that needs an expired certificate, and leaves unneeded ones out. A router serves such a chain, with a warning and the alert | Renew or remove the one that the message names |
| `status`, `events`, `tunnel list` and `tunnel reoptimize` exit with 1 if the inventory lacks a router's neighbor, and a change then needs `HEAD_END/NAME` | Update the inventory, or name the router |
| A search for loose hops or a diverse pair that reaches its limit gets 503, not 409 | Give fewer loose hops, or strict ones |
| A reload that shrinks or removes a link can take 14 s instead of 4, while tunnels keep leaving or declining, and then gets 503 | Allow that time, and repeat the reload |
| A negative, overflowing or hexadecimal number is a usage error, as is an option in a value's position. A leading 0 is not octal | Write `--description=--text` |
| `apply` reports a write without a verdict as `unknown`, not `refused` | Accept that outcome, and repeat the command |
| `apply BACKUP --prune` deletes nothing by a backup of 0.1.0, which may be truncated | Apply it without `--prune`, and then `apply BACKUP/tunnels.csv --prune` |
| `config generate` refuses new addresses for three copies, a renumbered hosts file, and a change that a router would refuse | Change one host at a time, or pass `--accept-data-loss` |
| `plan`, `drain`, `undrain`, `link` and `config check` exit with 1 if they could not read a router that matters | Use an inventory instead of `--api` |
| `lab apply` refuses to remove a silent router, or to take a tunnel down briefly. `lab up`, `run` and `prepare` refuse a topology that lacks a router with data | Pass `--accept-data-loss`, `--force` or `--fresh` |
| `apply` with `--prune` or a backup exits with 1 if a router is unlisted or not ready | Update the inventory, or wait for the router |
| `check --redundant` fails for a router that does not run its generated file, including its peers' addresses | Complete the rollout |
| The systemd unit has no `PrivateTmp`, so a router with a data root under `/tmp` or `/var/tmp` does not start | Make a backup before the upgrade's restart, and give the routers a permanent data root |
| `status` exits with 1 while a router is not ready | Accept that status while routers start |
| `config check` names the tunnels of a link that one rollout replaces, and `lab apply` refuses a change that takes a tunnel down only with some timing | Add the new link first, or pass `--force` |
| `topology import` refuses the SRLG `17` beside `17.0` or `017` | Spell it one way |
| A topology has at most 20,000,000 JSON values, and an event 100,000 | |

### Saved requests

- Catch-up and `router recover` keep the best copy that they can reach, whatever the clocks were. `recover` first dials its replicas for 3.4 s. Revisions are not reused after a clock correction, and may jump.
- A second router of one name is always superseded. A network without `network_id` does not adopt another's data directory; there, a restart after a `recover` from no copy can need `recover` again.
- A change of replicas survives a hung replica and a restart. A slow replica delays no refill.
- An idle router recovers from a passing disk error, a replica's stalled disk shows in its owner's status, and a pause raises no `storage_failed`. A damaged SQLite header makes `pomonad` exit.
- `state.db` shrinks once half of it is unused.
- The systemd unit no longer deletes a data root under `/tmp` or `/var/tmp` at each stop.
- A head-end that restarts without its quorum preempts for acknowledged tunnels, and shows no uncommitted drain.
- A `recover` that no majority has stored outranks no later write, and neither does a former replica's copy. An empty disk during a change of replicas is not taken for a first start. Such a start, and a first one, can wait 3.4 s.
- A disk from before a rebuild does not erase a log that this release has rebuilt, whatever the clocks were, and neither does a repeated `recover`. If fewer than three copies are current and no current replica kept running, the router stays not ready until the [old data directories are moved away](../docs/protocol/saved-requests.md#disks-from-before-a-rebuild).
- A recovered router does not overwrite what a second router of its name wrote later. A retired router that boots again leaves the replicas to its successor.
- `router erase-log ROUTER --accept-data-loss` erases a retired router's requests from its replicas and its drain from its neighbors. `lab apply --accept-data-loss` erases the requests too.

### Tunnels

- A head-end asks the owners of the blocking links before it refuses or preempts, so a stale database causes no 409 and no needless victim. That costs a round trip, also in a preview, and a `max_delay` refusal takes 2 s.
- A tunnel that is preempted during its resize returns at once. A diverse tunnel that breaks a constraint waits up to 3 s for a partner that is being resized. A diverse request counts the bandwidth that its partner frees. A request's retry after 1.5 s may be detoured onto a longer path. The refusal of an impossible request waits for one flooding delay, in case a link was just added.
- A pending request no longer keeps its tunnel on a forbidden, drained or longer path, or its partner down.
- Thousands of down tunnels neither stall their head-end nor starve its requests. A restoration does not preempt without end, and former partners cost no memory.
- After a restart of all routers or a conduit's repair, tunnels return on their last paths. A tunnel that needs another path, and the move back to a repaired link, wait 1.25 to 3 s for that.
- A returned link goes to down tunnels first, then to tunnels on a drain, and then to optional moves. A request that may need a down tunnel's bandwidth waits up to 3 s. A drain's move enters no other drained element.
- An administrative group that was just added elsewhere can be excluded at once, so a misspelled one gets its 400 after 1.5 s.
- A diverse tunnel can preempt and move its partner, rather than go down or use a drain.
- Preemption takes fewer victims, and waits for those of all links at once. Of two preempting requests that cross, the higher priority wins. A request that loses its path after preempting gets 503, not 409.
- `victims` lists every preempted tunnel; `unlisted_victim_count` counts those whose names a slow link had not delivered after 4 s.
- A router refuses a request on an element that it has just drained. A repaired tunnel does not flap on links with undeclared delay.
- Repairs obey the drains and loads that followed their plan, and use the last 2% of a free link before a drained one. Reoptimization and congestion relief retry once. Drains move higher priorities first on long paths too, at a round trip for each priority.
- A head-end that lacks CPU time, or has long or slow paths, does not take movable tunnels down, leave a link congested or fail a reload. Behind many declines, a move can start over 3 s after its trigger. A tunnel whose move gets no answer at all stays on an excluded link for 42 s instead of 6.
- A request with both `max_hops` and `max_delay_us` gets a path whenever one exists. A refused diverse request moves its partner back.
- A link's owner refuses a drain move onto a link that it has just drained, and a down tunnel asks the owners before it takes a drained path. Raising a declared delay makes no tunnel flap.
- Previews, refusals, `last_path` and the reasons of down tunnels are correct in more cases. Removing parallel links, or a link under new requests, is not refused.

### Map and links

- A drain or reload that would overflow a topology record gets 409, instead of aborting the router. A router with too many saved drains starts, and raises `record_truncated`.
- Databases do not stay different behind a saturated link, or after the removal of links that are down. Many SRLGs stall no router.
- Large messages, the cut of a large conduit and a shared bottleneck do not keep ending adjacencies. On a link below 32 Mbit/s, a burst takes up to 7 more round trips, and 9 on an idle long link of a large network.
- An overloaded router sheds wake-ups, and it and its neighbors extend their leases, so they lose fewer adjacencies and settle sooner. Under overload, a hop or a call waits longer, a preemption on a long path can get 503, and restorations have no plans.
  Then, and for up to 9 s afterwards, a silent failure is detected after up to 9.8 s; its tunnels still read `unconfirmed` after 1.9 s. After 10 s of overload, tunnels return to a repaired link only at the next trigger or `tunnel reoptimize`.
- With a `hold_time_ms` below 800, a burst of signaling delays leases less. With 60 ms, 19,000 repairs over links of 8 ms take 1.0 s instead of 0.6 s.
- Batches over long, slow links do not time out, and `link_too_slow` comes earlier. A repair's `up` event waits for recent evidence, so it does not flap.
- A head-end waits for repairs that are queued on a slow bypass. If a second fault loses the error, the tunnel goes down when its evidence expires, after up to 1.9 s instead of 300 ms.
- A link whose delay rises keeps its tunnels. A router that returns with an empty disk and an early clock after 10 to 20 minutes is reachable at once.
- Links come up with 200 ms of delay, across time namespaces, through a slow local proxy, and during a key rotation. A reload that revokes a connected peer answers up to one hold time later.
- A record of an earlier boot takes no tunnel down after a partition heals. A cloned router raises `duplicate_router_name`. A new router does not inherit a retired namesake's drain.

### Daemon and API

- A deep TOML key, a silent name server, a stalled disk or a stalled log neither crashes nor blocks a reload or a stop.
- A restart does not apply a refused file after a second failure, a full disk, or a crash or power loss during the reload. A revoked token ends even if another secret is unreadable. An expired certificate does not replace a valid one.
- A router that refuses a valid file also takes from it the address of a disconnected peer, and offers its `tls_group` beside the old one, so that the rollout can finish.
- `pomonad --reload` gets its verdict beside another one, and across namespaces.
- `pomona` names the router of each call, so an outdated inventory cannot change another router. It sends SNI, resolves host names concurrently, tries a host's addresses 250 ms apart, and splits a batch that exceeds a router's limit.
- A queued write does not start after its client has closed. Read-only pollers do not starve an admin, a steady reader is not disconnected, and events pass a buffering nginx.

### Commands

- `config generate` counts lost copies against every state that may still run, and `check --redundant` and `replace-replica` record completed rollouts in `plan.json`. Asking former addresses can cost one API timeout.
- A refused `config generate` changes no file, and the next run completes an interrupted one. It keeps edits and certificates through renames and removals, names moved routers, and refuses an invalid network key or a mismatched private key.
- Every write and deletion of `apply`, and the rollback of `add --bidirectional`, carries the revision that was read.
- `export --replace` survives interruption, a full disk and concurrent exports, and overwrites nothing of a router that it did not read. A restore follows a renamed link's drain, and keeps an old path on a drained link.
- The gate compares each router's certificate and settings with its generated file. A new router's replicas are existing routers where possible. A rewritten file keeps its owner and mode.
- While no router answers, `config generate` replaces no replica of a log that has a moved copy, and places displaced routers by their replica sets instead of the hosts' weights. Copies can then share a host until further rollouts.
- A first plan with five hosts or more forms groups of four routers that are each other's replicas, which keeps copies apart in that case. Two dead members of a group stop the writes of both others.
- `replace-replica` refuses to stack a replacement on one that is not installed, refuses an `OLD` that never was a replica, and works during a retirement. `config generate` compares the routers' neighbors before it reuses a name.
- `apply` sends the rows of a saved diverse pair together, unless another row waits for one of them. It repeats a refused row that a later one may have unblocked, so a table with many refusals takes longer. Its dry run tries each row after the deletions and decreases, counts returning tunnels, moved partners and `max_tunnels`, and lists the rows that it cannot be sure of (`uncertain`, `exact`). `drain router --wait` and `drain --dry-run` count unfinished setups.
- `apply BACKUP` restores a tunnel once its old path has room, moves unchanged tunnels back if they keep another down, and lists those that were up in the backup and are down. If one stays down, that takes 2 to 20 s longer.
- Predictions use loads, follow the moves that a change causes, and try random timings before they say `exact`. On `pomona-600` that costs about 0.1 s for a cut, 1 s for a drain, and 3 to 13 s for a change. `config check` follows the order of the reloads, and also names brief outages and the victims of returning tunnels. `drain --wait` sees both directions.
- Tables may have titles in any script and with units. A row above the header, a placeholder as a link's end and a misspelled column are refused, and ignored or copied values are listed.
- A failed write to standard output gives status 1. `events --follow` reconnects after any error, and after a certificate's replacement. `lab apply` rolls back or completes, also if one new replica's host runs it later. `check` and `lab run` have fewer false findings, and `lab run` counts P3's 2 s from when a router applied the cut.
- `PomonaLogCopyRepaired` fires for each refill, and `PomonaTopologyDisagreement` does not fire while the routers agree.
- The dashboard repeats searches, keeps the tunnels of routers without a quorum, tells error responses from silence, marks totals that lack an unlisted router, and shows a tunnel's own direction.

## 0.2.0

Check scripts, API clients and monitoring for these changes:

| Change | Upgrade step |
| --- | --- |
| Revisions have 16 digits, and stay below 2^53 | Store them in 64 bits |
| A conditional header that a call does not evaluate gets 400, as does any `Transfer-Encoding` but `chunked` | Remove the header |
| A write does not start once its client has closed its side of the connection | Do not half-close before the response, as `nc -N` does |
| Continuing `GET /v1/events` with `after=0` after a restart misses deletions | Pass `boot_id`, and list the tunnels again after a gap |
| An event stream sends an empty page every 10 s | Accept pages without events |
| `GET /v1/tunnels` reads 128 tunnels at a time | Do not take a longer list for a snapshot of one moment |
| An overloaded router answers 503 with `Retry-After`, and a superseded one answers 503 to reads too | Repeat the call |
| Excluding an SRLG or an administrative group that no link has gets 400. Saved tunnels keep theirs | Correct the name, or remove it |
| TLS needs X25519 or P-256, and an AEAD cipher | Update older clients |
| A tunnel that is repaired after a link failure has no `down` event, only an `up` event with the cause `restoration`, its new path and a `setup.attempt_count` of 0 | Detect a reroute by that cause, or by a change of `path` |
| The history entry `link_failure` of a repaired tunnel bears the time at which the repair ended | Do not derive the length of the outage from it |
| A repair counts in neither `setup_attempts` nor `detours` | Watch the [repair counters](../docs/monitoring.md#repair-counters) |
| `detours` and `plans` in `[restoration]` also switch segment repair | Set both to `false` if head-ends must signal every restoration |
| A tunnel can be down with the new reason and cause `unconfirmed` | Accept that value |
| A path is refused with `max_delay` if twice its delay, plus 5 ms a link, exceeds 1.5 s | Give such a tunnel a shorter path |
| The counter `overload_pauses` is gone | Watch `api_shed_requests` or `PomonaRouterOverloaded` |
| The routers of a machine share one scheduler group, so `CPUQuota=` and `CPUWeight=` on one router have no effect | Set them on `system-pomonad.slice` |
| Hosts store only hashes of the API tokens | Give a script its own copy of the token, instead of `/etc/pomona/secrets` |
| Routers on a new host bind the wildcard address | To restrict that, use the column `listen` of the hosts file |
| `systemctl reload` fails if the router refuses its file, and `pomonad --check` if the certificate has expired | Correct the file, or replace the certificate |
| A restart no longer applies a file that a reload has refused | To force it, first delete `refused-reload.toml` in the data directory |
| `config generate` refuses another `--data-root`, and moving three copies of a log at once | Pass `--accept-data-loss` where that is intended |
| `lab apply` refuses a change that takes tunnels down or loses saved requests | Pass `--force` or `--accept-data-loss` where that is intended |
| An empty argument is a usage error, except for `--description` | Remove a constraint with `none`, not with `""` |
| In `apply`, a column that the table lacks keeps the saved value | To remove a constraint, add its column with empty cells |
| `apply --prune` asks at a terminal | Pass `--yes` |
| `apply BACKUP` exits with 0 if a tunnel is saved as down | Run `check --wait --all-up` afterwards |
| `apply` refuses a changed backup | After a deliberate edit, [renew the checksums](../docs/import-export.md#backup-and-restore) |
| `topology import` stops at a repeated or reversed row, at an SRLG such as `Duct 1`, and at two spellings of one SRLG | Pass the option that the message names. `--undirected` and `--group-spaces separator` give the earlier result |
| `check` fails if the network has a router that the inventory lacks | Update the inventory |
| `lab run` and `sim run` fail for more causes, and a cut's figures have [new definitions](../docs/report.md) | Do not compare reports across the releases |
| In a report, CPU time and memory that were not measured are `null`, not 0 | Accept `null` |
| Building needs `libicu-dev` and `libxml2-dev` | `make` installs them |

### Saved requests

- Stored format 2 gives each copy a digest, its network and its router. A damaged copy is refilled, and a foreign data directory is refused.
  Data directories of 0.1.0 are converted at their first start.
- A router that has not caught up refuses to replace a replica, and one whose answering copies may lack a write stays not ready. Both need
  `router recover --accept-data-loss` to go on.
- The old replica set serves until the new one has answered, and a removed replica erases its copy.
- A new router under a retired one's name has a higher `generation`, and starts empty.
- Without its quorum, a router signals the newest tunnels that any replica has shown. Without any copy it counts as drained.
- A rebuilt network reuses no revision.
- The requests of a batch share one commit.
- Replicas receive only what differs, in small pieces, so large logs and slow links catch up.
- A full, stalled or deleted disk, a paused replica and a repaired copy each raise an alarm. A replica's status has `failure`.
- A saved tunnel that fails validation is listed as down with the reason `invalid_saved_tunnel`.
- Files that `pomona` writes are synced before they replace the old one, and follow the umask.

### Routers

- The protocol version is 2. A router refuses a neighbor of 0.1.0, with the alarm `incompatible_version`.
- [Segment repair](../docs/protocol/restoration.md): after a link failure an LSP keeps its hops before and after it, and a bypass joins them in one traversal.
  Plans lie at the ends of an SRLG's links, and head-ends no longer wait before a planned path. The head-end's own setup is the fallback.
  New counters: `repairs_planned`, `repairs_searched`, `repairs_refused`, `repairs_abandoned` and `repair_timeouts`.
- A router that carries LSPs floods the loss of a link 37.5 ms later.
- P3 has no exceptions. Keepalives carry the age of each LSP's evidence, and after 1.9 s without any, a tunnel is down with the new reason and cause `unconfirmed`.
  A link that is too slow for that raises the alarm `link_too_slow` and `PomonaLinkTooSlow`.
- Timers no longer have to fit in the 2 s.
- One work budget replaces the overload control, which read the machine's run queue. Links no longer use TCP urgent data, so they work through proxies.
- A router that runs late batches its inputs and frames, defers its records, and extends its leases, by at most one hold time. Leases count the time for which the machine was suspended.
- Keepalives have random phases, and wake nobody on a link within one machine.
- Each link uses the larger keepalive interval and hold time of its two ends, so timers can be changed router by router.
- Each link has a send window that follows its measured rate, so a burst no longer ends the adjacency of a slow link.
- A link's SRLGs are those that either end lists.
- Optional moves avoid a link that keeps failing, for 5 to 14 minutes: see `unstable`, the alarm `link_unstable` and `PomonaLinkUnstable`.
- A tunnel that congestion keeps moving is damped, whatever the load feed reports.
- After a failure, the flooding tree and reachability are repaired 300 ms later, in short steps. A returning router floods one record.
- An expired load raises the alarm `load_expired` and `PomonaLoadFeedStopped`. Links show `load_age_us`.
- A write that got 503 releases its bandwidth at once. If it commits later, it is signaled make-before-break.
- Of two setups that need the same links in opposite order, one wins. A tunnel's own LSPs never count against it.
- A request preempts after 1.5 pacing intervals (1.5 s), not 400 ms, so that bandwidth just freed costs no victim. A victim that frees several links is enough for all of them.
- A refused request no longer moves its diverse partner. A request to leave one direction of a link no longer moves a tunnel endlessly, and `check` reports a tunnel that keeps moving.
- Tunnels that went down together try their last paths first when those return, also after a restart of their head-end.
- Large preemptions, many diverse partners and previews no longer stall a router. One preemption takes at most 40,000 victims on a link.
- protobuf and Abseil are linked statically. OpenSSL stays shared.
- After a long partition, missing records are repaired at once, also while reservations keep changing.

### API

- `If-None-Match: *` on a PUT, and `"expected_revision": 0` in a batch, create a tunnel only if it does not exist. `tunnel add` and `apply` use this.
  `If-Match: *` works.
- `GET /v1/events` takes `boot_id`, and then reports a restart in `missed_count`. `events --follow` reconnects, and marks gaps.
- Read-only clients and clients without a token can no longer keep an admin out, or take the descriptors of the links.
- A router that is short of CPU time or memory answers 503 `overloaded` with `Retry-After`, which `pomona` honors.
- `HEAD`, absolute-form targets, and a GET's body in a PUT work.
- `pomona` names why it rejects a certificate.
- `"restore"` in a PUT or a batch saves a tunnel from a backup even if it does not fit, and tries its old path first.
- `openapi.yaml` works with openapi-typescript.

### Commands

- `plan` and `drain --dry-run` run the routers' own placement, with preemption, and say whether they are `exact`. `plan --all-srlgs` also cuts each link without an SRLG.
- A drain moves higher priorities first, and names the lower ones that block. It covers a link that joins its SRLG or is renamed. A dead router can be drained.
- `drain list` shows where a drain is missing, `undrain` those that remain at the same routers, and `status` their number.
- `tunnel list --to` refuses an unknown router, and an inventory must have valid router names.
- `tunnel resize`, `set` and `delete` name the reverse direction and the diverse partners that they leave unchanged.

### Deployment

- The four copies of a router's saved requests lie in different sites and on different hosts, also after changes. `check` names the exceptions,
  and `check --redundant` requires every replica to be caught up.
- `router replace-replica` updates `plan.json` and the generated file, and takes the address from the plan.
- `config generate` asks the routers before it moves a copy or reuses a name, so two runs without a rollout lose nothing.
- `config generate` keeps the data root, edited settings and the operator's certificates, and trusts old and new certificates until `--prune-certificates`.
  It and `lab up` take `--set` for timers, limits and the log level.
- DNS names and NAT addresses work in the hosts file.
- `pomonad --reload`, the status, `check` and `PomonaReloadFailed` show a refused configuration file. Secrets are reloaded regardless.
  After a restart the router still runs the configuration that it kept.
- Removing a network key closes the connections of peers without another one. A changed address keeps a working connection.
- `PomonaCertificateExpiring` warns before the API certificate expires.
- `config check` names the tunnels that a change takes down. `lab apply` can be interrupted and repeated.

### Imports and backups

- A backup has checksums, and `apply` refuses one that is truncated or changed. `export --replace` keeps a backup whose tunnels the new one could not read.
  `apply --prune` refuses a backup without tunnels.
- `apply BACKUP` saves every tunnel, on its old path if that fits, and as down if none does.
- `apply --dry-run` shows old and new values, and checks diverse pairs.
- `apply --prune` names what it deletes before it begins.
- `topology import` keeps the values of each direction, transliterates every script, reads the same names in every format, and lists all that it ignores.
  `--column` maps other titles.
- A link of a topology may have other values from `b` to `a`, in `b_to_a`. Release 0.1.0 refuses such a topology file.

### Lab, simulator and report

- `lab run` and `sim run` have every check of `sim explore`. A run fails for an outage, a timeout or an alarm that no fault explains, a needless
  refusal, a lost drain, or a router that it could not read to the end. A host that returns from a partition is checked again.
- A cut's `weighted_p99` counts missing bandwidth as 2 s, a tunnel that goes down again counts with its last time, and the victims of requests no longer lower
  `restored_mbps`. New: `bandwidth_restored_ms`, `bandwidth_ratio`, the victims' outages, and `preemptor` in a tunnel event. A 503 counts until its retry has a verdict.
- `check --wait` and `undrain --wait` work under continuous writes. `check --all-up` also fails while a link or a tunnel is down.
- `lab up` returns on a host that joins a network under load.
- `sim run` and `lab run` accept a backup whose tunnels exclude a retired SRLG.
- `sim run --cores N` models CPU time.

### Dashboard

- The page shows its data's age, turns gray when stale, and marks incomplete totals. It names a dead router as one fault, and follows added and removed routers.
- Search matches parts of names, sites and tunnels. Long lists open, and down tunnels and drains have lists. The map has zoom buttons and touch zoom.
