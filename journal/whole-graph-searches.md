# Work that every router repeats

**Problem.** At 6,000 routers, the flooding tree and reachability took a quarter to a third of the busiest machine's CPU time during a
restoration. Rebuilding the SRLG index took 20 to 43 ms in one step, and cost a returning machine its leases. Each returning router flooded about three records.

**Decisions.**

- The graph keeps each SRLG's members as records arrive. A site is found on its first use, and is named after its smallest router ID, so
  its ID leads back to it without an index of all sites.
- Both searches are resumable, wait 300 ms after a withdrawal, and start at random times. An incremental tree was not built: the routers must
  agree on it whatever the order of their changes, which a fresh breadth-first search gives for free.
- A returning router floods one record, after it has loaded the topology. In a large network these records start on a common tick. Holding
  records at each hop would multiply the delay by the network's diameter.

**Measured** in `LargeNetworkTest`, with 6,000 routers in one database and a warm cache: the longest slice took 0.9 ms of thread CPU time,
and installed 40 records. The first measurement had slices of 2.5 and 3.4 ms, in which the graph's arrays doubled; large arrays now grow
eightfold, which costs only address space. None of this has run on 6,000 real routers.

## One incremental tree

The reason against an incremental tree was wrong. Depths from the root are unique, and a parent follows from the depths and the IDs, so the order of the changes cannot matter. `SpanningTree` stores only depths, and
replaces both searches: a router is reachable if it has a depth. Its queue holds the nodes whose depth is outdated, so the graph may change between two steps.

With 2,000 simulated routers, a conduit's cut costs 1.6 million units of flooding work instead of 5.6, and what remains is mostly installing the records. At 6,000, the loss of a distant router costs under 100 units instead of 12,000.
The loss of the root still costs three passes, and the root is the router with the most links. So an update that exceeds a quarter of the network waits for the restoration, as both searches did.
The tree now heals with the withdrawal, which lets [topology records use it](large-networks.md).
