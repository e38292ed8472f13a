# Replica placement, and changes of a deployment

## The problem

The first placement knew only hosts, and took the routers with the fewest copies in index order. Routers of one site are neighbors in that order, so on
`pomona-600` every router had a majority of its replicas in one site. Existing replicas were never revised: after two of six hosts were removed,
18 of 60 routers had a majority on one host.

## Decisions

**One cost for sites and hosts.** Three copies in one domain can lose a write, two replicas in one stop the owner's writes, and the owner with one replica
only uses up the slack. The costs are 100, 10 and 1, so the order is strict. Sites and hosts do not nest in a lab, which makes the best set a bipartite
matching. A greedy choice misses it when it takes the site of a host's only router, so single replacements follow until none helps. A scan ends at the cost of a
round-robin assignment, which no set can beat.

**One replacement for each router in one run of `config generate`.** A router gives up one replica in one reload, and the generator cannot see what has been
rolled out. A moved router has an empty disk, so it counts as a lost copy, and no optional replacement makes a third. `lab apply` sees the routers, and makes all steps at once.

**One generation counter for the plan,** not one for each name. A plan of 0.1.0 has no record of retired names, and any router added later must still exceed them.
A name that is left out by mistake would end its log when it returns, so the generator first asks whether that router still answers.

**A reload's verdict travels in a datagram to the sender of the signal.** The API would need the admin token, which hosts no longer store. A control socket or a
result file in the data directory fails when the refused change is that directory, or the disk is full. Neither was built.

**Key proofs instead of new connections.** Closing the sessions of a removed key ends every adjacency once, and a make-before-break handover needs two
connections for one stream. A proof from the TLS exporter gives the same guarantee on the open connection: only a holder of a current key stays.
