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
