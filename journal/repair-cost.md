# What a repair costs on shared cores

## The problem

32 cores have 1.6 CPU-seconds in 50 ms. The repair of a site on `pomona-600` took 8 to 14, in frames of about 110 µs each, five times their transport.

## Method

`benchmarks/failure_profile.py` records all processes from a failure to its p99: samples, system calls and context switches. The ledger events give the hops of the slowest tunnels, and the
context switches say how long each of those routers ran and waited. The runs below had 16 cores of a Xeon virtual machine whose other cores were compiling, and each is **one** run. The same binary varied by up to
a factor of two between runs, so shares and counts mean more than times.

Small changes were compared in *paired labs*: two to four labs of `pomona-60` on the same two cores at the same time, each with one variant, and all tracing the same tunnels, so that each frame has one message.
The figure is the CPU time of a frame, three times over 3 s. That resolves about 1%.

## What the profile shows

**The profile is flat.** No function has over 4%. For a conduit of 3,750 tunnels: own code 42%, OpenSSL 14%, the kernel 20% (send 9, receive 3, waiting 5), the allocator 11%, libc 6%, protobuf 6%. The driver has under 1%,
except in a burst (1.4%), page faults 0.5%, and the log and SQLite nothing. So deferring the log, the events or the driver would gain nothing, and was not built.

| Unit, with cold caches | µs |
| --- | --- |
| A frame, sent and received: TLS 17, kernel 13, transport and lease 13 | 43 |
| A wake-up and its slice, without frames | 31 |
| A repair message: decoding, hop, ledger, evidence, encoding | 11 |
| A repaired tunnel at its head-end | 30 |

**Most frames were not repairs.** Of the 18,000 frames in the 120 ms until a conduit's p99, 5,500 carried its 34,000 Splices and RepairResvs. About 8,600 were flooding, up to 2,000 only PathTears, 1,300 failure notifications, and the rest keepalives.
The send window never held a repair.

**The roofline** for that conduit, at these unit costs, is 43,000 messages, 7,000 frames, 4,000 wake-ups and the head-ends: 1.0 CPU-seconds, or 31 ms on 32 such cores. With warm caches (23 µs a frame, 21 a wake-up, and an estimated 3 a message and 5 a tunnel)
it would be 0.4 s, below the 17 ms of link delay. Unit costs do not fall that far while 19 processes share a core; see "What failed".

**The p99 was the CPU time of the busiest router, times the length of the run queue.** The routers next to a failure have ten times the work of the others. Linux shares a core by time, so a router that has run for 1 ms
waits until each other one on its core has run as long, in slices of 0.15 ms. For a site, one router ran 49 ms and was runnable for 430. Meanwhile the others passed its output on in many small frames.

## Decisions

**While repairs have precedence, a router yields after each slice that leaves no work, and does not sleep between slices that do.** A yield forfeits the remaining time slice, so each turn costs the same, and a core
serves its routers in their order of arrival. A busy router gets up to 2 ms in its turn, and a light one finds more input in its next. It needs no privilege, and costs one system call on an idle core.
Outside the repair window it would harm: [overload](overload.md) lost 1,000 adjacencies that way on 4 cores.

| Variant | Conduit: p99, ms; CPU s; frames | Site |
| --- | --- | --- |
| Unchanged | 77; 1.21; 12,300 | 562; 8.9; 69,000 |
| 2 ms of sleep after each slice that sent frames | 109; 1.65; over 12,500 | 540; 8.6; over 65,000 |
| No sleep of 20 µs between slices; a time slice of 5 ms; OpenSSL keeps its buffers | 73; 1.15; over 10,300 | 371; 5.9; over 58,000 |
| **No sleep between slices, and the yield** | 63; 0.98; over 8,900 | 310; 4.9; over 38,000 |

"Over" leaves out the routers that changed no reservation, which send about 7% more. A time slice of 6 ms with the yield gained nothing for the site (313 ms), on a slower host.

On 4 cores, two pairs of simultaneous labs took 1,127 and 833 ms for the conduit with the yield, and 1,250 and 968 without it. None lost an adjacency. With the yield, 7 and 0 tunnels read `unconfirmed`
without a cause, and without it 2 and 1; a fifth lab, with the yield, had 56. That was not traced.

**A ledger sorts its shares only from its first preemption on**, and **`HopTable` indexes a link's hops by a bitmap**. The B-trees had 1.2% and 1.1% of the samples, without their allocations.

**Connections borrow their buffers from a pool, and the host returns each slice's output to the router.** In the 110 ms after a cut of `pomona-60`, these had made 9,000 allocations of over 1 KB and 2,000
smaller ones, of 99,000 in all. OpenSSL still makes six for each frame, the frame itself two, and a hop of a bypass four.

With all of these, and with repair precedence, crankback, shared bypasses and datagram keepalives, two runs took 22 and 29 ms for a link, 88 and 162 for the conduit, and 180 and 260 for the site.
The host was slower during both conduits: a `send` took 13 and 14 µs, against 8 in the table above. A repair that outlasts the repair window then also competes with the flooding.

## What failed

| Option | Result |
| --- | --- |
| Equal addresses in all routers (`setarch -R`) | **16 to 19% less** in paired labs. Routers then share the branch predictor's entries, so most of a cold start is mispredicted branches. Rejected: it drops address randomization for a gain that only a lab has |
| mimalloc; tcmalloc | 0%; 1 to 2%. They add 1.6 and 4.5 MB to each router |
| glibc without fastbins; with a larger thread cache | 0 to 3%; 0 to 2% |
| OpenSSL keeps its record buffers | 1 to 2%, for 0.4 MB |
| A static OpenSSL; the heap on huge pages | 0 to 4%; 0 to 1%, both with equal addresses |
| Prefetching a router's modules, or its connection and TLS state, at each wake-up | 0 to 1%. I had guessed that data misses were the cost |
| Prefetching the hops and ledger entries of a whole batch, in half of the routers of one lab | Handling took 5.6 and 6.2 times as long as encoding, against 6.3 and 5.7 without it |
| A sleep after each slice, to collect input | See the table above. It adds a wake-up, and a saturated machine batches by itself |

Not built:

- **Holding PathTears** until the repairs are over would save about 12%, since no planned bypass counts on a release. But the bypass of a second failure could join the stale hops, for 110 ms instead of 3.
- **One message for all LSPs of a bypass.** Each hop still admits, labels and lists each LSP, and encoding is only a fifth of a message's cost.
