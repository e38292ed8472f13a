# Corner cases that the manual leaves out

The manual had grown to 55,878 words, and newcomers could not parse it: each fix had added a clause to a page that an operator reads in a hurry.
Compressing the sentences to meet a word limit had made that worse. So the operator's pages now keep the steps and the common cases, in full sentences,
and this entry keeps the rest as it stood at `96cb9b64`. [release-changes](release-changes.md) does the same for the changelog.

## Deployment

[deployment-consent](deployment-consent.md) and [replica-placement](replica-placement.md) have the reasons.

With several hosts, a plan that puts three copies on one needs `--accept-data-loss`, also in `router replace-replica`. With five hosts or more, and at least twice as many routers, the first plan forms groups of four
routers that are each other's replicas. If every router fits in one, the copies stay on separate hosts even if hosts are removed while no router answers.

Before it moves a copy or adds a router, it asks the routers what they run, also at their earlier addresses. While one does not answer or lacks the
last files, it makes no optional replacement. If none answers, only the first run after a confirmed rollout makes some, and none for a router that moves or has a replica that does. The routers of a removed host then go where their copies share the fewest hosts, whatever the weights. All changes since the last confirmed rollout count together, whether or not the routers answer. The same
consent is needed for a change that a router would refuse: two of its replicas removed, or one removed while another moves. A refused run changes no
file, and the next run completes an interrupted one.

A disk belongs to an address: a host with another address counts as an empty machine. A renamed host keeps its routers and its certificate, unless
another host had its new name or gets its old one. To renumber hosts, first give them unused names in a run of its own.

