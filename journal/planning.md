# Sales and planning

## Problem

`capacity --survive` may call a sale safe only if no single failure leaves a tunnel down. Head-ends do not coordinate, so in a shortage timing decides who stays down.
`plan` knew only whether its answer was exact, and not which tunnels were at risk. `pomona-600` has 3,291 single failures, and a quote has 10 s.

## Which tunnels are at risk

| Option | Result |
| --- | --- |
| A proof for every order | Rejected unbuilt. A path may cross any cut several times, so the worst order fills almost any link |
| Sell only what no run of today's network touches | Rejected unbuilt. Repairs fill the nearest detours to 100% while others are empty, so nearly every quote would be 0 |
| Runs, and margins where a run shows a shortage | Chosen. It is a heuristic, and no proof |

The runs are the nominal one, the random ones, and ordered ones: the smallest first, with the sale last and first, and after a loss the largest first.
With under 100 random runs, each new path of an ordered run reserves 10% more. A sale exposes a tunnel that it puts at risk, or whose bottleneck it shares.

Each rule below followed a wrong answer in the simulator, from `RandomSales` or `sale_error`:

| Input | What was called safe and stayed down | Rule |
| --- | --- | --- |
| `RandomSales`, seed 12 | One of two equal victims. All 1,000 runs chose the other, whose setup was still pending in reality | Margins apply in every race, and not only with few runs |
| `pomona-60` at `--fill 150`; Rocketfuel 6461 | A victim on another link of the cut on which the runs preempted | Every lower priority on that cut needs a spare path |
| `pomona-600`, one link | 4 of 34 small tunnels. The runs lost 2 large ones, and left fragments | A rival counts only on its share of what the cut has beyond the losers |
| Rocketfuel 6461, a second sale across one cut | 690 Mbit/s, with no shortage in any run. The search takes the largest amount that passes, and so the luckiest runs | A failure that has limited the search gets 8 random runs, and 25% in place of 10% |

The last rule was tuned on that one case. It changed 2 of 16 quotes: from 2,400 to 1,112 Mbit/s, and from 2,218 to 974.
The margins are wide: `conduit-225` leaves 28 tunnels down, and 1,398 are at risk. Before the second and third rule it was 1,154.

| Check, one run each | Sales above 0 | Failures | Wrong |
| --- | --- | --- | --- |
| `RandomSales`, three rules, 320 new seeds | 257 | Every one | 0 |
| `RandomSales`, all rules and [the plans' new order](small-tunnels-first.md), 116 cases from seed 7000000 | 116 | Every one | 0 |
| `sale_error`, three rules: `pomona-60` at 80%, 150% and with standbys; GEANT; Rocketfuel | 13 | 300 | 1, the last row above |
| The same, `pomona-600` | 1 | 12 | 0 |
| `sale_error`, all rules: the same without 150%, and Rocketfuel with another seed | 18 | 60 | 0 |

## The search

A smaller tunnel may take a shorter path and be less safe, so bisection can miss the answer. Each round tries 15 amounts and those at which the path changes, against one failure.
The head-end's preview decides ties. All failures are then checked again, except those whose runs used no link of the new path.

## Cost

Each thread keeps one model and undoes a failure's changes, since a copy of 40,000 tunnels costs more than most failures. Landmarks are computed in advance, so no result depends on the threads.
Random runs take 66% of a link's prediction, the ordered run 8% and the nominal one 3%. So a failure that is far from a sale gets no random runs.

One run each, with 600 live routers or a backup, on 16 cores that also compiled. The changes were not timed apart.

| Command | Wall s | CPU s |
| --- | --- | --- |
| `capacity` | 0.9 | 0.6 |
| `capacity --survive`, two pairs | 16; 16 | 118; 126 |
| The same with 8 runs for the largest failures too, and to the last Mbit/s | 49; 26 | 282; 163 |
| The same before the screening and the wider margins, from a backup | | 183; 201 |
| `tunnel add --dry-run --survive` | 9.6 | 97 |
| `plan` for all 3,291 failures | 11 | 115 |
| `plan --growth 30 --by-link` | 6.8 | 19 |
| `-tight`: `plan`; `capacity --survive` | 16; 65 | 168; 496 |

What stands in the way of `capacity`: its rounds are sequential, and each waits for one prediction of a large failure. It kept about 8 cores busy. On `-tight`, 168 failures have a shortage, and each also needs its prediction without the sale.
Running the runs of one failure on several threads is not built.

On 32 quiet cores, at `dd460e8b`, two quotes took 7.2 and 10.5 s, with 84 and 131 s of CPU time, and `plan` took 3.4 s. Spread evenly over the cores, the quotes would take 2.6 and 4.1 s; the sequential rounds are the rest.
In a profile of one quote, the path search (`LabelSearch`) had 58% of the samples, and no other function over 3%.

## Standby paths

A model tunnel has both paths. A second model tunnel for the standby would have reused the moves, but every report would have had to hide it. Predictions agreed with the routers in 600 new seeds of cuts, 600 of drains and 500 of changes.

## Assumed changes

`--growth`, `--add` and `--assume-down` released every path, changed the requests, and placed all tunnels once. Testers showed three wrong answers of that: a refused resize freed its tunnel's bandwidth, an accepted one evicted
another tunnel, and one order of a race was printed as certain.

| Option | Result |
| --- | --- |
| Refuse a table that changes a saved tunnel | It leaves `--growth` wrong |
| Grow in place, and search for the rest | A third model of a request, beside the head-end and the dry run |
| **Run the table through the dry run of `apply`** | Chosen. Growth is a table of resizes. Its random runs also tell which tunnels are at risk |

An answer has two degrees of certainty. `exact` says that timing does not decide which tunnels are up, and `exact_paths` that it decides no path. A failure after the change is exact only with the second.
`RandomPlans` compares each kind of answer with simulated routers.
