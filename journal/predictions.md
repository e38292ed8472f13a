# Predictions and drains

## Cuts

`plan` used the benchmark's yardstick, which does not preempt and places the largest first. For `conduit-225` of `pomona-600` it named 629 tunnels;
23 others stayed down. Now it runs the routers' `Placement`, applies the result to exact ledgers with the routers' choice of victims, and lets each
head-end search for what is left. Running the simulator instead was not tried: loading `pomona-600` there takes over a minute.

`prediction_error workloads/pomona-600 cut SRLG...` compares it with the simulator. Four conduits left tunnels down (one run, seed 1, recorded at `bfbb54e`):

| Cut | Predicted | Down | In both |
| --- | --- | --- | --- |
| `conduit-225` | 27 | 27 | 27 |
| `conduit-227` | 9 | 8 | 8 |
| `conduit-123` | 2 | 2 | 2 |
| `conduit-6` | 3 | 3 | 3 |

An earlier run, before competing setups were ordered, had 39 predicted, 39 down and 37 in both.

## After segment repair

The prediction released every affected tunnel first, and applied the entries that preempt last. Now it follows the routers: bypasses before any release, then
the planned routes by priority, and last the tunnels for which the plan has no capacity. The third option searches each bypass by itself, as routers without
a plan do (`experiments/prediction-by-search.patch`). All ran against the routers of `843d003`. The cells are predicted / down / in both, or wrong networks:

| Input | Old order | Routers' order | Searches |
| --- | --- | --- | --- |
| `pomona-600`, four conduits | 47 / 44 / 44 | 47 / 44 / 44 | 331 / 44 / 5 |
| The same, three links of `conduit-225` | 27 / 26 / 26 | 27 / 26 / 26 | 190 / 26 / 3 |
| `pomona-600-overloaded`, four conduits | 715 / 586 / 528 | 703 / 586 / 533 | 758 / 586 / 266 |
| 500 random networks with plans: exact; race | 1 of 103; 64 of 397 | 0 of 102; 59 of 398 | 0 of 102; 65 of 398 |
| 500 without plans | 7 of 118; 80 of 382 | 6 of 117; 82 of 383 | 6 of 117; 78 of 383 |

The order gains little. The searches gain nothing even without plans, so they were dropped. The cause of the six wrong exact predictions is not known.

## Drains

Drains have no plan, so under shortage the order of arrival decides within a priority. The same program with `drain`, recorded at `5981d22` (tunnels and Gbit/s that stay):

| Order in the prediction | Drain | Predicted | Stayed | In both |
| --- | --- | --- | --- | --- |
| Largest first | `conduit-225` | 623, 122 | 209, 122 | 152, 40 |
| Largest first | `conduit-227` | 847, 101 | 75, 67 | 37, 7 |
| Head-end by head-end | `conduit-225` | 257, 122 | 209, 122 | 58, 30 |
| Head-end by head-end | `conduit-227` | 204, 124 | 75, 67 | 8, 4 |

The second order is the one in use: its counts are closer, though its bandwidth for `conduit-227` is not. Neither names the right tunnels.

Between priorities, a head-end waits 200 ms for each higher priority that its database shows on a drained element. An ordering by acknowledgment
would need the drained links' owners to coordinate all head-ends, and a drain with one priority pays nothing for the wait.

## Where a drain is in force

Only the ends of the covered links saved a drain, so it missed a link that joined the SRLG later, and a dead router could not be drained. Saving it at
every router would miss new routers, and fail whenever any router is down. Instead the topology record lists the saved drains, and a router adopts those of
reachable routers that concern it. Adopted drains are neither saved nor advertised, so an undrain ends them. Exploration detects the mutation
`srlg_drain_ignores_joining_link` at seed 147.

## Several partners

The head-ends learned to move every partner that blocks a path, and the model still moved one, so `plan` named a tunnel as down that returned. The model now calls
`find_diverse_set` too, and reads `core/model/setup_policy.h` for drains, admission levels, detours and partner moves. The order of the search stages is still written twice.
