# Measuring any failure at any moment

## The problem

The bundled workloads cut a conduit in a quiet network, the one case that the plans cover. The other cases were measured by hand, with two errors:

- The lab sent a command to each end of a cut, and timed restoration from the first. Under load the commands took up to 130 ms to apply.
  In the first full-size trial, the driver issued events up to 750 ms late during a burst, and a site's commands took 724 ms to be confirmed.
- A tunnel that a second failure hit was charged to the first, with the whole time between the two.

## One instant

The lab arms each end 700 ms ahead, with `at_unix_us`. The schedule lives in the transport. Its next time is an ordinary transport deadline,
so a router that sleeps to batch its inputs sleeps on, as it would with a real loss of signal waiting on a descriptor. That wait is the product's, and is measured.

| Question | Choice | Rejected |
| --- | --- | --- |
| What if the arming fails, or the router restarts meanwhile? | The immediate command still follows, so the final state never depends on the arming. It costs each end one API call after the cut. `unarmed_failures` counts the misses | Skipping the command for armed ends: a repair that arrives late could then undo a later cut for good |
| What if the arming call arrives late? | The router refuses a time in the past | Applying it at once: after a pause it could follow the repair |
| A router's loss | A thread sends SIGKILL at the time. The neighbors are armed with a loss of signal, and set back once the process has exited | SIGKILL alone: the process needs a core to die, and closes its sockets last (the kill was confirmed after 26 to 39 ms at full size). Arming `signal` and `up` together: a neighbor could reconnect to the dying process |
| A site's loss | Each of its outer links is armed with the same time | |
| Ends on other hosts | Not armed | With a lagging clock, the cut could follow an early repair. Arming them needs the lab to hold later commands for the clock skew |
| The history | An armed action is dated from its time, the replay waits for it, and an earlier action that is issued late is dated no later | |

## The matrix

- **A repeated failure is smaller.** Damping keeps tunnels off a link after repeated losses, and the busiest link, conduit, router and site overlap. The first version ran all four on one network.
  Now a link fails at most once on each network, which on `pomona-600` takes three networks for a moment. One cell takes about 33 s, of which 9 are the failure and its rest.
- **Bursts are deleted again**, so that every cell starts from the same load. A burst without a failure is the control for the guard on requests.
- **Two wrong guesses about the return guard.** Counting the tunnels on the repaired links gave 67% for a router of `pomona-60`, since paths of equal metric exist. Counting the affected
  tunnels with their old metric gave 50% for the busiest link of `pomona-600`, which by then carried 119% of its tunnels: others had taken the room. Either ratio now satisfies the guard.
- **The further element** of `after-repair` and `second-MS` was first the busiest conduit on the detours, which often was a lone link inside a site. Conduits with an SRLG now go first.
- **Limits.** The planner of a first failure does not know the second, so where both together cause a shortage, both rows show 2,000 ms (`conduit:second-5` on `pomona-60`).
  In a burst, the counters are read only after it ends, so its cost includes the whole burst, and routes have no value if it outlasts the failure.
