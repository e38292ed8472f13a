# Timers for each link

## Problem

A silent cut took 800 ms. Shorter timers applied to all links of a router, and shortened everything else that derived from `hold_time`: the wait of catch-up for replicas, the replacement of LSPs,
the tick with its ages and digests, and the send window, so that repairs took up to twice as long.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| What do short timers shorten? | The lease; a second timer beside it | A second timer, as BFD is beside an IGP's hellos. The lease and all that derives from it keep 200 and 800 ms, and so does the tuning for overload. The second timer can only end an adjacency early, so it may count from a frame's arrival. A lease counts from its echo, which took a round trip from its slack |
| How does a late router ask for time? | BFD's poll sequence; a hold time in every frame, as in IS-IS | The latter. It needs no state, and a lost datagram cannot leave the ends in disagreement |
| A peer that is busy with signaling | Limit the signaling in flight; extend the timer by it | Extend. The limit slowed the repairs that fast timers are for |
| Ages in the further keepalives | | None. Evidence needs them only every 200 ms |
