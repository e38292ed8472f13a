# Needless refusals under overload

## Problem

Three runs on four machines counted 28 to 35 needless refusals. In the run that recorded their times, the listed ones came 5 to 8 s
after the loss of a machine, while the survivors lost 197 adjacencies of their own.

## Reproduction

`pomona-600` with 200 requests a second, and a kill of the 152 routers of every fourth site at 2 s.

| Testbed | Unexpected adjacency losses | Needless refusals |
| --- | --- | --- |
| Simulator | 0 | 0 |
| Real processes, 32 cores | 0 | 0 |
| Real processes, confined to 12 cores after the initial load | 97 and 65 | 44 and 28 |

So they need CPU starvation. 60 routers on one core gave none, nor did four simulations of 60 mixed faults. All 20 listed refusals of the
first confined run had the reason `insufficient_bandwidth`.

## Causes

In the second confined run, a separate client sent requests of 50 Mbit/s. After each refusal it read each blocking link from the owner's
ledger, the owner's database and the head-end's database.

1. **The checker took claimed bandwidth for room.** Ledgers showed hundreds or thousands of Mbit/s unreserved, while their owners advertised
   under 30 in record after record. A preemption holds the free bandwidth of a link until its victims have left, and starved
   victims leave slowly. No event showed that. Ledger events now carry `claimed_mbps`, and the checker adds it to the reservations.
   A claim that leaks cannot hide behind this: the audit still requires each advertisement to equal the limit less the reservations.
2. **Head-ends were up to 5 bandwidth records behind the owner.** A request is refused after two pacing intervals without a path, which assumes
   that a record arrives within one. Starved routers break that assumption, so a refusal for this cause is the router's error.

## Result

With the checker corrected, the confined run lost 44 adjacencies, refused 121 requests for bandwidth, and counted **0** needless refusals. That is one
run, on a later commit. It suggests that the first cause explains the count, but the second remains possible.

Not built: before it refuses while the topology is unsettled, a head-end could signal across the blocking links and let their ledgers decide.
That adds setups exactly when routers are starved.
