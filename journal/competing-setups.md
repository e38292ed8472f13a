# Setups that compete, and preemption at scale

## Two setups that refuse each other

On an empty ring, two requests that need two links in opposite order each took one link, were refused at the other, and retried in step.

| Option | Verdict |
| --- | --- |
| More jitter | It must exceed the round trip, which a request's 2 s do not allow on long links. Not built |
| The higher rank takes the lower one's reservation (wound-wait) | It needs a notice and a teardown, as a preemption does, and may hit an LSP whose Resv is under way. Not built |
| The higher rank waits, the lower is refused (wait-die) | Chosen. No new message. With links of 1, 30 and 90 ms, one request wins in its first attempt |

Waiting costs up to a round trip when the holder succeeds, so a restoration waits only after it has found no other path.

Random traffic never built such a pair, so exploration now ends each seed with one. The first check demanded a winner in its first attempt,
and was wrong: the loser may win at once over a parallel link. It now demands a winner that never lacked a path. Without the wait, seed 24 fails.

## Preemption

The ledger summed all claims and their victims for each admission, and sorted all tunnels for each claim. It now keeps the sum, and the
candidates in a B-tree. In an `-O1` build on a busy machine, the transit router's CPU time is 0.21 s for one claim with 36,000 victims, and
0.19 s for 6,000 claims. No adjacency is lost.

With 39,000 victims, three steps were still long: the claim (20 ms), the notices (66 ms) and a frame of 32,768 teardowns (32 to 46 ms). Notices
now leave 2,048 at a time, and a batch has at most 4,096 messages. The claim stays one step, so it is limited to 40,000 victims.

A first version dropped the priority filter from the selection, on the argument that lower priorities always suffice. They do not when the
claimant's own share counts as preemptible. The ledger's property test and two exploration seeds caught it.

## When a request may preempt

A fixed 400 ms assumed that freed bandwidth is advertised as urgent, which holds only on nearly full links. Advertising every release at once
would bring back storms, and probing the blocking ledgers takes a round trip for each link of the cut. So the wait is now derived from the
pacing interval: 1.5 s by default. Restorations do not wait.

## Searches

A selection, an explanation and a preview are now sequences of single searches, and the slice can end between two. One search is not
resumable, because all searches share their memory. It has one effort limit instead, which also counts label comparisons: a search that
reaches it on a grid of 1,600 routers took 11 ms in an `-O1` build, with building the graph. The earlier limit was 150,000 expansions.
