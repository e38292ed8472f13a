# One scheduler and one overload policy

**Problem.** Every slice ran every module, and the link-state timers twice. Modules that had nothing to do took 0.35 of the 1.87 idle cores of `pomona-600`. Five loops had private caps
instead of the budget, and received signaling was free. Eleven files read the lag, and four classes estimated a delay. One overload constant reached 184 files.

This change is the structure only. No threshold has changed.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| What is scheduled? | One entry for each class; tasks that each have a class | Tasks. Dependencies, not urgency, fix the order: records are applied before the searches, and advertised after them. So `flooding` has three tasks. The head-end is one task that attributes its steps to three classes |
| When is a task ready? | Only at its deadline; wake-ups written by hand for each input; at its deadline or after any change | The last. The head-end, congestion control and the request log have work that their deadlines do not show, and a forgotten wake-up would hang silently. A module that reports all its work becomes `kDeadlineOnly` by deleting one line |
| Work that a task passes to an earlier one | Repeat the pass; poll again in the next slice | The next slice, as before. It starts no slice of its own |
| Is the state enough for all decisions? | Derive them from the four states; keep the thresholds | The thresholds. `Sustained` includes gaps in the load, in which moves run but plans do not. Deriving moves from the state would be tuning |
| The estimators | | The tick's lag and the event loop's moved into `OverloadPolicy`. The age of a link's renewals stays in `Adjacency`, since it measures the neighbor. The policy supplies its limit |
| The cost of a received message | | 4 units, which is a guess and was not calibrated. It is charged after its batch, so that one large batch does not refuse its own detours |

Tried and dropped: comparing the database's digest to learn whether the flooding timers changed anything. The digest forces a search for reachability outside the budget, which `LargeNetworkTest` caught.

The split of `SendWindow` and the move of the lease grace reproduce the traces of 200 seeds. The scheduler does not, since the link-state timers now run once.

## Measurements

The simulator never preempts, so these are real processes: `pomona lab run`, with the routers and the driver on one core, at `-O1`. The variants ran side by side on two to four cores, and changed cores between
runs. Builds and tests kept the machine's other cores busy, so only large differences count. Each figure is one run. "All" adds the charge for signaling and the load shedding by the policy's lag.

The ring is `pomona topology ring --sites 30 --routers-per-site 5`, with `pomona workload generate --tunnels 8000`. It is overloaded throughout.

| Ring of 150 | Violations | Adjacencies lost without a fault | Routers' CPU time, s | Burst, s |
| --- | --- | --- | --- | --- |
| Before | 1,040; 3,240; 743; 806 | 0; 5; 0; 5 | 203; 185; 174; 164 | 9.7; 9.7; 9.3; 6.3 |
| The scheduler alone | 666; 1,421; 362 | 0; 0; 0 | 181; 160; 164 | 6.7; 3.6; 4.2 |
| All | 690; 1,103; 65 | 0; 0; 0 | 150; 171; 146 | 7.7; 7.8; 3.0 |

| `pomona-60`: no violation and no loss in any run | Routers' CPU time, s | p99 of the first cut, ms | Of the second |
| --- | --- | --- | --- |
| Before | 20.8; 24.1; 24.0; 23.6 | 127; 277; 161; 183 | 137; 223; 105; 127 |
| The scheduler alone | 20.6; 24.6 | 152; 399 | 113; 152 |
| All | 24.0; 24.2; 24.3; 24.9 | 266; 421; 230; 240 | 76; 182; 198; 152 |

The first cut looked slower, so the same tunnels got a workload of three other cuts (`--keep-tunnels --phases cut,cut,cut`), in 5 or 6 runs of each variant, again without a violation or a loss:

| Variant | Mean of the cuts' p99, ms | Range | Idle CPU time of 60 routers without tunnels in 15 s, ms |
| --- | --- | --- | --- |
| Before | 377 | 245 to 602 | 1,444; 1,399; 1,426; 1,447 |
| The scheduler alone | 386 | 228 to 549 | Not measured |
| All | 438 | 242 to 640 | 1,317; 1,370; 1,379; 1,393 |

So the charge for signaling may cost a saturated core's cut about 15%, which these runs cannot separate from the noise. The likely cause is that a slice with many messages leaves its repairs one step.

## Counts

| Router, adjacency, link state, flooding, their headers in `core/model`, and the event loop | 0.2.1 | Now |
| --- | --- | --- |
| Lines | 5,556 | 6,424 |
| Named durations; `bool` members; `TimePoint` members | 36; 36; 45 | 44; 44; 51 |
| Lines of the core that read the lag outside the policy | 30 | 0 |
| Estimators of the router's own lag | 3 | 1 |
| Files that a changed overload constant recompiles | 184 | 1 |
| Lines of `SendWindow::handle_acknowledgment` | 83 | 22 |

The area has grown. About 230 lines are the [measured delay](measured-link-delay.md). The scheduler and the classes that were split off add declarations, and no heuristic has been removed yet.

## For the tuning

- **Repairs without batching:** give `kRepair` `kEndsBatch` in `get_batching`, and exempt frames with repairs from `holds_payload` in `send_frames`. A sleeping host still reads no socket before `batching_end`.
- **Repairs first:** the repair task should draw on the budget before received signaling does.
- **Cheap ticks:** each probe of a replica is a change, so it makes two slices poll. Longer probe intervals, or `kDeadlineOnly` for the head-end and the log, would leave most ticks quiet.
- **A lease and a broken direction:** seed 4089595 once kept a connection that a brief cut had broken for 2.0 s, because both routers ran late. A lease now has no grace if the peer runs but receives nothing.
