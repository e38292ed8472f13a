# The compiler, the linker and the rest of the CPU time

## The problem

Every restoration but a quiet link's is [short of CPU time](time-budget.md), and the profile is flat. So we tried what makes all code cheaper, and then accounted for the whole run, the burst and the idle network.

## Method

The machine was a Xeon virtual machine without hardware counters, whose cores were also compiling. Two equal labs at the same time differed by 5% in CPU time, and by 14% during their failures, because they sent different numbers of frames.
So each figure is a ratio within one profile: all samples of a router, over its samples in code that the variant does not change (the kernel and OpenSSL, or the kernel alone). That understates a gain that also helps the kernel's caches.

- *Mixed:* the variants share one lab of `pomona-600` on 16 cores, with four or five failures. Routers differ in their work, which leaves about 2 points of error, and mixing hides part of what equal code gains from sharing a core.
- *Small:* one lab of `pomona-60` with three failures on 2 cores for each variant, mostly two or three at the same time. It resolves about 1.5 points, but its data fit into the cache.

Each number is **one** lab.

## Each change's own gain

| Change | CPU time saved, %: mixed | Small | Decision |
| --- | --- | --- | --- |
| ***Against `-O2`*** | | | |
| `-O3`; `-Os`, with each module of the core as one unit | | 0, 0; -16, -17 | |
| A profile for the core | 2.4 | | |
| **That profile, and link-time optimization** | **6.9, 4.9; during repairs 6.9** | **5.4** | The default |
| Prefetching the entries of a list of ages | 0.2, by its functions' samples | 0, 0 | |
| OpenSSL keeps its record buffers | 1.8 | 0, 0 | It adds 0.46 MB to each router |
| ***Against the default*** | | | |
| 99.9% or all of the executed code counts as hot, not 99% | | 0; 0 | |
| The executable is loaded at a multiple of 64 KiB; of 4 GiB | | 3.7; 7.9 | |
| The same with 2 MiB | 2.5, 0 | 6.8 | `POMONA_ALIGNED_CODE`, off |
| Own TLS records | 8.3; during repairs 6.2 | | [An experiment](../experiments/direct-tls-records.patch) |
| mimalloc | | -2, 0, in CPU time for each frame | It adds 1.7 MB |
| tcmalloc | 2 | 3, 1, likewise | It adds 4.9 MB |
| glibc without fastbins | 1 | -1, -1 | |
| glibc with a thread cache of 64 chunks | | 2, 1 | Only an environment variable sets it |

`-fno-plt` came with the second mixed lab, and was not measured alone. Link-time optimization alone had [gained 2.4](wakeups.md). We did not try hidden visibility, since an executable's calls are direct already, or another order of the functions than the profile's.
A fixed address and static libraries had been [measured before](event-loop.md). One of the labs with `-Os`, three at once on 2 cores, reported a violation; its report was not kept.

**On 32 quiet cores,** the default build alternated with its parent commit. The steal time was 1 to 17 s a run before, and 2 to 33 s after. No run broke a promise.

| `pomona-600` | `dde416ee` | `64bf27ea`, profile-guided |
| --- | --- | --- |
| The busiest conduit: p99, ms; CPU s in 750 ms | 38.3, 37.6; 5.2, 5.7 | 31.5, 30.6; 4.4, 4.5 |
| The busiest site: the same | 76.8, 66.6; 9.4, 8.6 | 69.2, 71.7; 8.0, 8.9 |
| The default run: the first cut's p99, ms | 31.1, 28.2, 27.5 | 25.8, 26.9, 32.5 |
| Its CPU s | 396, 423, 420 | 385, 400, 424 |
| Its burst, ms; CPU s | 215, 229, 225; 18.9, 20.5, 20.9 | 253, 305, 243; 20.4, 23.7, 20.1 |
| A clean build: wall time, s; CPU s | 220; 2,375 | 256; 2,356 |

Only the busiest conduit clearly gains. **The burst was slower in all three runs,** with a tenth more flood frames. Those runs had more steal time, but we have not shown that to be the cause.
The code itself is not slower there: in a third mixed lab, with two bursts, the profile-guided routers took 11% less CPU time during the bursts, and 7% less in all.

## The profile-guided build

`make build` compiles the core with counters, runs the simulator for 12 s, and compiles the core again. It is the default although it gains less than we had hoped, because it costs little build time.

