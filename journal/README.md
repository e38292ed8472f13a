# Journal

Each entry records a design decision: the problem, the options with their numbers, and what failed. Its figures belong to the commit at which it was written.
[The manual](../docs) describes the current product. [bugs/](bugs/) has one file for each bug, with its cause, its fix and its test.
[experiments/](../experiments) holds rejected alternatives as patches.

## Protocol and links

| Entry | Question |
| --- | --- |
| [protocol](protocol.md) | Why not IS-IS and RSVP-TE? |
| [flooding](flooding.md) | How do topology and bandwidth records reach 600 routers in few frames? |
| [whole-graph-searches](whole-graph-searches.md) | How does a router avoid searching the whole graph after each change? |
| [large-networks](large-networks.md) | What does flooding do differently above 1,000 routers, and what does a record cost? |
| [keepalive-datagrams](keepalive-datagrams.md) | What does an idle link cost, and how does it survive a lost packet? |
| [link-timers](link-timers.md) | How soon can a silent cut be detected? |
| [measured-link-delay](measured-link-delay.md) | What if a link is far longer than its `delay_us`? |
| [send-window](send-window.md) | How do keepalives pass a slow link that is full? |
| [evidence](evidence.md) | How does a head-end notice a failure that nobody reports? |
| [liveness-thread](liveness-thread.md) | How do leases and evidence stay on time while the event loop waits for a core? |
| [one-keepalive-sender](one-keepalive-sender.md) | What did the liveness thread take over from the event loop, and what stays there? |
| [mass-changes](mass-changes.md) | How do the topology records of a machine's loss and return travel? |
| [damping](damping.md) | How do tunnels avoid links that keep failing, and loads that mislead? |

## Tunnels and restoration

| Entry | Question |
| --- | --- |
| [restoration](restoration.md) | How do 3,000 tunnels reroute at once without competing for the same links? |
| [restoration-steps](restoration-steps.md) | What did crankback, diagnosis, precedence and cheap plans gain together, on 32 quiet cores? |
| [time-budget](time-budget.md) | Where does the time of a restoration go, and what is its limit? |
| [incremental-plans](incremental-plans.md) | How does planning cost only as much as the change? |
| [failure-diagnosis](failure-diagnosis.md) | How do routers tell a lost site from a cut conduit, without delaying a cut? |
| [head-end-states](head-end-states.md) | How are the states of a tunnel and of a setup kept explicit? |
| [repair-crankback](repair-crankback.md) | How does a repair correct itself when its bypass is full, down or outdated? |
| [repair-batches](repair-batches.md) | How long do repairs have precedence, and how do they share frames? |
| [repair-races](repair-races.md) | How does a segment repair survive a second failure? |
| [hop-states](hop-states.md) | Which states does a hop have, and who ends the wait for a repair? |
| [core-size](core-size.md) | Did the restructuring make the core smaller? |
| [path-search](path-search.md) | Which search is fast enough for a restoration? |
| [head-end-waits](head-end-waits.md) | How long does a head-end wait, and when does it shorten a repaired path? |
| [competing-setups](competing-setups.md) | Which of two setups wins, and when may one preempt? |
| [needless-refusals](needless-refusals.md) | Why did an overloaded network refuse requests that fit? |
| [spread-retries](spread-retries.md) | How do setups that race for the last bandwidth stop colliding? |
| [plans-in-a-shortage](plans-in-a-shortage.md) | Which tunnels does a plan leave down, and why does planning cost so much in a full network? |
| [small-tunnels-first](small-tunnels-first.md) | Which tunnels get the short bypasses when those cannot hold all? |
| [full-links](full-links.md) | What do the slowest tunnels and requests wait for when links are full, and what is the limit? |
| [full-cuts](full-cuts.md) | How do head-ends learn that a cut is full without each finding it? |
| [topology-poll](topology-poll.md) | How does a refusal prove cheaply that no link is missing from the database? |
| [standby-paths](standby-paths.md) | How does a protected tunnel find, keep and switch to its second path? |
| [protected-setups](protected-setups.md) | How do the rules for requests apply to both paths of a protected tunnel? |
| [earlier-paths](earlier-paths.md) | How does a down tunnel get back the bandwidth that another path has taken? |
| [congestion](congestion.md) | Which tunnels leave a congested link? |
| [predictions](predictions.md) | How does `plan` predict a cut or a drain? |
| [planning](planning.md) | When is a sale safe although restoration races, and how are all failures predicted in seconds? |
| [dry-run-model](dry-run-model.md) | How does `apply --dry-run` agree with the real run? |

## CPU time and scale

