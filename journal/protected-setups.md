# The two LSPs of a protected tunnel are one setup

## Problem

The standby was signaled first, and the active LSP after its Resv. A Resv is what ends a reservation's contention, lets its hops notify their victims, and protects it from repairs. So half a request behaved like a whole one:
two racing requests refused each other, and a victim went down for a request that then failed. Real processes showed both ([bug](bugs/racing_protected_requests_are_both_refused.md)).

## Options

| Option | Cost | Verdict |
| --- | --- | --- |
| Random backoff, and no refusal while a half is held | None on the wire | The link owners cannot tell a half from a whole, so a 409 can still be false |
| First the path that needs no preemption | None | It does not help if both need one, or in a race |
| A message that confirms the first LSP after the second | One more message on each hop, and two round trips | Each rule needs a third state |
| **Both Paths at once, and the tail-end answers when it has both** | One optional field, and one round trip in place of two | Chosen |

Only the last was built. The two paths meet nowhere but at their ends, so the tail-end is the one router that can know that every link has admitted both. Every rule that hangs on the Resv then covers the pair without a change.
Both LSPs have the same priority and tunnel ID, and so the same rank against any other tunnel, which keeps wait-die free of cycles.

A router of 0.3.0 drops the field, so only one of the two Paths may still have it. The tail-end therefore looks for a waiting sibling on each Path that only its head-end may route. If the tail-end itself is of 0.3.0, the races are as before.

## Checks

`explore_protected_requests` fills a mesh of 5 to 8 routers, and compares each verdict, number of victims and active path with a list of all pairs. It ends with a race. On its first 700 networks it found 4 pairs with a needless victim
([bug](bugs/protected_resize_preempts_needless_victim.md)). The history checker's own search for a pair is now exhaustive on small graphs, and it judges the victims of a protected tunnel's restoration by one path.
