# One poll for the refusals of all head-ends

## Problem

A refusal must prove that no link is up that the database lacks ([why](bugs/new_link_refuses_request_at_once.md)). It asked each router of the smaller side of the obstacles. If the tail-end is cut off, that is every router:
599 queries and 599 replies, each with a path search and about 7 links. A site's loss in a burst leaves requests of many head-ends without a tail-end.

**Limit.** Each router must be heard once after the request has arrived: two frames on each link of a spanning tree, 1,200 in all, and that once for all head-ends.

## Options

| Option | Messages on links, 600 routers | Verdict |
| --- | --- | --- |
| A query to each router | About 9,000 for each head-end | Kept for small sides, for long links and as the fallback |
| Ask only the neighbors of the lost routers | About 200 | Wrong: any router may have got a new link to them |
| A tree from each head-end, with replies that are summed | 1,200 for each head-end | The cost still grows with their number |
| The flooding tree | 1,200 | It is recomputed only 300 ms after a failure, and routers change it at different times |
| **A tree from one coordinator, which the query carries** | 1,200 for each 100 ms, and about 14 for each head-end | Chosen. No router but the coordinator searches |

The head-end compares the sum with that of its own database, so it need not trust the coordinator's view: a missing router or another link changes the sum.
All routers must agree at once, so a flapping link anywhere fails every poll. That would turn a 409 into a 503, which is why the queries remain as the fallback, [for up to 128 routers](region-loss.md).

## Gain

A site's loss 20 ms into the burst on `pomona-600`, one run each:

| | Refusals | Ledger queries | CPU s after the initial load |
| --- | --- | --- | --- |
| Queries, 16 busy cores | 26 | 27,900 | 170 |
| The poll, 16 busy cores | 48 | 5,700 | 142 |
| The poll, 32 quiet cores | 64 | 1,000 | |

On the busy cores some polls took over 1 s, so queries replaced them. What remains after such a failure is planning, and the [cleanup](spread-retries.md#the-cleanup-after-a-cut).
