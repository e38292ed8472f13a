# Stored format 2

The two rounds of [replication.md](replication.md) held with a fixed set of whole disks. Scripts against release 0.1.0 lost
acknowledged writes around them: by one stale page, by a staging directory, by an outdated replica set, and by the manual's
"replace one". The options below were compared on paper; only the chosen ones were built.

## A copy proves what it is

The header holds the sum of its entries' hashes. A sum is updated with each append, in the transaction that already writes the
header, so a write has no further fsync or round trip. A hash chain would need the history, and a Merkle tree more rows.

A damaged copy loses its position but keeps its entries. Erasing it, as format 1 did with an undecodable one, would destroy the last
copy of a router without replicas.

| Identity | Outcome |
| --- | --- |
| A random ID for each log, decided by majority | Needs no configuration. But an interrupted first start leaves a second ID on two disks, which can outvote the real one after two rollbacks |
| A hash of the network key | Does not survive a key rotation |
| `network_id` in the configuration | Chosen. A log adopts it in round 2, so a foreign copy of format 1 is compared before it is stamped |

Two networks that both lack a `network_id`, or share one, cannot be told apart.

## Telling a removed replica

Its copy looks valid to an owner with an empty disk and an old configuration. The owner no longer has its address, the replica never
had the owner's, and it may return weeks later. Keeping sessions to former replicas would need stored addresses and endless dialing.
The topology record reaches every router at its start, so it carries the new set. Routers that never changed their set add no byte.

A router that is not ready refuses every removal. Counting empty copies is not enough there, because a rolled-back copy looks intact.

## Transfer

Entries are divided into buckets by key, eight to a bucket, and only buckets with different digests travel. A list of all entry hashes would
be exact, but takes 160 kB for 20,000 tunnels: 20 s at 64 kbit/s. The sender reads its live entries and resends keys that change, so it needs
no snapshot. With 5,000 tunnels and a current copy behind 64 kbit/s, a replica was caught up at the first poll after 0.5 s; 0.1.0 never finished.

## Revisions

A counter restarts with an empty network. Milliseconds would repeat after a burst of 5,000 writes and a rebuild within 5 s, so each start
continues at the clock's microseconds. They stay below 2^53 until the year 2255.
