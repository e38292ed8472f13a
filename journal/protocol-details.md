# Details that the protocol's pages leave out

The pages in [docs/protocol](../docs/protocol) say what each mechanism does and why. Their thresholds and special cases had made them [unreadable](corner-cases.md), so this entry keeps those as they stood at `96cb9b64`.
The code and the later entries of this journal take precedence.

## Scheduling

A slice handles its inputs, runs the tasks that are ready, and sends its frames. A task is ready at its deadline. Some also run after an input or
another task's deadline, in that slice and the next. So the tick of a quiet router runs only liveness, flooding and planning. `router_tasks.cc` lists the tasks in their order.

All work draws on one budget of about 250 µs a slice, which is counted in units, so the simulator does the same. Received signaling never waits, but is charged.
Each task gets at least one step, and resumes in the next slice. Down events and restorations get about 2 ms each. The API's handlers get 250 µs between two slices.

A router that loses a link with LSPs opens a **repair window** of 70 ms. A notice opens it at other routers: it joins any frame, and a router that has just worked on requests, moves or plans sends it on the flooding tree.
In the window a router starts no request, move or plan, and deferrable output waits. A further failure, or a repair that has waited for a core, renews the window, up to 140 ms in all. The next one then opens 50 ms later at the earliest.

`OverloadPolicy` alone reads the *lag*: a router's wait for a core, averaged over 250 ms as it rises and 2 s as it falls. Every measure ends once no slice has been over 2 ms late for 1 s.

