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

An earlier run, before competing setups were ordered, had 39 predicted, 39 down and 37 in both. `plan` prints the table's totals.

These runs predate segment repair (`8165b90`), and have not been repeated. The prediction still shares `Placement` with the routers' plans, so it chooses the same
bypasses from the same state. But that commit changed both the placement and the routers' timing. The prediction releases every affected tunnel first, and applies the entries that
preempt last; the routers no longer wait to enforce that order. It also assumes a current plan, where routers without one search each bypass by itself.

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