The host's copy of a chain
omits each expired certificate without which it still leads to a root of `trusted.pem`; any other expired one is an error. A router knows no roots, so it serves
such a chain if you install it by hand, logs `certificate_invalid`, and reports the earliest expiry to [the alert](../docs/monitoring.md#prometheus).

A router that gets the name of a retired one has a higher
`generation`, and must start on an empty data directory. If the old one still answers, `config generate` takes its removal for a mistake, and keeps it as it is,
with its file from `network/removed`.
Otherwise all other routers must answer and run the files without it, or the command needs `--accept-data-loss`.

If the router has refused its file, the replacement starts from the replicas that it runs with. Should one of those be retired, roll out the topology again afterwards.

The upgrade from 0.1.0:

In one trial with `pomona-60` (60 routers and 4,000 tunnels, on one busy machine with 32 cores), every saved tunnel returned. The last was up 1.5 s after
the routers were stopped, and half of them after 0.8 s.

## Reloads

If the router refuses a valid file while a neighbor or replica is disconnected, it takes that peer's address, and offers the file's `tls_group` beside its own, so a later reload can succeed.
A secret that cannot be read keeps its values, an expired certificate does not replace a valid one, and the others change all the same. `--reload` enters the router's network namespace, which needs root if it is another.

A restart does not apply a refused file. The router stores the configuration that it kept in `refused-reload.toml` in its data directory, and starts
with that, and with the current secrets and listen addresses, while the file is invalid or has the refused settings. To apply the file although tunnels go down,
delete `refused-reload.toml` and restart. Secrets are not stored, so a start needs their files. The line `data_directory` must stay valid, since the router finds the record through it.
If the router stops before its verdict on changed links, or while a full disk prevents the record, it starts with the kept configuration whatever the file's
settings are; reload it again. A full or stalled disk delays a verdict by at most 2 s, and is logged as `reload_not_recorded`. A change that removes a majority of the
replicas first waits for the disk, and is refused after `request_timeout_ms`.

The log:

While the output is stalled, the newest 256 entries wait and the router carries on. After SIGTERM it waits at most 5 s for the log and the disk. Under
systemd, use `Type=notify`: the daemon reports readiness once both listeners are open.

## `apply`, imports and backups

3. It submits the decreases that keep their path and name no new partner, and then the rest by priority, and largest first. The tunnel that a new `diverse_from` names goes before the one that names it.
   Down tunnels that the table leaves unchanged get the bandwidth of the deletions and decreases first, unless every row has a higher priority. That may take 2 s.
   The two tunnels of a saved pair change together, unless another row waits for one of them. So does a chain of saved tunnels that name each other.
   A refused row is repeated if another row may have made room for it. If a saved tunnel is refused and it and a new one name each other, the new one is first saved without `diverse_from`, if necessary also without a path. It is deleted again if its own row then fails.

`--dry-run`:

Sends the same requests to a model of the network, and lists the result. It repeats that with random timings. A row whose verdict depends on timing is listed as uncertain: in JSON it has `"uncertain": true`, and `exact` is false. If the table is too large for 1,000 repetitions, or the inventory lacks a router, so is each row with little spare bandwidth. `may_be_preempted` lists the victims of any timing. The status follows the verdicts, uncertain or not

An edge from a node to itself is left out. In a directed graph, an edge and its reverse become one link, and each direction keeps its values, or takes those that it lacks from the other. Parallel
edges are paired by their names, else by equal SRLGs and values, and else in the order of the file, which the import then lists.

Where a file is ambiguous, the import stops and names the row and the option that decides:

| Ambiguity | Option |
| --- | --- |
| `capacity` is `100` | `--capacity-unit bps`, `k`, `M` or `G` |
| `delay` is `3` | `--delay-unit us`, `ms` or `s`. REPETITA specifies microseconds, but some of its files need `ms` |
| A table has `2.900` or `2,900` | `--decimal-mark point` or `comma` |
| A row of a table also occurs in reverse | `--directed` for one link, `--undirected` for parallel links |
| Two columns with one title differ, and no cell above them names a direction | `--reverse-columns` if the second is from `b` to `a` |
| A row of a table occurs twice | `--undirected` for parallel links |
| An SRLG or group is `Duct 1`, or `North Duct` beside `South Duct` | `--group-spaces name` for `Duct-1`, `--group-spaces separator` for `Duct` and `1` |

After SIGKILL or a power loss, some files of the new backup may still be in `DIR/.pomona-export`. `apply` finds them there, and the next export moves them.

Every tunnel of a backup is saved, as a [restore](../docs/api.md#restores). After the changes that release bandwidth, the tunnels that were up go first, each on its old path once that has room, and else on a new
one. An unchanged tunnel keeps its present path, unless that keeps another one down that was up in the backup: then it returns to its old path if that has room and is not drained.
If that does not suffice, `apply` takes down the tunnels in the way that were down in the backup, and returns the tunnels that kept those down. It leaves one up that would preempt again. Tunnels that hold each other's old paths are
then down for 2 s, and swap them. An interrupted command leaves no tunnel [held down](../docs/api.md#restores) for more than 10 s.

## Predictions and drains

The prediction runs the routers' own [placement of bypasses](../docs/protocol/restoration.md#plans), path search and choice of victims. It then repeats the setups up to 1,000 times, with random timing and with the paths that ties, stale databases and
old plans allow, and once with the largest last. A tunnel is **at risk** if any run leaves it down, or if it has no spare path in a shortage. `exact` is false if timing may change which tunnels stay down or are preempted, or if a router was not read.

`--by-link`:

The links to upgrade, for the chosen failures or else all single ones: each link's worst failure, and the reservable bandwidth that it then lacks. A tunnel without a path overbooks the fewest links. Check the upgrades with `--topology`, since paths change with them

| Case | The drain |
| --- | --- |
| A link joins a drained SRLG | Covers it |
| A drained link is renamed | Keeps the old name, and covers each link between the same routers that is newer than the drain |
| The router is dead or not ready | Is saved at its neighbors, and is in force when the router returns. So `undrain router` is incomplete while a neighbor does not answer. `router erase-log` clears it for a retired router |

## The API

Any other `If-*` header, or one on another call, gets 400. So does a body other than `{}` on a call that takes none, such as DELETE. The `ETag` does not cover the state or the path, so
responses have `Cache-Control: no-store`, and a GET with a cache's validators gets the full response.

A write or a preview that excludes an SRLG or an administrative group that no link has gets 400, because a misspelled name would
exclude nothing. It first waits 1.5 s for the record of a new group. A saved tunnel keeps such a name through its changes. If the head-end has never had the record of some router, such as one
beyond a partition, the answer is 503 and names that router.

- The head-end first tries `path`, if its links are up and meet the constraints, and otherwise searches. It serves restores with a path before other requests.
- A restore may use a drained link on its `path` or as a last resort, and tries to leave it after 5 s. It may name an SRLG, a router or a `diverse_from` that does not exist.
- If it does not fit, it is saved all the same: the response is 201 or 200 with `"state": "down"` and the `reason`, and the head-end keeps trying.
  That also takes down a tunnel of that name that was up with other fields.
- If the tunnel is saved with the same fields, nothing is written. With `"moves_unchanged": true` in `restore`, a tunnel that is up on another path then moves to `path`, make-before-break, provided that `path` has room and is not drained. A tunnel that is down tries `path` at once. The response does not wait for either.
- With `"hold_down": true`, the tunnel is saved without a path, and reads down with the reason `held_down` if it is new, changed or was up. It seeks no path for 10 s, or until a changed request or `moves_unchanged`.

A router encodes a large response in slices, each only once the client has taken the previous one, so a slow client
delays nobody else. All read-only connections share one turn, so their number does not delay an admin. Either limit on connections is at most a quarter of the router's descriptor limit. The log reports
`api_connection_limit` and `api_access_denied` with the client's address, and the counters `api_*` count them.

Its history still gains a down entry with the cause `link_failure`, which bears the time at which the repair ended.

| Limit | Default | Beyond it |
| --- | --- | --- |
| Connections with a token (`limits.max_api_connections`) | 256 | A read-only client gets 503. An admin displaces an idle connection, else a read-only one, else an event stream, and gets 503 only while all are admins' requests in progress. While further connections wait to be accepted, that includes the second after a response. Status, ping and metrics are served beyond the limit, on a connection that then closes |
| Connections that have shown no token yet | The same number | The oldest closes |

## Records and forwarding

The start can change for 2 s, while the reports of the links' ends arrive. They use those routers' clocks, so keep the clocks synchronized: one that is ahead shortens an outage by its error, unless that
exceeds the delay of the failure's notice. A step of the head-end's own clock changes no length.

A query waits for about 0.5 s after a failure, so that it delays no repair.

A disk that was rolled back gives unknown time too, if the router
has saved a request or restarted since; otherwise that time counts as its outage.

About every 3 s, the router syncs to `outages.heartbeat` the time up to which that file is complete.

| Rule | |
| --- | --- |
| Acknowledgment | A forwarder reports the version that its switch has with `PUT /v1/forwarding/acknowledgment`. From then on its router holds the Resv of a request or a move until the hop's entry is acknowledged, so a head-end that has a forwarder switches only to a complete path. A repair or a restoration never waits |
| Timeout | After 200 ms the Resv goes on, and no other is held until the forwarder has caught up. The counter `forwarder_timeouts` shows that, beside `forwarder_acknowledgments`, and a move may then lose packets |
| Lingering | A forwarder keeps a removed `swap` or `pop` entry for 2 s, for the packets on the old path |
| Lease | A switch stops forwarding 30 s after it was last known to equal the table, as when its forwarder or its router is dead |
| Quarantine | A released label is not assigned again for 60 s, which outlasts every lease. A restart continues after the labels of the previous boot. With an empty or an old disk, it starts at a random label, which can repeat one |
| Tag | The head-end's switch writes a 46-bit hash of the tunnel's name into the Ethernet source address, and a `swap` or `pop` flow matches the label and that tag. So a repeated label drops a stale switch's packets. A forwarder for another switch needs an equal check |

A router starts the quarantine once its table is read, or a Path arrives from a head-end that has started it. It then has at most 524,288 labels
in use or in quarantine, and refuses further setups.

## The lab

`lab apply`:

1. It predicts the effect on the tunnels, and refuses a change that would take some down, even briefly, or [void a constraint or a drain](../docs/operations.md#changing-the-configuration), unless it has `--force`.
   Removing a router that has saved tunnels, or does not answer, needs `--accept-data-loss`, which also erases them from its replicas. Neither option implies the other.
2. It starts the new routers, adds the new links and the raised capacities, and makes the changed routers reload. A router moves tunnels off a link before it lowers the capacity,
   and a link to remove first loses only its reservable bandwidth. If a router refuses, or after Ctrl-C, all go back to the previous topology by the same steps.
   With `--force`, a router whose tunnels cannot move is restarted instead.
3. It removes those links. It replaces the replicas that were on removed routers, or share a site or host needlessly, one at a time.
4. It stops the removed routers, and waits until the new ones are ready. A removed router's data directory stays, and a later router of its name starts empty.

On several machines:

- Operator commands, cuts and loads reach every router from any host. Give all cuts and repairs on one host, since only it knows which overlap.
  Outside `lab run --may-fail`, a router on another host forgets them when it restarts.
- Process faults apply only to the host's own routers. Run `lab apply` on each host, and then `check --wait --redundant`. With several new routers, or fewer than three old ones, run it
  on all at once, or first on the hosts of the new routers, since the others wait for them as replicas.
  A host stops its removed routers only once no other router needs them for its quorum.
- `lab run --attach --may-fail HOST` watches that host. When it stops answering, the checkers count its routers as killed, and as started
  when it answers again. To replace it, copy the prepared directory to the new machine and run `lab up` there.
  A host that returns from a partition without a restart is checked again from a snapshot, and its events of that time are checked late.
- Restoration times compare the clocks of different hosts, so synchronize them. `--clock-skew` (20 ms) is what the checkers tolerate.
- The report's memory and time series are those of the driving host's routers, or `null` if it has none.

## The initial load of a run

The driver requests the initial tunnels in waves of six tunnels per router (4,000 at most), with one batch for each head-end. A wave waits for 95% of the replies to the previous one, and is half as
large if more than 5% of those had an unknown outcome, such as a 503. Such a request is sent up to five times.

## The checks

| `promise` | History checker | Audit |
| --- | --- | --- |
| `P1` | After each ledger change, its own sum of the reservations equals the reported total and is within the topology's limit | The same, and for the peak |
| `P2` | Each reply, and each head-end's list after a restart and at the end, is explained by the calls. A call with an unknown outcome may go either way. A running head-end answers within its request timeout, plus 2 s for the transport and its waits for a core (150 ms in exploration and scenarios without the CPU model). A refusal has a reason, changes nothing, and is not needless. A fault, or 100 outstanding calls, explains each timeout | Each acknowledged drain and undrain is in force. A down tunnel has a reason, and no path with enough free or preemptible bandwidth that meets its constraints |
| `P3` | An up tunnel has its reservation on every hop at all times, and live links. A failure on its path excuses it for 2 s. The events of a paused head-end may take 500 ms after it resumes (150 ms in a simulation) | The path is simple, live and reserved exactly. A trace of up to 5,000 tunnels follows it |
| `P4` | Each partition has one topology digest 10 s after the last fault, and one database digest 10 s after the last event or reply | Digests agree. Up to 12 databases of each partition equal the ledgers. Routes have exactly the next hops of all shortest paths, on all routers of a network of up to 700 and on a sample beyond. No reservation or adjacency changes in the next 4 s |
| `constraint` | Every reported path meets its tunnel's constraints | The same |
| `leak` | | Every reservation belongs to a tunnel that is up on that link, or `unconfirmed` on it |
| `liveness` | No router restarts by itself. A fault explains each lost adjacency, each lost path and each alarm. In a simulation, no tunnel preempts while a path has had room for it throughout | Routers answer and are ready and idle, and their replicas have caught up. Exactly the links without a fault are up. A tunnel stays on a drained link only if it has no other path |
| `events` | | The events add up to the queried state, and those of every running router were read to the end |
| `testbed` | Every event of the workload could be applied, in time for the checks that depend on it | |

- P3's 2 s run from the time for which the first end of a link was armed, or at which it reports that it applied the cut. A kill and a pause take effect between their issue and
  their confirmation. A reaction that is late for the first of these times, but not for the second, has no verdict.
- Other checks date a fault or a repair from its issue. If it is confirmed over 500 ms later, a missed deadline of P4, and a lost adjacency or a missing reservation on one of its links, have no verdict until 2 s after that.
- A check without a verdict is a violation of the kind `testbed`, and the run is invalid.

`pomona check`:

Every form is safe under continuous writes. A write between two queries looks like a violation, so the audit repeats, and
reports only what it finds every time for 6 s, for the same revision of a tunnel or version of a record, with no release of the reservation and no change of the topology meanwhile.
If a finding lasts but `the topology keeps changing`, that is the violation. A tunnel that no client writes must keep its path for 2 s, or it `keeps moving`.

| Form | Behavior |
| --- | --- |
| `pomona check` | Accepts stale bandwidth records |
| `pomona check --wait` | Waits until each router has finished its moves, each bandwidth record has matched its ledgers or been replaced, and the audit finds nothing. While a link is down, it waits 3.5 s for it to come up. After `--wait-timeout` seconds (30) it confirms and reports what remains |
| `pomona check --wait --all-up` | The same, and each link or tunnel that is down is a violation of the kind `down` |
| `pomona check --redundant` | Also, a router that is not ready, or whose replicas are not all caught up or differ from `plan.json`, is a violation of the kind `redundancy`. One whose links, or number of keys or tokens, differ from its generated files is one of the kind `configuration`. `--wait` waits for them. It records each router's completed [rollout](../docs/operations.md#changing-the-configuration) in `plan.json` |

In every form, a router whose last reload failed is a violation of the kind `configuration`. With a `plan.json` beside the inventory, `shared_copies` names each
site or host that stores several copies of one router's saved requests. That is no violation.

With `--json` it prints `routers`, `unanswered`, `down_links`, `up_tunnels`, `down_tunnels` and `violations`.

| Deadline | Runs from | The checker's own delay |
| --- | --- | --- |
| An answer, in `lab run` | The call | Is [excluded](../docs/report.md#checks) as far as the kernel proves it; see `observation.max_client_delay_ms` |
| An answer, in the separate client | The call | Counts against the router |
| P3 and P4, in `lab run` | The issue of the fault | Counts against the routers. `max_cut_ms` shows a late cut or repair, and `max_process_action_ms` a late kill or start |
| P3 and P4, in the separate client | The lab's announcement of the fault, or the router's own log of its start | Counts against the routers only if the lab applies an announced fault late |

## Fault exploration

Each seed draws:

- **a network** of 2 to 20 routers, a ring or a tree with further and parallel links, SRLGs, administrative
  groups, the flooding and restoration policies, and the latencies above, from microseconds to tens of milliseconds.
  60% of the seeds use the CPU model, on 1 to 12 cores with randomly scaled costs. 3% make one dimension large: 80
  routers, paths of 60 hops, 200 links or 1,000 tunnels. 3 in 16 flood as above 1,000 routers;
- **client traffic** on 3 to 40 tunnel names: writes, patches and deletions, some with `If-Match`, with
  priorities, every constraint and diverse pairs, and lists, traces and previews;
- **a subset of these disturbances**, each lasting from 1 ms to 20 s:

| Target | Disturbances |
| --- | --- |
| Links | Cuts of a link, an SRLG or a site in all three modes, further cuts, pauses and kills during a repair, flapping, partitions, cascades of silent failures toward a head-end, queues of up to 500 ms on each link of a path, rates down to 64 kbit/s, background load with and without expiry, full send buffers. In a quarter of the seeds, lost, late and repeated datagrams |
| Processes | Kills of one, half or all routers, power loss, pauses, jumps of the wall clock. In a quarter of the seeds, [restarts](../docs/protocol/restart.md), also of two neighbors, and with a kill, a pause or a cut before they finish |
| Disks | Starts on an empty or old disk, stale pages, several disks lost together, stalled and failing syncs |
| Management network | Partitions, connection resets |
| Operators | Drains; changes of a link's metric, capacity or groups; shrinking the link before a loose hop; removing and adding links; other policies at one router; replacing a replica, also the last one with a write; an outdated replica set; a foreign data directory; a new router under a retired name |

A seed has one to three rounds of disturbances. The network is audited after each round, with that round's cuts
and dead routers still in force, except after the last.

Every third seed then runs a mesh of 8 to 16 routers. Its links fill up just before two to five failures within a second or two, so that repairs
meet full and failed links, constraints, drains and each other.

| When | Checked |
| --- | --- |
| After every step | P1 on every ledger change. P3's path and deadline for every tunnel. P2: each reply and list against the client history. Constraints and diversity on every new path. No adjacency or path is lost, and no write times out, without a cause. No alarm without a cause. No request is refused, and no tunnel preempts, while a path had room. No invariant aborts, and no router spins |
| 10 s after a round | P4: identical and exact databases, and shortest-path routes. No reservation without a tunnel. No tunnel is down that has a path, with preemption if need be, and none stays on a drained link that could leave it, other than over a router whose disk has no copy of its log. The label tables of every tunnel |
| 4 s later | Nothing has changed and no work is pending. Every router with a quorum is ready, and its replicas have caught up. Acknowledged drains are in force |
| At the end | Of two requests that need two links in opposite order, one wins. Once every tunnel is deleted, no bandwidth is reserved |
| Then, in 4% of the seeds | One of these: a record crosses a link that evidence fills; links that share a bottleneck keep their adjacencies in a burst; loads reach every database under churn after links that are down were removed. Then one of these: an adjacency lasts while both ends slow down to one run in 2 s; the record of an earlier boot takes no tunnel down when a partition heals |
| Or, in 80% | One of these: a tunnel leaves a drain or an excluded SRLG during refused resizes; a restoration right after a deletion preempts no tunnel without need; a raised capacity admits a request at once; concurrent requests take the fewest victims; a repair avoids a drain or a load that is newer than its plan; a late repair replaces no working path; a move request expires, and applies to one direction |