- **The simulator trains, not a lab.** It needs no port and no quiet machine, and its verdict does not stop the build. The workload has new tunnels on the topology of `pomona-60`, and failures of each kind. The transport and the API get no profile; they have 5% of the samples.
- **Untrained code stays optimized for speed** (`-fprofile-partial-training`), since `pomona` uses the same objects for its predictions.
- **Each module of the core is one unit in both passes.** The first pass took 5.5 CPU-minutes, and the second 8.4 with the link, where the core took 11.7 file by file. Those are single builds on the busy machine; a build on 2 cores was not timed. Three file-local names collided.
- **Only `pomonad` is optimized at link time**, from objects that also have machine code. [Last time](wakeups.md) two tests did not link. The cause was `ar`, which indexes the symbols of the intermediate code. That has library templates which the machine code lacks, so the linker loaded a member twice in search of one.
- **What it costs.** Hash seeds vary the counters, so we expect that two builds differ in their bytes. After each edit of the core, `make build` repeats both passes; `PGO=OFF` skips them. `make demo` and `make test` create no profile, and CI runs `make build` first.

**Equal address bits.** Routers with [equal addresses](repair-cost.md) share the branch predictor's entries. The low 21 bits give most of that for the executable, but leave 19 of its 28 random bits. A deployed router has its own machine and gains nothing, so the switch is off.
The variants were made by changing the alignment in the program header of one executable.

**Own TLS records.** Under 300 lines that seal the records with AES-GCM after OpenSSL's handshake took 44% off OpenSSL's share, and exchanged data, padding and key updates with OpenSSL in their tests.
They are not adopted, because they replace a library's reviewed record layer by our own.

**Work that could wait until after a repair** is too small to defer. In a conduit's repair, outage records have 0.3% of the samples, the event buffer 0.3, the forwarding table 0.2, path hints 0.2 and the log 0.1. Polling the modules' deadlines in each slice has about 4%, spread over a dozen classes. The allocator has 10%, and no caller makes over a tenth of the allocations.

## The whole run

`lab run workloads/pomona-600` at `96cb9b64` on 16 cores: 431 CPU-seconds by sampling, from the start to the exit. It took 398 on 32 quiet cores. The shares are in % of the row.

| Phase | CPU s | Kernel and TLS | Allocator, protobuf, libc | Links and slices | Signaling, head-end | Searches and plans | Flooding | Request log |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| The start, 5 s | 56 | 45 | 25 | 6 | 2 | 1 | 11 | 4 |
| The load of 40,000 tunnels, 10 s | 107 | 33 | 20 | 10 | 9 | 12 | 6 | 6 |
| 13 s after three cuts | 96 | 29 | 20 | 11 | 9 | 18 | 6 | 3 |
| 13 s after their repairs | 82 | 31 | 21 | 12 | 10 | 13 | 6 | 3 |
| The burst, 4 s | 26 | 30 | 20 | 10 | 9 | 18 | 6 | 4 |
| Only churn, 19 s | 35 | 38 | 21 | 15 | 10 | 3 | 7 | 2 |
| The audit and the exit, 12 s | 29 | 45 | 21 | 13 | 8 | 2 | 4 | 1 |

We had expected planning. With all searches it has 11% of the run, and about 15% with its share of the libraries. **The largest piece is the number of frames.** The run sends 1.46 million frames on streams and 1.98 million datagrams, in 1.6 million slices.
Its 1.41 million signaling messages, the replication and the plans share a million frames, because nothing makes a message wait for another while a core is free. The cuts and their repairs cause half of those messages, most of them through moves.

| Row | Measured on 32 quiet cores, before this build | Target | Roofline | The rest |
| --- | --- | --- | --- | --- |
| The whole run, CPU s | 398 | About 235 | 120: frames at 23 µs, datagrams at 10, 1.8 million wake-ups at 21 and 830,000 searches at 35 | The table above. The kernel and TLS alone take 150 |
| The burst, CPU s | 19.0 in 2.5 s, of which 2.5 are the idle cost | 12 | 5.5, at 1.1 ms a request | The burst's row above: 77,000 messages and 15,000 log appends in 74,000 frames, and 74,000 searches, nine tenths of them for plans |
| The burst, ms after its last request | 196 | 100 | Without plans, 0.75 ms a request: 117 ms of 32 cores, from the first request on | An estimated 12 CPU s without plans and the idle cost: 375 ms of 32 cores, from the first request on |
| Idle, cores | 0.99 | 0.6 | [0.4](keepalive-datagrams.md) | Kernel 0.29, AES-GCM through EVP 0.13, ages 0.13, leases and the transport 0.20, libraries 0.17, the other modules 0.07 |

## What stands in the way

- **Frames.** Holding the messages of moves for about 20 ms at each hop would put two or three into a frame. We estimate 6% of a run. It changes the timeouts and the races of moves, and was not built.
- **The idle network** sends 24,000 datagrams a second, at 41 µs each with all that they cause. 0.6 cores need fewer keepalives, and so slower detection, or routers that share a process.
- **Cold caches.** 19 processes take turns on each core. Equal address bits and own TLS records would save another 10 to 15%, at a cost in security.