| Entry | Question |
| --- | --- |
| [event-loop](event-loop.md) | How does the daemon wait, and emulate link delays? |
| [cpu-time](cpu-time.md) | What do the compiler and the linker gain, and where does a whole run's CPU time go? |
| [wakeups](wakeups.md) | What does a wake-up cost? |
| [overload](overload.md) | How do adjacencies survive a lack of CPU time? |
| [few-cores](few-cores.md) | Why did runs on 4 cores, or on a shared disk, have violations? |
| [scheduler](scheduler.md) | Which modules run in a slice, and who reads the lag? |
| [repair-precedence](repair-precedence.md) | How do repairs get the cores that 600 routers share? |
| [repair-cost](repair-cost.md) | Where does the CPU time of a repair go, and why did the busiest routers wait longest? |
| [scale](scale.md) | What changes on several machines, and with 6,000 routers? |
| [growth](growth.md) | Where does the time go with 6,000 routers, and what breaks when a machine is lost? |
| [region-loss](region-loss.md) | What keeps the survivors saturated after many routers are lost? |
| [machine-loss](machine-loss.md) | Where does the time go after a machine's loss, and what do the head-ends no longer do? |
| [machine-loss-repairs](machine-loss-repairs.md) | How do the routers learn a lost region as a whole, and in which order do they repair? |
| [many-machines](many-machines.md) | Does a machine's loss meet its target on four machines, and what saturates its neighbors with 6,000 routers? |

## Saved requests and deployment

| Entry | Question |
| --- | --- |
| [replication](replication.md) | How do requests survive the loss of two disks? |
| [stored-format-2](stored-format-2.md) | How does a copy prove that it is whole and current? |
| [log-states](log-states.md) | Which states do the log's membership and catch-up have, and when is an overwritten copy saved? |
| [single-replica-census](single-replica-census.md) | How does a starting router know that no later replica has newer requests? |
| [replica-set-witnesses](replica-set-witnesses.md) | How does it know that without reaching every router? |
| [change-records](change-records.md) | Where is it recorded who changed a request? |
| [outage-records](outage-records.md) | How is every outage recorded, across a crash and off the restoration's path? |
| [outage-copies](outage-copies.md) | How do the outage records outlast a lost disk? |
| [record-comparison](record-comparison.md) | Do the outage records agree with what really happened? |
| [record-clock](record-clock.md) | How do records stay true when the clock steps, or evidence is missing? |
| [replica-placement](replica-placement.md) | Which routers hold the copies? |
| [deployment-consent](deployment-consent.md) | When does `config generate` need consent to lose data? |
| [backup-completeness](backup-completeness.md) | How is a truncated backup detected? |
| [restore-releases](restore-releases.md) | When does the restore of a backup take a working tunnel down? |

## Interfaces

| Entry | Question |
| --- | --- |
| [http-api](http-api.md) | How does the API share a thread with the router, and why does the client not use libcurl? |
| [dashboard](dashboard.md) | How does the page get live data without the API token? |
| [forwarding](forwarding.md) | How do packets follow the labels, with none lost in a move and none misdelivered? |
| [switch-verification](switch-verification.md) | How does a router know that its switch equals its table? |
| [restart](restart.md) | How does a router change its program without interrupting a tunnel? |
| [import-ambiguity](import-ambiguity.md) | When does an import stop instead of guessing? |
| [input-limits](input-limits.md) | How does a reader refuse a large file before it exhausts the memory? |

## Build and test tools

| Entry | Question |
| --- | --- |
| [build-time](build-time.md) | What keeps a rebuild, a clean build and CI short? |
| [fault-exploration](fault-exploration.md) | How are the promises checked under random faults? |
| [known-issue-tests](known-issue-tests.md) | How does each open bug keep a test that fails? |
| [checker-mutations](checker-mutations.md) | Can the checkers fail? |
| [one-set-of-checks](one-set-of-checks.md) | How do the simulator, the lab and `check` share their checks? |
| [fuzzing](fuzzing.md) | How does a fuzzer reach the code behind the handshake? |
| [cpu-model](cpu-model.md) | How does the simulator model shared cores? |
| [driver](driver.md) | How does `lab run` time replies while it checks them? |
| [lab-processes](lab-processes.md) | How does the lab find and stop its processes? |

## Measurements and reviews

| Entry | Question |
| --- | --- |
| [baseline](baseline.md) | How fast was the first complete version? |
| [peers](peers.md) | How does Pomona compare with FRR and BIRD? |
| [failure-matrix](failure-matrix.md) | How is any failure measured at any moment, and how fast is 0.2.1? |
| [release-figures](release-figures.md) | Which runs are behind the figures of 0.3.0? |
| [cost-of-fixes](cost-of-fixes.md) | What do the corrections after 0.3.0 cost in restoration time and CPU time? |
| [measurement-check](measurement-check.md) | Does the lab flatter a figure? |
| [promise-check](promise-check.md) | Does an independent client see the promises kept? |
| [stress-test](stress-test.md) | Do the features of 0.3.0 hold at ten times their size, past their limits, and for 30 minutes? |
| [operator-trial](operator-trial.md) | Does the manual suffice to operate a network? |
| [corner-cases](corner-cases.md) | Which rules of the tools and details of the checks does the manual leave out? |
| [protocol-details](protocol-details.md) | Which thresholds and special cases do the protocol's pages leave out? |
| [release-changes](release-changes.md) | What did each release change, in full? |
| [review](review.md) | Do the libraries behave as the code assumes? |
| [release-checks](release-checks.md) | Do earlier bugs stay fixed, and do upgrades, packets, mutations and a fresh clone work? |
| [release-review](release-review.md) | Do Open vSwitch, OpenSSL and systemd behave as 0.3.0 assumes, and does its design hold? |
| [check-review](check-review.md) | Did a check, a test or a guarantee become weaker? |
