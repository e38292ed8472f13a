# Where the time of a restoration goes

We wanted to know whether routers are busy, late or idle during a restoration, before choosing what to speed up.

## Method

600 real processes and 40,000 tunnels on one virtual machine with 32 Xeon cores, so a "machine" below is one router's process. Each column is one run under `perf`,
which samples every core and records every context switch. The host was shared: steal time was 13 to 234 s a run. So the shares are more reliable than the times, which are longer than [those of a quiet machine](restoration-steps.md).

```sh
benchmarks/failure_profile.py workloads/pomona-600 --phases site:burst-20
```

**The limit** is the larger of two times.

- *Link delay:* the p99 of the [floor](../docs/report.md#cuts), which is the notice's way to the head-end and one round trip. A repair can be a few ms below it.
- *Transport:* the frames and wake-ups of the quiet failure, at 23 and 21 µs each, spread over 32 cores, with no protocol work. That is 3 ms for the link (1,790 frames, 2,350 wake-ups),
  7 ms for the conduit (6,070; 3,700) and 14 ms for the site (13,500; 6,600). A burst adds nothing, because its requests may wait.

So link delay is the limit in every column. A router's states are counted over the routers that reserve or own a restored tunnel, until 90% of them have finished, or until the tunnels' p99 if that is sooner.

## Commit `ca65520a`

| Times in ms | Link | Conduit | Site | Conduit, burst | Site, burst | `-tight`: conduit, burst | `-tight`: site |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Tunnels hit | 1,026 | 3,756 | 5,807 | 3,743 | 5,808 | 4,088 | 5,386 |
| **p99; the limit** | **27; 25** | **33; 25** | **72; 25** | **47; 25** | **284; 25** | **199; 28** | **180; 28** |
| The typical tunnel (p50) | 20 | 20 | 44 | 29 | 83 | 61 | 60 |
| CPU time until the p99, over 32 cores | 11 | 29 | 64 | 45 | 279 | 197 | 167 |
| Reserving: 50% of the routers have finished; 90%; the last | 16; 20; 21 | 24; 29; 34 | 60; 69; 73 | 38; 46; 50 | 166; 270; 312 | 376; 1,509; 1,592 | 217; 499; 806 |
| Head-ends with all restored tunnels up: the same | 20; 24; 28 | 27; 32; 38 | 59; 69; 76 | 38; 46; 51 | 188; 277; 324 | 89; 203; 1,692 | 83; 175; 827 |
| Computing, % | 3.0 | 4.4 | 3.9 | 4.5 | 4.1 | 4.1 | 3.9 |
| Sending and receiving, with TLS, % | 0.9 | 1.3 | 1.1 | 1.2 | 1.1 | 1.2 | 1.1 |
| Any thread on disk, % | 0 | 0 | 0 | 0 | 1.1 | 0.1 | 0 |
| Waiting for a core, % | 2 | 26 | 41 | 24 | 60 | 61 | 46 |
| Waiting for a message or a timer, % | 94 | 68 | 54 | 70 | 35 | 34 | 49 |
| Busy cores | 14 | 29 | 29 | 30 | 31 | 32 | 30 |
| Typical tunnel: reservations; its routers' waits for a core | 6; 1 | 5; 9 | 10; 29 | 5; 15 | 10; 58 | 9; 42 | 13; 42 |
| The slowest 5% before the p99: the same | 6; 1 | 7; 16 | 14; 44 | 9; 21 | 10; 222 | 20; 99 | 29; 115 |

With 19 routers a core, 5.3% is all the running time that a router can get on average.

**Why the last ones were last.**

- *The link* waits for fiber, and is at its limit. Its last tunnels meet routers with more work: 6 ms of it, against 4.
- *Everything else is short of CPU time.* The p99 is within 13% of the CPU time divided by the cores, and on `pomona-600` the time from 90% to the last router is at most a sixth of the whole. So each router needs less to do; spreading the work gains nothing.
- *The site in the burst* has a cliff. Its slowest tunnels make no more reservations than the typical one, but wait four times as long for cores. They outlast the [repair window](repair-precedence.md) of 110 ms,
  and then compete with the flooding and the requests that it held back. On the quiet machine the same failure mostly ends inside the window, at 73 to 109 ms.
- *`-tight`* has the only long tail, of 0.7 to 1.5 s. Its slow tunnels make two to three times the reservations of the typical one, because they run into full links and start again.

**What the cores do** is nearly the same in every column: the router's own code 43 to 48%, TLS 11 to 13%, the allocator 8 to 10%, protobuf 6 to 8%, other libraries 6 to 8%, and the kernel 18 to 22%.
No class has over 5%. A site's repair spends 150 µs for each frame, so the number of frames and the cost of running with cold caches matter more than any one function.

## Commit `521c1252`

After the [renewed window and the batches of repairs](repair-batches.md), and [spread retries](spread-retries.md). The method is the same, with 17 to 149 s of steal time a run.

| Times in ms | Link | Conduit | Site | Conduit, burst | Site, burst | `-tight`: conduit, burst | `-tight`: site |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **p99; the limit** | **29; 25** | **45; 25** | **68; 25** | **54; 25** | **83; 25** | **236; 28** | **264; 28** |
| The typical tunnel (p50) | 20 | 28 | 46 | 38 | 54 | 92 | 53 |
| CPU time until the p99, over 32 cores | 13 | 36 | 64 | 48 | 78 | 230 | 249 |
| Reserving: 50% of the routers have finished; 90%; the last | 16; 20; 25 | 34; 43; 46 | 62; 68; 78 | 42; 52; 61 | 74; 82; 90 | 273; 1,625; 1,874 | 363; 536; 597 |
| Head-ends with all restored tunnels up: the same | 20; 26; 30 | 34; 43; 48 | 61; 67; 78 | 46; 53; 62 | 72; 82; 90 | 121; 256; 1,970 | 77; 202; 615 |
| Computing; sending and receiving, % | 3.6; 0.9 | 4.0; 1.1 | 4.1; 1.0 | 4.3; 1.1 | 4.1; 0.9 | 4.2; 1.1 | 4.0; 1.0 |
| Any thread on disk, % | 0 | 0 | 0 | 0 | 0 | 0.1 | 0 |
| Waiting for a core; for a message or a timer, % | 3; 93 | 20; 75 | 49; 46 | 25; 70 | 54; 41 | 61; 34 | 41; 54 |
| Busy cores | 15 | 26 | 30 | 29 | 30 | 31 | 30 |
| Typical tunnel: reservations; its routers' waits for a core | 6; 1 | 6; 12 | 11; 31 | 5; 19 | 10; 38 | 11; 70 | 12; 38 |
| The slowest 5% before the p99: the same | 6; 4 | 6; 23 | 12; 45 | 6; 28 | 13; 61 | 26; 119 | 33; 105 |

The site in the burst had no cliff in this run. No other column improved, and the conduits and `-tight` were slower; single runs on this host cannot tell that from noise.

## Commits `96cb9b64` and `64bf27ea`, on 16 cores

The second has the [profile-guided build](cpu-time.md). Compilers of the lowest priority shared these cores. They are half as many as above, so only the counts and the shares compare.

| Times in ms | Conduit: before | After | Site, burst: before | After |
| --- | --- | --- | --- | --- |
| **p99; the limit** | **69; 25** | **74; 25** | **655; 25** | **124; 25** |
| The typical tunnel (p50) | 42 | 41 | 197 | 79 |
| CPU time until the p99, over 16 cores | 57 | 62 | Over 536 | 117 |
| Writes to sockets until the p99 | 6,000 | 5,700 | | 18,700 |
| Reserving: 50% of the routers have finished; 90%; the last | 54; 66; 72 | 56; 69; 73 | 475; 655; 806 | 107; 194; 610 |
| Head-ends with all restored tunnels up: the same | 54; 67; 75 | 57; 71; 77 | 452; 625; 806 | 105; 121; 727 |
| Computing; sending and receiving, % | 2.0; 0.6 | 2.1; 0.6 | 1.9; 0.5 | 2.0; 0.5 |
| Any thread on disk, % | 0 | 0 | 0.1 | 0 |
| Waiting for a core; for a message or a timer, % | 40; 57 | 39; 59 | 61; 37 | 48; 50 |
| Busy cores | 13 | 14 | 14 | 15 |
| Typical tunnel: reservations; its routers' waits for a core | 6; 29 | 5; 27 | 10; 160 | 11; 63 |
| The slowest 5% before the p99: the same | 8; 46 | 8; 45 | 13; 460 | 12; 92 |
| Own code and protobuf, % of the samples | 53 | 49 | 54 | 53 |

Single runs on this machine cannot show a gain of 7%: the conduit took more CPU time afterwards. The site's first run outlasted the repair window, and had one violation, a tunnel that read `unconfirmed`. Its second did not, which the build alone cannot explain.

## The rows that miss

The p99 is from 32 quiet cores, before the profile-guided build; the counts and the last column are from single profiles on 16 busy ones, of which the site's and Kdl's have that build. The roofline is the larger of the link delay and the CPU time with [warm caches](repair-cost.md) on 32 cores: 23 µs a frame, 21 a wake-up, and an estimated 3 a message and 5 a tunnel.

| p99 in ms | Measured | Target | Link delay | CPU time with warm caches | The rest |
| --- | --- | --- | --- | --- | --- |
| A quiet conduit | 30 | 25 | 25 | 11: 6,000 frames, 4,500 wake-ups, 34,000 messages | 0.91 CPU s, or 28 ms: the kernel 19%, TLS 12, protobuf 9, the allocator 9, libc 7, and own code 44, in which no class has over 2.6 |
| A site; in the burst | 65; 82 | 100, then 50 | 25 | 31: 18,700 frames, 12,700 wake-ups, an estimated 90,000 messages | In the burst 1.87 CPU s, or 58 ms, in the same shares |
| 200,000 tunnels | 177 | 100 | 25 | 53: 444,000 messages with the teardowns, and a conduit's frames | The repairs outlast the window of 140 ms. The first 600 ms take 8.2 CPU s, and 91 ms at the busiest router. The profile is as flat, except that the ages have 9% |
| A link of Kdl | 101 | 77 | 39 | 23: 8,100 frames, 12,500 wake-ups, an estimated 90,000 messages | 1.28 CPU s, or 40 ms. The slowest tunnels make 41 reservations in series, the first after 38 ms; their routers run for 14 ms and wait 45 for cores |

## What stands in the way

- **The cost of a frame.** A conduit still sends 6,000 frames and a site 18,700, at 100 to 170 µs of CPU time each, of which 23 are transport. The compiler, the allocator and deferred work [have little more to give](cpu-time.md).
- **The routers beside a failure** handle each of its tunnels on one thread. With 200,000 tunnels they wait five times as long as they run, since each gets only its share of a core.
- **Full links.** On `-tight` the slow tunnels still make 26 to 33 reservations, where the typical one makes 11 or 12, and the last ones wait over a second.
- **At 6,000 routers,** a machine's loss. [growth.md](growth.md) has the tables for that size.
