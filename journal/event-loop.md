# The daemon's event loop and link emulation

[wakeups.md](wakeups.md) has later replaced the nested epoll set and the timer.

## The problem

600 processes share 32 cores, and a cut of 3,000 tunnels should be repaired within 24 ms of added latency: 0.8 s of CPU.
The first complete version needed about 2.5 s. All 32 cores were busy for 75 ms, with about 22,000 wake-ups and 20,000
writes beyond the idle rate.

A wake-up costs 110 to 150 µs of CPU here, although it makes only about ten system calls. The profile is flat: in the
50 ms after a cut, the kernel has 37%, libc 14% (half of it the allocator), and no function of ours more than 2%. We read
that as cold caches and TLBs, since 19 processes take turns on each core; the virtual machine has no hardware counters to
confirm it.

## Method

`pomona-600` with its churn, and four loss-of-signal cuts 6 s apart, on an otherwise idle 32-core AMD EPYC virtual machine.
Each row is **one** run, and gives the restoration p99 of its four cuts in ms; the floor is 24 ms. Idle is the CPU of all
routers before any tunnel exists. The same cut varies by 10 to 20% between runs, so smaller differences mean nothing.
The two tables are from different commits.

| The sender holds delayed frames | p99 | Idle cores | CPU of the run, s |
| --- | --- | --- | --- |
| Shared libraries | 118, 99, 137, 98 | 1.86 | 448 |
| Static libraries (and all rows below) | 92, 86, 119, 102 | 1.65 | 412 |
| `SCHED_BATCH` | 92, 71, 99, 73 | 1.59 | 381 |
| Each process pinned to a core | 107, 92, 94, 93 | 1.45 | 399 |
| Delivery slack of 200 µs, not 50 | 91, 83, 116, 83 | 1.50 | 378 |
| Ignore the sockets if a timer is due within 250 µs | 90, 74, 100, 77 | 1.54 | 370 |
| The last four together | 90, 97, 98, 99 | 1.32 | 336 |

| Static libraries | p99 | Idle cores | CPU of the run, s |
| --- | --- | --- | --- |
| The sender holds, `SCHED_BATCH` | 74, 70, 105, 84 | 1.34 | 347 |
| The receiver holds, `SCHED_BATCH` | 69, 52, 80, 62 | 1.44 | 336 |
| **The receiver holds** | 68, 58, 79, 63 | 1.47 | 347 |
| ... `SCHED_BATCH`, slack of 150 µs, ignore sockets for 200 µs, spin for 40 µs | 70, 62, 78, 60 | 1.37 | 325 |
| ... `SCHED_BATCH`, link-time optimization | 60, 61, 78, 62 | 1.30 | 323 |
| ... the same, with the heap on huge pages | 65, 53, 77, 62 | 1.62 | 346 |

The five runs in which the receiver holds reported P3 violations, so they compare designs and are no headline figures.
The daemon read the time of a slice's events after it had written the slice's frames, and a head-end's "up" could then
precede the reservation that caused it. Holding at the sender had hidden that. The time is now read before the writes,
which removed the violations on `pomona-60`.

## Decisions

**The receiver holds delayed frames where both ends share a clock.** When the sender holds a frame, each hop waits for a
CPU twice: at the sender when the timer fires, and at the receiver. A wait was 1.3 ms on average even during keepalive
ticks, longer than most links' delay. Written at once with its due time, a frame waits for a CPU while it propagates. That
gained about 20% of p99 for no change in CPU. The router still sees no frame early; only its decryption can precede the
due time. Between machines the sender holds, because their clocks differ.

**Static libraries are a switch, off by default** (`POMONA_STATIC_LIBRARIES`). They save 8 to 11% of the CPU above, and
0.5 MB of PSS (4.8 to 4.3), mostly relocated pages of libcrypto. With both kinds of process mixed in one lab on a loaded
machine, they saved 15%. But OpenSSL's security updates would then need a rebuild.

**Not adopted.** `SCHED_BATCH`, more slack, ignoring sockets and spinning looked good while the sender held the frames,
and gained nothing measurable afterwards. Pinning saves CPU but leaves a busy router's neighbors on its core waiting.
Huge pages raised PSS to 7.7 MB. The kernel gave no huge pages for the program's text. Link-time optimization saved about
4% of CPU, within the noise.

**Links have their own epoll set inside Asio's.** Asio runs ready handlers in order, so a keepalive would wait behind
every ready API client. The inner set can be read before each slice and each query, whatever the API does. It costs one
`epoll_wait` and one `epoll_ctl` for each wake-up, an estimated 3% of its CPU.

**OpenSSL runs on memory buffers.** A frame costs one `send` and one `recv`, with no read until `EAGAIN`. The record
buffers are released between uses, and the read buffer is on the stack.

**The timer is set whenever the deadline changes**, also to a later time: that system call is far cheaper than a needless
wake-up. The heap is not trimmed, since PSS is well under 8 MB and the page faults would return during a cut.

## What an idle tick costs

Whole runs differ by 30%, so these variants were mixed in **one** idle lab of 600 routers, 75 to 200 routers each, and each router's
CPU time was corrected for its number of links. The figures are cores for 600 routers, and their standard error is under 1%. Mixing
understates what routers gain from sharing addresses: a lab with only the third variant took 1.39 to 1.48, against 1.70 to 1.83.

| Variant | Cores |
| --- | --- |
| The default build | 1.74 |
| ... without address randomization (`setarch -R`) | 1.60 |
| Static OpenSSL, protobuf and Abseil, at a fixed address | 1.59 |
| ... with the hot functions side by side | 1.52 |
| ... with the text on huge pages instead; and the heap too | 1.50; 1.47 |
| Static protobuf and Abseil only, randomized, with the hot functions side by side | 1.72 |

So pages matter little, and equal addresses more, presumably through the branch predictor. No variant that keeps randomization and a shared
OpenSSL gains anything. A tick costs about 40 µs for each link and 64 µs for each of its three wake-ups.

In a second such lab, a slice that only receives keepalives and touches no other module took 1.63 to 1.56, and was adopted. Keeping OpenSSL's
record buffers took that to 1.53, for 0.2 MB of PSS, and was not.

## One lab, thirty cuts

The same conduit was cut every 6 s without churn, and the variant changed in all routers between cuts. No variant stands out from the host's drift.

| Variant | p99 of five cuts, ms | Wake-ups |
| --- | --- | --- |
| Unchanged | 79, 78, 83, 80, 90 | 22,800 |
| `SCHED_BATCH` | 80, 77, 74, 94, 75 | 21,900 |
| 1.2 ms of sleep after a slice that sent frames | 73, 71, 99, 94, 89 | 19,500 |
| After the first topology record, further ones only join other frames for 50 ms | 55, 73, 100, 85, 79 | 24,500 |
| ... and do not even join them, which leaves 15% of the tunnels without their plan | 81, 79, 90, 103, 96 | 26,400 |
| All of these | 88, 91, 112, 99, 96 | 23,000 |

## Not tried

- Keepalives that wake nobody, through `SO_RCVLOWAT` and padded urgent frames. A tick takes four wake-ups today, and could
  take two. A keepalive that is read one tick late takes 200 ms from the stall that a lease survives.
- Profile-guided optimization, which [came later](cpu-time.md).
