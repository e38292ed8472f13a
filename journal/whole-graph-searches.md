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
