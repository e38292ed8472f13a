# Why Pomona has its own protocol

## The problem

The promises are deadlines and invariants: down within 2 s, one map within 10 s, no overbooking at any moment.
The main job is 3,000 reroutes in about 50 ms on a machine where 19 routers share a core. IS-IS with TE extensions
and RSVP-TE would give interoperability, so they were the first option.

## Options

**IS-IS and RSVP on the wire.** Nothing here has to talk to another vendor's router, and the standards work
against the job in four places:

- RSVP state is soft. A lost teardown holds bandwidth until it expires, and refreshes cost CPU in proportion to
  the tunnels. RFC 2961 and RFC 8370 repair that by adding reliability and tying state to the adjacency, which is
  what a TCP stream gives for free.
- Both send datagrams with their own acknowledgments. Wake-ups are the CPU limit, and one stream for each link
  lets leases, records and signaling share a frame.
- IS-IS puts bandwidth in the same advertisement as topology, as 32-bit floats. We need exact integers, and
  bandwidth has to travel on a different schedule and a different topology than failures.
- The measures against herding (exact free bandwidth in replies, plans as hints) would be private extensions.

**An own protocol that keeps their ideas.** Chosen. Sequenced records, two-way link checks, Path and Resv,
shared-explicit make-before-break and crankback are all there under their usual names. The cost is that Pomona
peers with nothing else.

## Decisions that followed

- **Hard state bound to an adjacency.** Every failure, a restart included, becomes one event: the adjacency ended.
- **Identifiers are 64-bit hashes of names.** No allocation protocol, and a route is 8 bytes a hop. A ledger
  compares the names on a collision of tunnel identifiers and refuses the second tunnel.
- **Hop state is keyed by instance alone**, with the adjacency checked on each message. The starting design keyed it
  by both. An instance never visits a router twice, because detours happen only at the router that refuses and avoid
  the routers already passed, so the longer key would distinguish nothing.
- **A ledger entry is shared across boots of a head-end.** The old instance is dead by then, and sharing lets a
  restarted head-end take a full link back before the last teardown arrives.
- **Failure notices carry no SRLGs.** The head-end has them in its database.
- **Plan hints are stored at the head-end**, not carried in failure notices. The flooded record often overtakes the
  notice, and a link in three conduits would have to carry three hints.
- **A new request waits 400 ms before it preempts.** A stale database may show no room where there is some, and
  preemption cannot be undone.
- **Reasons for down tunnels are computed 250 ms late.** An explanation costs several searches, which must not
  compete with restoration. Until then the reason is the failed link.