| The lag exceeds | Measures |
| --- | --- |
| 2 ms | Each further millisecond adds 1 s, up to 3 s, to the timeouts of handshakes and replica sessions, and to the wait of records for new links. Planning pauses twice as long after each slice. [Leases](../docs/protocol/link-state.md#leases) grow. A setup that preempts nothing is not repeated for 60 s. Bandwidth records skip the urgent rounds |
| 2 ms for 1 s, or 12 ms | Deferrable output leaves in batches, since a wake-up costs more than a message. A batch lasts 32 times the lag beyond 2 ms, and at most 200 ms, or 20 ms in the first catch-up. A request starts no preemption that the batches would delay past its timeout |
| 6 ms | Reoptimization and the replacement of `unconfirmed` tunnels are suspended, and at most 12 s divided by the lag moves await their answers. While the router batches, and outside a repair window, inputs wait too, for 32 times the excess |
| 6 ms, after 10 s of overload | A reoptimization that only returning links have triggered is cancelled after 3 s. Its tunnels keep their paths until the next trigger or `tunnel reoptimize` |
| 100 ms, in two slices in a row | The API [sheds load](../docs/api.md#limits) with 503 |

While work remains, the daemon yields the core, so the routers of a saturated machine take short turns. In a repair window it yields only once no work remains, so the busiest routers are not starved. It asks Linux for a time slice of 2 ms, which 6.12 and later honor, so that no wait falls within a slice.
Routers take turns only within a scheduler group: those of one lab command share a session, and those under systemd `system-pomonad.slice`. Either group has a high weight; in the lab that needs `CAP_SYS_NICE`.

## Restoration

7. The head-end checks the route and reports it, [with no down event](../docs/api.md#events). If its evidence is older than 1.7 s and than the old route's, it first waits for newer evidence.

A frame costs far more than a repair in it, but a router passes a batch on only once it has handled all of it.

- A batch of repairs needs about 3,000 messages over all its hops. Further planned ones follow at 8 µs a repair, so the routers of a long path work in parallel.
- A planned repair carries its **slack**: how much sooner than the slowest ones of its failure it would arrive, and at most 20 ms. A router that has just waited for a core holds it that long, or until a frame leaves anyway.
- The SegmentTear of a planned repair waits as long as the record of the lost link. A second repair that joins the old segment meanwhile is refused then, and searches again.

### Diagnosis

A FailureNotification reaches only the sites at the ends of the link's SRLGs, and the neighbors of its far end's site. Repairs carry the failures and the full links that their
sender knows. Other routers learn of a failure from the topology record. A **site** is two or more routers joined by links of at most 25 µs, and the links that
leave it form an implicit SRLG, with a plan of its own.

A link may run through several conduits, or fail alone. A router therefore suspects the SRLG that contains the most links that failed in the
last 300 ms, if those are at least two or its only link. It suspects a router or a site instead if more of them end there. An end that reports a failure is alive.
Repairs wait while one failure stands alone, or two causes explain equally many. A bypass avoids every suspect, and a head-end does unless there is no other path.

Leases expire at different times. So for one keepalive interval after a silent failure, repairs also avoid the link's unconfirmed SRLGs, and use their plans.

### Timeouts and limits

With the default timers. R is the round trip of the LSP's old path, and B the router's [batching delay](../docs/architecture.md#scheduling), which is 0 unless it runs late.

| What | Limit | Then |
| --- | --- | --- |
| A repair waits for the diagnosis | 1.5 ms plus the link's delay, at most 5 ms | It starts with what is known |
| The [record of the lost link](../docs/protocol/link-state.md#topology-records) waits for the repairs | 55 ms, and up to 125 ms in a [renewed window](../docs/architecture.md#scheduling) | It is flooded |
| Searches for one repair | 16. One after a failed link counts as 4 | The LSP is abandoned |
| The upstream router waits for the repair | 200 ms + R + 2 B for each link of the old path and four more, at most 1.9 s. It counts from the last repair that has arrived at that router, or from 200 ms after a silent failure | It sends a PathErr |
| A head-end whose database has lost a link of the path waits | 300 ms + R. Up to 1.9 s more while the tunnel is still confirmed, or repairs of other tunnels arrive | It reports the tunnel down, unless that is still confirmed and the database has all its links again |
| A tunnel for which the plan has no capacity waits for the planned tunnels | 25 ms and a round trip across the network, at most 300 ms | Its head-end searches, without detours |

On an idle bypass below 32 Mbit/s, many repairs take several round trips of [slow start](../docs/protocol/link-state.md#send-window). A tunnel whose evidence expires meanwhile reads `unconfirmed` until its repair arrives.

- A Resv or a refusal carries the exact free bandwidth of each link that it passed.
- A link that refuses a Path with under 1/16 of its bandwidth free issues a **scarcity report** if that figure differs
  threefold from what others believe, and corrects it after each further such change. For 150 ms, every router repeats
  the report once on each link, in frames that carry signaling anyway. So it reaches the routers that are choosing
  paths, and wakes nobody. A router accepts at most 1,024 reports in 500 ms.

Feedback overrides the database for 300 ms and never enters it. A head-end also counts its own pending setups. It
retries a refused setup at once while each refusal names another full link, up to 16, and six times more. It then backs off with jitter up to 200 ms. A tunnel with no path stays
saved, gets a reason after 250 ms, and searches again only when the map shows enough room.

Without feedback, a head-end retries after 0.5 to 1.5 pacing intervals. With detours and plans off too, that is the
conventional policy.

### Detours

A transit router whose next link is down or full routes a restoration's Path on to the tail-end itself. It does the same for a request that two links have refused, or that retries once it may preempt. A detour has the [random costs](../docs/protocol/paths-and-admission.md#path-selection) of a race, obeys the tunnel's constraints, and lengthens
the path by at most 40%. A setup takes at most three, and the head-end checks the result. Tunnels with explicit hops or a diverse partner are never detoured.
After about 2 ms of work in one [slice](../docs/architecture.md#scheduling), the remaining setups return to their head-ends.

### Plans

A plan holds bypasses that fit together, so that the repairs of one cut neither search nor compete. An SRLG's planner is one of its link ends, chosen by hash.

1. The downstream router of each link direction sends the planner an **inventory** of the arriving LSPs, and then its changes.
2. The planner supposes the cut, and places the tunnels by priority. A bypass must fit before anything is released, because all repairs start
   at once. A tunnel keeps its bypass while that fits, unless a link has returned since. Of the others, the largest go first and leave 2% of each link free. If over 2% of a priority
   are left, the smallest go first instead. The rest then fill the margin.
3. A tunnel without a bypass gets a whole route for its head-end to signal, which may count on releases or preempt. Otherwise the plan
   has no capacity for it. After the cut, both kinds are abandoned at once.
4. Each downstream router gets its link's changed entries and, for its own searches, what the plan leaves on nearly full links.

Small tunnels share the bypasses of larger ones. Preferring few hops and bypasses close to the failure lengthens the paths slightly ([why](incremental-plans.md)).

Inventories and plans travel in numbered datagrams, behind all other datagrams. After a loss, a restart or a change of planner, both are sent again whole.

| Event | Effect |
| --- | --- |
| 1% of the tunnels change, by number or bandwidth, or links lack 0.5% of the plan's bandwidth | The plan is updated once the changes settle |
| Bandwidth is freed, or a drain ends | Tunnels without a bypass, or with a drained or congesting one, are retried within 8 s |
| A link's metric, delay or groups change | The entries whose LSP or bypass uses it end |
| Any link changes or returns | Entries without capacity end, as do drained or congesting ones |
| An entry has become drained or congesting | The router searches instead |
| A link fails, or a repair passes | Planning pauses for 1 s |

Beyond a burst of 0.8 s, a planner takes about a quarter of a core. An inventory holds at most 20,000 tunnels and 512 KiB; the others search after the cut.
There is no plan for an SRLG whose tunnels have over 350,000 hops, or for a link direction with over half of that.

## Link state

Besides [stall notices](../docs/protocol/keepalives.md#stall-notices), three rules protect a router that waits long for a core. Before it lets a lease expire, it applies the echoes in the frames
that it has just read, since these prove as much as they would have earlier. And when a peer's timestamp is more than half
the hold time newer than the last one echoed, the echo leaves at once instead of on the next tick. Finally, a router whose ticks run over 5 ms late
twice in a row extends its leases by 32 times the excess, at most by one hold time. The extension decays by an eighth with each tick, but lasts while the router's average [lag](../docs/architecture.md#scheduling) does.
While its ticks keep slipping, it adds 16 times their recent delay, up to 3 s.

A busy router runs far later than the others on its machine, so a late router also allows for its neighbor. The longest of these terms applies:

| While the router's lag exceeds 2 ms | A lease lasts | At most, by default |
| --- | --- | --- |
| Its own ticks are late | As above | 4.6 s |
| The overload has lasted 10 s | The hold time, and 1 s for each further millisecond of lag | 3.8 s |
| Recent renewals on that link were late | 4 times the greatest age at which it was renewed, which falls by 1 s in 8 s of renewals. Each further millisecond of lag permits 3 s | 9.8 s |

Every term ends 1 s after the last late slice. None applies once the peer's frames show that it runs, but has not received a frame within the hold time.

### Timers

A tick sends a [keepalive](../docs/protocol/keepalives.md) on every link, and each router's ticks have a random phase. A link gets further keepalives if [evidence](../docs/protocol/evidence.md#early-keepalives) needs them.
Each end announces the link's keepalive interval and hold time with its hello and after each reload. The link uses the larger of each, as BFD does.

Ticks, leases and everything else above use at least 200 and 800 ms. Shorter timers only detect silence sooner: a link sends further keepalives without ages, and each frame announces
how long its sender may stay silent.

| That time is the hold time, plus | |
| --- | --- |
| An end runs late | 16 times its recent peak lag beyond 2 ms. It also lengthens its interval by a quarter of that. A receiver's lag counts only if it began before the silence |
| Payload is in flight | 1 ms for each 1,000 bytes, which the peer handles first. On a link of 32 Mbit/s or more, the time also covers two send windows |
| A datagram was lost in the last minute | Two keepalive intervals |

| Failure | A router that runs on time detects it within | Default |
| --- | --- | --- |
| Loss of signal, or a closed connection | At once | |
| Silence in both directions, or a paused peer | `hold_time` | 800 ms |
| Silence in one direction, at the sending end | `hold_time` and the link's delay, since the peer closes the connection | 800 ms |

A configuration is rejected unless 2 × (`keepalive_interval` + delay) ≤ `hold_time` for every link. The defaults allow a delay of 200 ms.

### Measured delay

A router advertises a link's least measured one-way delay once that has exceeded twice `delay_us` plus 5 ms for 10 s, and raises the alarm
`link_delay_exceeded`. Paths count that delay, so tunnels whose bound it breaks move make-before-break, or go down. Sites follow `delay_us`.

- The delay is half of the round trip, or less if the peer declares more than half for its direction.
- The 10 s start again when either end is overloaded or has filled half of its send window. Until the window has reached 72 KiB, the threshold is 25 ms higher.
  The delay includes the transmission of 1 KiB, so a control channel below about 300 kbit/s can count as long.
- A keepalive may wait unread. So while round trips seem too long, one frame in 5 s asks for an answer at once, and only such a frame starts or ends the 10 s.
  During them, such frames leave at random times, so that they do not always queue behind the keepalives of other links.
- A rise by over a sixteenth plus 1 ms takes another 10 s, and such a fall applies at once. The value outlasts a connection, but not a restart.

### Send window

Leases wait on the link behind whatever was sent before them. So one window in bytes bounds all that a router may have
queued on a link. Every frame acknowledges the frames received, and a sender that has used half of its window asks for
an acknowledgment at once.

| Rule | |
| --- | --- |
| Target delay | A fifth of `hold_time` − `keepalive_interval` − the least round trip: about 0.1 s by default. Shorter timers lower it only on a link below 32 Mbit/s |
| Queued bytes | Those in flight, less what a quarter of the measured rate has delivered since they left, for at most the least round trip. So a long link gradually comes to carry two measured windows at a time, or more if they are small |
| Growth | To what the link has just been seen to deliver within the target delay, but at most 4 times the bytes measured, or twice for payload beyond the largest size so far. From 512 bytes, or 1,280 if the hello met no queue, up to 256 KiB. Below 1,280 bytes (less on a long link), also by an eighth in each round trip without a decrease. Until round trips have been steady once, undeclared delay counts as a queue |
| Decrease | To half of the queued bytes, if they took twice the target delay. A window of up to 2,560 bytes stays if its own direction met the target. So does that of a link of 32 Mbit/s or more whose peer is overloaded or busy, up to four target delays. Down to 256 bytes |
| Longer path | If all round trips of 2 s exceed the least one by twice the target delay, the shortest of them replaces it. A third of the target delay suffices for a window at a quarter of its largest size |
| Slow start | A link below 32 Mbit/s may share its bottleneck with others. Its window at most doubles in a round trip, and closes to twice its recent use, down to what the link delivers in 2 ms, or to 2/n of its measured size in a network of n links if that is more. The 2 ms shrink where those of all links, up to 200, would exceed two thirds of the lease's slack. A router that runs late keeps its windows |
| Probes | While the window is under 72 KiB, frames of 3,500 bytes are padded to fill it. A fast link gets there three round trips after it comes up, and stays there while idle. Probing stops at the first queue, and starts again at a random time within 30 s. Connections that start within a minute after an adjacency ended behind a probe send none |
| Shares | Evidence goes first, and signaling may use the whole window. Records and plans stop at 64 KiB in flight, not counting evidence, and records leave half of a frame to waiting signaling |
| Least shares | Once the link has delivered a window of other payload, records get half a window beyond the limits, and signaling and plans a quarter each. A record in fragments gets two windows while the link is too slow for its ages |
| Keepalives | While the window is full, at most one leaves in each `keepalive_interval` |
| Fragments | Records, plans and signaling that exceed the window travel in pieces, with keepalives and the other two between them. The evidence of a Resv ages meanwhile, and no keepalive lists its label |

After half of `record_max_age`, a record is no longer announced, but a neighbor that announces an older version still gets it.

The tree also tells which routers are reachable. A router updates it with each topology record, and visits only the nodes whose depth changes.
If that exceeds a quarter of the network after a withdrawal, the remainder waits for 0.3 to 0.5 × `bandwidth_pacing_interval`.
The second forest of `biconnected` is searched as late, in steps, and then not for 500 times that duration.

### Above 1,000 routers

| | |
| --- | --- |
| Topology records | Only a router's own record crosses all its links. The others take the links of bandwidth records, in the tree that already reflects them: up at once, and down in the root's batch, 50 ms later. Routes may take 500 ms. While the tree's update waits, they take every link |
| A new adjacency | Each end only offers to announce its records. A router without an advertised adjacency, or with under half of the records, accepts one neighbor's offer, and gets all records on that link until it is usable. Equal digests clear the other links' sets |
| Links that come up | Are advertised on the next tick of `bandwidth_pacing_interval`, so that the records of a returning machine share their frames |
| Bandwidth changes within 2% | Wait for up to 5 s, while each interval brings some record with a larger increase. A router's record also names the bandwidth that its down tunnels need, and no increase of a link with less waits |

## Keepalives

| Rule | |
| --- | --- |
| Confirmation | Every frame and datagram names the highest datagram received. An end sends its keepalives on the stream until it has received a datagram, and one of its own is acknowledged |
| Both | A tick whose keepalive takes the stream also sends a datagram with only the lease. After 32 unacknowledged ones, it does so every 5 s. A confirmed link omits it if its send window is under 4 KiB, or its router runs late |
| Poll | An end that has missed two renewals behind a larger window, or has little more than a round trip left, asks for an answer at once, on the stream and by datagram. A lease lasts one round trip longer for that. Each datagram that arrives as late repeats the poll |
| Return | Keepalives return to the stream after a poll or a request for ages, or when the peer has not received a datagram that left 250 ms earlier. So a TCP proxy or a firewall takes no link down |
| Request for ages | A router whose evidence has passed its [limit](../docs/protocol/evidence.md#early-keepalives) asks for a keepalive, on the stream and by datagram. It asks once for that evidence, at most every 200 ms on a link, and not while it batches |
| Suspected loss | After a return to the stream, and for a minute after a lost datagram, a fast link repeats the stream's ages by datagram. In that minute it sends each such datagram twice |
| Urgent ages | While it suspects loss, or if its round trip exceeds 100 ms, a link sends a list on the stream if the previous one has an age within 500 ms of its limit |
| Size | A datagram has at most 256 ages and 1,200 bytes. A list takes the stream if it has over 4,096 ages, or needs half of the [send window](../docs/protocol/link-state.md#send-window), which counts datagrams too |
| Stalled stream | The adjacency ends once the peer has not received a frame of the stream that left 4 s earlier, whatever datagrams arrive |

### Stall notices

Once the event loop is late by a third of its links' least `hold_time` − `keepalive_interval`, or up to 200 ms if it has announced longer timers, a second thread sends an empty datagram on each link, which the loop has sealed in advance.
The receiver suspends a [short hold time](../docs/protocol/link-state.md#timers) until the next frame, and adds 3 s to the lease until the link has worked in both directions again. A router whose stall lasts 250 ms more does the same.
So a long slice or a wait for a core ends no adjacency, but a hang or a stopped process does. A link without datagrams gets no notice.

### Order

Signaling can give a label to another LSP or route. So a datagram states how many frames with signaling assign its labels.
Its ages wait until these have arrived, and an age does not count if a later frame has assigned its label.
While a link suspects loss, the labels of unacknowledged frames get datagrams of their own, so a stalled stream holds no other age.
The lease and the digests of a datagram that has been overtaken are ignored. An age counts from its own datagram's echo, so neither a delay nor a duplicate makes evidence younger.

## Evidence

With fixed ticks, each hop could add a keepalive interval to an age. So each hop has an age limit, and sends an early keepalive on a link once
an age that it listed there has reached the limit and it has newer evidence. That wake-up also sends those that are due within 50 ms, and a tick that is due within half an interval, or a quarter while the router batches.
A router that [runs late](../docs/architecture.md#scheduling) lowers its limits by up to 300 ms, and lists ages in every frame. For a path of n links with the round trip R:

The Path sums the round trips, and the Resv carries the limit. A repair computes the merge point's limit from the declared delays of the new route and the undeclared
ones measured before the failure. The RepairResv carries it upstream. Downstream, a LimitUpdate does so at once if it has fallen by over 50 ms and the evidence is old. Otherwise the RouteUpdate does, unless it is 100 ms late. If the limits
that reach the head-end exceed 1.7 s, it assigns them again with a LimitUpdate. It also does when a declared delay on the path changes, and one hold time later. A link's round trip is the measured one, or twice its declared delay if that is more.

Each LSP takes 160 bit/s of its link at the default interval. Ages go before all other payload, and may fill the [send window](../docs/protocol/link-state.md#send-window). Those that
do not fit take turns, so the lease never waits for them. The next turn comes once any age reaches its limit, at the latest. If one pass over a link's LSPs takes over 850 ms, or their number grows for 2 s although less than half of the ages fit the window, its downstream router raises the alarm
`link_too_slow` and counts `overdue_age_lists`, and tunnels on that link may read `unconfirmed`.

## Signaling

One write to a tunnel runs at a time, and restoration never waits for it. A write waits for a running move of its tunnel.
A move waits only while the write has an LSP, and not at all if the path breaks a constraint or is unconfirmed.

| Situation | Answer |
| --- | --- |
| The request equals what is saved, or differs only in its description | 200 without signaling, even while the tunnel is down |
| No path could hold it even when empty | 409 once [the owners](../docs/protocol/signaling.md#ledger-queries) confirm it. If only the delay blocks, or a link is down that could help, or the tail-end is cut off, or a link changed in the last 4 s, it first waits 2 s |
| No path has room | 409 once the owners confirm it, after twice the [wait before a preemption](../docs/protocol/signaling.md#preemption), and at most 2 s |
| Only a drained link has room | 409; a tunnel that is already on the link may change there. 503 if a router counts as drained only because it has no copy of its log. A router also refuses a Path whose head-end has not learned of its drain yet |
| A search for `explicit_hops` or a diverse pair reached its [effort limit](../docs/protocol/paths-and-admission.md#path-selection) | 503 |
| The path was lost after its victims were named to the head-end | The usual answer once another path is up, or else 503 |
| `diverse_from` names no tunnel of this head-end | 400. If that tunnel is being added, the request waits for its verdict. If it is deleted later, the constraint binds again when one of that name exists |
| Requests without a verdict may reach `max_tunnels` | A new tunnel waits for them |
| The head-end is starting, cannot save, or has no verdict after 5 s | 503 |
| The log has not committed the write after 5 s | 503. Its LSP is torn down, so its victims return. If the log commits it later, the next row applies |
| The path was lost between its Resv and the commit | The usual answer once another path is up, or else 503. A tunnel that is up keeps its old LSP, and gets its old request back if no path fits the new one. Any other stays saved, and down |
| A [restore](../docs/api.md#restores) has no path | It is saved, and the tunnel is down |

### Ledger queries

No wait proves that a database is current. Before a head-end refuses a request or a preview, preempts, takes down a tunnel that breaks a constraint, or gives a drained path to one that had found none, it
asks the owners of the links that separate it from the tail-end, and searches again with their replies. Under a bound, explicit hops or
diversity, it asks for the 32 rejected links with the shortest detours, and as many for each of up to 8 partners that could move. For a drain or an SRLG, a refusal asks both ends. Queries travel like [plans](../docs/protocol/restoration.md), one message for each
owner, and setups share them. So do previews, which start up to 2 ms late for that. A preemption notice lists up to 16 links of its sender that have no room for the victim, whose head-end need not ask for those. The schema is `src/core/wire/datagram.proto`.

A new link would have an end on each side of those links. So a refusal also asks each router of the smaller side which of its links are up, or each within half of `max_hops` or `max_delay_us` from either end. Without a cut or a bound, that is every router.
For over 32 routers and a sixteenth of the network, one **poll** replaces those queries: the router with the least ID sums a digest of all live links over a spanning tree, for all head-ends that ask.
If no poll agrees with the database for 1 s, or a router is over 100 ms away, the head-end asks each router once, after the other replies have shown no path.

| The reply | Before a refusal | Otherwise |
| --- | --- | --- |
| Shows claims that could end in enough room | Asks again every 50 ms | Goes on |
| Shows that the owner's live links, or the link's capacity, delay, groups or drain, differ from the database | Asks again every 50 ms | Goes on |
| Does not come | Asks again every 300 ms, and answers 503 after 5 s | Uses the database after 1 s |

### Last paths

A tunnel that found no path after a link failure tries its last path once, as soon as all of its links are up and none is drained.
After a start, or when a link returns or a drain ends, down tunnels search for other paths only once no link has returned for 1.25 s, or after 3 s.
The first searches after a cut never wait. So tunnels that went down together come back together, however tightly they were packed.
Meanwhile their head-end's requests of the same or a lower priority wait if they may need that room. Tunnels that are stuck on a drained or congested link try a returned link only afterwards.

A restarted head-end does the same, from the entries `path/NAME` of its request log. It also returns to a drained path, and tries to leave it 5 s later. The entries are hints that nothing waits for, and that change no
revision. A request's path shares the request's disk write. A later path is saved within 1 s, but not until 1 s after the head-end's last outage or
restoration, which may delay it by up to 30 s. A tunnel that stays down loses its hint, unless its tail-end is unreachable.

A tunnel whose tail-end is unreachable does not search again until that changes, and freed bandwidth wakes none that would lack a path in an empty network.
Many down tunnels that search again take turns with all other setups. A down tunnel's reason follows the database within about 1.5 s.

### Preemption

A setup preempts only if no path has room without it. A request first waits 150 ms and four round trips across the network, for what concurrent setups and deletions release.
It waits 1.5 pacing intervals (1.5 s), within which all freed bandwidth is advertised, if that is less, if a link has returned in the last 4 s, or if queries cannot prove the shortage:
for a restore, with explicit hops or a diverse partner, or if a path with room breaks only a bound. A restarted head-end waits two intervals. Every setup also [asks the owners](../docs/protocol/signaling.md#ledger-queries), a request so early that the replies, and any move of a partner, are in when its wait ends. Moves never preempt.

A head-end whose database is being loaded starts no search until it has stopped growing, for 50 µs for each router gained.

| Trigger | Who moves | Admission |
| --- | --- | --- |
| The owner of a congested link asks | The tunnels it chose | Every new link stays uncongested |
| A link shrinks or is removed | The tunnels its owner chose | Any room |
| A drain | Every tunnel on the drained element, to a path with fewer drained elements and no new one, later by 200 ms and a round trip across the network for each higher priority on it, up to 2.4 s; retried when the map improves | Any room |
| A reconfiguration makes a path break a constraint | That tunnel, or of two partners the one with `diverse_from`. It goes down if no path meets its constraints, but if a partner may be in its way, it first waits up to 5 s for that partner's own move or change | Any room |
| A diverse partner is trapped | Every tunnel that blocks it, once the partner's own path is reserved. They move first if that path preempts or needs their bandwidth. They move back before a 409; if one cannot, the answer is 503. After a timeout they stay, so that a repeat is faster | Any room |
| A diverse partner can leave only to the tunnel's present path | Both reserve their new LSPs, and the head-end activates them in one step, for a request once it is saved. If a link cannot hold both meanwhile, the 409 says that the swap needs an interruption. A partner never takes the present path of a third tunnel from which it is diverse | Any room |
| A link that returns, an undrain, a lower load, a new metric, or `tunnel reoptimize` | Each tunnel whose metric falls by more than 1%, in one paced pass, which first waits for [last paths](../docs/protocol/signaling.md#last-paths) if a link has returned. It tries again 1.5 s after the trigger, or 2.75 s after a returning link, when freed bandwidth is advertised | Every new link stays uncongested |
| A repair, or a restoration that took at most 1 s | That tunnel, once, 1.5 to 3 s later, if its metric falls by more than 5% | Every new link stays uncongested |

A move fails if its search finds no path, or if it has lasted 1.2 s and 7 attempts have failed. One setup timeout also ends it, unless its tunnel breaks a constraint.
Only a reoptimization ends after 1.2 s in any case. It does not start within 200 ms of a failure, and a [sustained overload](../docs/architecture.md#scheduling) cancels the pass after a returning link. With [enough CPU time](../docs/guarantees.md#cpu-time), no optional move starts later than 3 s after its trigger, unless the owner of a congested link is still collecting declines. No move is a trigger.

## Paths and admission

The losers of a race would all choose the same next path. So once two links have refused a request, a restoration or a reoptimization, each hop costs half a mean metric more,
and a link that it would leave with under an eighth of the mean reservable bandwidth up to 12 more, at random.

A path selection, a preview and an explanation are sequences of such searches, and the router does other work between two of them.
Previews run after setups, in the order of arrival unless they wait for owners, and get 503 after 5 s.

Once the later links have named their victims, the claim chooses again. It takes those first, and may need no other. If the victims of concurrent
claims free more than those need, and that would save it a victim or a priority, it first waits for them to leave. Then the victims' head-ends are told. The claim becomes a reservation when the last victim's teardown
does. A setup that fails earlier cancels its claims and harms no tunnel.

A changed load, a repair, an undrain, a reconfiguration or a reoptimization request at a router starts a round on its
congested directions. A direction that stays congested, for any cause, gets a retry round 2 s after the last reservation on it or release of
bandwidth anywhere, and at least every 20 s. So a tunnel leaves within 30 s after another path has become free, even under churn.

| Step | Rule |
| --- | --- |
| Selection | Lowest priority first. Within a priority, the tunnels that cover the excess with little overshoot |
| Decline, or no answer from the tunnel's head-end for 1.2 s | The owner asks the next tunnels. The tunnel stays up |
| Widening | After 300 ms the owner may ask for a multiple of the remaining excess. The multiple doubles every 75 ms, up to the ratio of declined to moved bandwidth. A trigger during a round keeps it |
| Repeat | 1.5 s after the trigger, the owner asks the tunnels that have declined once more, since their databases may have been stale. After a returning link, the round starts only then; further ones postpone it by 3 s in all |
| End | When the excess is gone, every tunnel has been asked again, or 2.5 s have passed since the trigger and 1.2 s since the last answer. Passing 1,000 tunnels that cannot move takes 10 round trips |

A reload that lowers a link's reservable bandwidth, removes the link or changes its neighbor applies only once the
reservations fit. The owner stops admitting above the new limit and asks tunnels to move to any path with room. It asks a
tunnel that declines up to three times, and again for 1.5 s after each tunnel that leaves. If reservations still exceed the limit then, or after 4 s, the reload is refused
with the tunnels that remain on the link, and the old limit returns. Tunnels that have moved stay up on their new paths until the next
reoptimization, such as `pomona tunnel reoptimize`. `pomona config check` predicts a refusal without moving any.

Removing a link ends both of its directions, so the router also refuses new tunnels that arrive on it, asks the others to avoid all removed links, and refuses
the reload if one remains after 4 s.

Many tunnels of a distant or late head-end may need longer. So after the 4 s the router goes on waiting while a tunnel leaves, or declines for the
first time, at least every 2.7 s. If that lasts 14 s, the reload gets 503 and the old limit returns; a repeat moves the remaining tunnels.

## Restart

A neighbor that has echoed a marker *retains* the adjacency when the connection ends or its lease expires: it keeps its hops and its record, and floods nothing. For the next connection, the restarted end adds 2 to its old nonce and the neighbor
subtracts 2. So the [adjacency ID](../docs/protocol/link-state.md#adjacency) returns exactly if one end has imported its state and the other has kept its own. Any other ID ends the old adjacency, and so do a loss of signal,
and 2 s plus four round trips without one. An end that has the peer's hello waits for that long, since the peer may have resumed, and resumes on its first keepalive of either kind. A neighbor that dials tries the old connection's address first.

## Saved requests

The command rewrites the router's configuration file, reloads it, and waits until `NEW` has caught up. It keeps the
previous file, with its comments, as `ROUTER.toml.bak`. Editing the file and sending SIGHUP has the same effect.
The old set serves until every member of the new one has answered. After a restart it does so without `OLD`, if the other members are a majority of both sets.
Otherwise start `NEW`, or reload the previous file.

Three old disks outvote the fourth. And a log that began under 0.2.0 or earlier may have no origin, so that two logs look like one, whose higher epoch wins.
Before a router overwrites a copy with another origin or none, it therefore saves the tunnels and drains that differ as the backup `overwritten-OWNER-DIGEST` in its data directory,
unless the state descends from that copy within its last 16 epochs.
If old disks have returned, restore it with `pomona apply`. If the copy was merely outdated, delete it.

The appends of one slice become one storage write and one frame per replica. Shipping overlaps the local sync, and
the next batch does not wait for the previous one. The next append stores the commit index. If none follows within the time of one sync, the owner writes the index alone. *Hints*, which nobody waits for, are collected for 1 s.

Requests that start in the same slice, as those of a batch do, share one commit. A request whose path is reserved waits for the setups
of the others, for at most a twentieth of `request_timeout_ms`. One that has found no path counts no longer, and any other write ends the wait, as do 512 waiting entries.

Everything that the owner knows of a replica belongs to one connection. After a reconnect it transfers its state
again, uncommitted entries included, and counts only new acknowledgments. A copy with the same digest receives only a
header. Chunks have 16 KiB, at most 512 KiB are unacknowledged, and an entry that changes meanwhile is sent again.

1. The owner reads a majority of caught-up replicas, or all replicas, and fetches the state with the highest position.
   It chooses an epoch above every promise read, its own included, and at least the wall-clock time in milliseconds;
   `recover` adds 2<sup>44</sup> to that time, but stores no state under that epoch without a majority. A majority and the own disk store the promise. If a replica had already
   promised that epoch, the owner chooses a higher one.
2. A majority stores that state under the new epoch. Only then does the owner write its own copy and become `ready`.

"Caught up" is never stored. A replica has it from receiving the owner's state until it restarts, or a `hello` tells it
that every member of another replica set has answered. So a caught-up majority has forgotten no acknowledgment, and intersects every commit. Otherwise all
replicas are read, and one of a committed entry's three disks is intact. Round 1 stops when the copies show otherwise:

- The configuration lacks a majority of the state's replica set, unless the ready owner had accepted that change.
- The own copy is empty or damaged, and a majority of that set is empty, damaged or no longer configured.
- A router outside the configuration advertises a copy of a later replica set, or any copy while no other has a state. Replicas do so in their
  topology records if the set has at most two members, an earlier set had one, or a pending change removes its majority.
- A disk from before a rebuild has returned with the highest epoch, from a `recover` or a wrong clock: as many other copies have later writes, or belong to a log
  that is still caught up or has a later *origin*, the first epoch, which all its states inherit. `recover` keeps their writes.
- The copies have two origins, and only clocks could order them: the best state's log has neither three copies nor the only caught-up replicas, or each log has half.
  `recover` is refused: see [disks from before a rebuild](../docs/protocol/saved-requests.md#disks-from-before-a-rebuild).
- A removed replica names a later replica set than that of the state.
- A copy is ahead of one that has a newer format, or a `network_id` that it lacks, unless an interrupted reload has left that on a minority of the same log.
  Or only the own copy has a `network_id`.
- Without a `network_id`: the state has another origin than the own copy or a majority, or the own copy is epochs ahead of replicas that have no origin and are not at its origin's epoch.
- The state's epoch is ahead of the clock, a copy without an origin differs from it, and the caught-up replicas do not decide between them.
- Copies at the highest position differ and none has more equal copies, or a copy is damaged and no other has a state.

If a fetch lasts over 500 ms, the owner also fetches from the replicas with an equal copy, and continues with the fastest.
If a majority of another set than the configured one is caught up, and is a majority of both, the owner catches up with that set, and changes it afterwards.
It first dials the other configured replicas for 1 s and three hold times, since one may name a later set. A start that finds no state may wait
for at most that time for the topology records of all routers. One with a single replica takes a [census](single-replica-census.md).

A ready owner repeats both rounds with its own state when its replica set changes, when a reload adds `network_id`, and
when it meets a higher promise that an interrupted start left on a minority. It adopts another state only once per start.
If a member of a new set fails in round 1, the old set serves again.

After a change of its replica set, the owner's topology record names the new set. A removed replica that sees the
record, however late it returns, erases its copy and keeps only the names of its successors.
