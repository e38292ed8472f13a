# The cost of a wake-up

## The problem

Segment repair restores the first cut of `pomona-600` in 10.6 ms in the simulator, and in 36 to 45 ms on 600 processes and 32 cores.
The difference is CPU time. A wake-up made four system calls before it read a frame: Asio's `epoll_wait`, that of the nested
set, an `epoll_ctl` and a `timerfd_settime`.

## Decisions

**One `epoll_pwait2` for each wake-up.** Asio's epoll set is now inside that of the links, and the deadline is the call's timeout.
Asio runs only if its descriptor is ready, or after a reply, a reload or an event for a waiting follower. Asio has no accessor for that
descriptor; the loop names the private member, which fails at compile time if it changes, unlike a search of `/proc/self/fd`.
The timeout does not count a suspension, but the freezer interrupts the call, and every slice still reads `CLOCK_BOOTTIME`.
The timer slack is 1 ns, since a timerfd had none. Kernels before 5.11 get `ppoll` and `epoll_wait`.

**Link-time optimization only in `pomonad`'s link**, from fat objects of `core`, `emulation`, the transport and the loop. That link takes
about 55 s of CPU; the other programs link as before.

**protobuf and Abseil are static, OpenSSL is not.** A static OpenSSL would need a rebuild for each of its security updates.
libstdc++ and fmt stay shared: Debian has no archive of fmt, spdlog or prometheus-cpp, so a static libstdc++ would be a second copy in the process.
All symbols are bound at the start.

## Measurements

They use an early version of segment repair, and `pomona-600` with four signaled cuts 5 s apart. **No host was quiet for long enough to
resolve any one change in the p99.** Of 14 whole labs on a second machine, ten lost much of their CPU to its host, with a p99 up to 726 ms.
The last two did not:

| Variant | p50, ms | p99, ms | CPU in 750 ms after each cut, s |
| --- | --- | --- | --- |
| Before | 19.0, 16.4, 32.9, 19.7 | 44.9, 31.2, 60.9, 49.3 | 4.8, 6.0, 7.6, 4.8 |
| The row "static" below | 19.0, 16.3, 22.7, 17.5 | 40.4, 30.1, 56.7, 37.9 | 4.4, 4.9, 6.2, 3.8 |

So ten variants were mixed in one lab on a loaded machine, 60 routers each, twice, with each router's variant drawn again. The figure is a router's CPU
time in its median second, compared with the same router in the other lab. That second is mostly keepalives and churn. A difference has a standard error of 1.5.
Without that pairing it was 5, and showed nothing. Mixing hides effects on other processes, which are the purpose of `SCHED_BATCH`, and the gain of shared pages.

| Variant | CPU | Own gain |
| --- | --- | --- |
| Before | 100 | |
| One `epoll_pwait2` | 100.3 | None |
| ... and `SCHED_BATCH` | 99.6 | None |
| ... and link-time optimization | 97.2 | 2.4, barely above the noise |
| **Static:** ... and static protobuf, Abseil, xxHash and libstdc++, bound at the start | 92.4 | 4.8 |
| Static, with OpenSSL and SQLite too, position-independent | 95.4 | None |
| Static, and OpenSSL keeps its record buffers | 91.8 | None |
| Static, the executable's pages mapped at the start, and no trimming of the heap | 94.1 | None |
| Static, and a delivery slack of 200 µs | 94.4 | None |
| Static, and no `sched_yield` | 91.7 | None |

The default build leaves xxHash and libstdc++ shared, so it may have less than the 4.8; that was not measured apart.
The loop and `SCHED_BATCH` rest on the prototype's gains of 0.7 and 1.3 ms, which these runs neither confirm nor refute. A batch thread does not preempt
other programs either. Beside compilers, the p50 of `pomona-60`'s signaled cuts was 7 to 13 ms with it and 8 to 21 ms without (two runs each).
That of `pomona-600` was 27 to 239 ms with it and 32 to 65 ms without (one run each, under changing load).

## What remains

The first 25 ms after four cuts, 16,800 samples of `pomonad`, on a loaded machine:

| Part | Share |
| --- | --- |
| Path search. It was running before the three cuts that came 3 s after a repair, so presumably for plans, and absent from the first | 20% |
| The rest of `pomonad`, with no function above 1.3% | 34% |
| Kernel: `sendto` 10.6, `recvfrom` 3.7, `epoll_pwait2` 3.2, page faults 0.2 | 21% |
| libc, of which the allocator 9.6 | 13% |
| OpenSSL | 10% |

Not built: removing the second wake-up of a held frame, since a cut had only 15% more wake-ups than slices. The event buffer and the clock
reads each had under 1% of the samples. Not tried: a smaller padding, a faster delivery of the cut, and io_uring.

`SCHED_BATCH` was removed again, since it showed no gain here and may delay a router beside other programs. `e35b15e` still has it.

Link-time optimization was removed too: two test programs did not link against its fat objects (multiple definitions). It [returned later](cpu-time.md), with a profile.
