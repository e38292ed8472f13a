# sudden_queue_expires_lease
Status: open
- **Found by:** `pomona sim explore`, in two of the 100,000 seeds from 21300000.
- **Symptom:** "liveness: no fault explains the loss of r1_r5_10 from r5: the lease expired".
- **Trigger:** In seed 21341530, a link gets a queue of 225 ms 1.7 s after it has reconnected, and its lease expires 0.72 s later.
  In seed 21365002, a queue of 250 ms gives way to datagrams of which 30% are lost and the others are up to 0.9 s late, and the lease expires 0.37 s later.
- **Cause:** Not traced, and the two may differ. They may be forms of [a queue after lost datagrams](queue_after_lost_datagrams_ends_adjacency.md). At `96cb9b64` the first seed passes and the second fails.
- **Since then:** One such form, on [relayed links](queue_after_lost_thread_datagrams_ends_adjacency.md), is fixed. Neither seed was traced, so the issue stays open.
- **Searched:** Both seeds pass at `9c0b7c71`. 600 runs of a queue of 249 ms soon after a reconnection, each followed by such datagrams, lost no adjacency, and neither did 25,000 further seeds. That is too few to rule out a rate of two in 100,000.
- **Test:** `tests/known_issues/scripts/sudden_queue_expires_lease.py` runs the first seed.
