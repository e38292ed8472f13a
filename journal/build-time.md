# Build time

Three waits matter: the rebuild after an edit, a clean `make test` on 2 cores, and CI on 32 cores.
Unless a figure says otherwise, it is from one run on a loaded machine, without a compiler cache.

## After an edit

`make` builds at `-O2` with unity files, and all scenarios were one program. The goal was one scenario, rebuilt and run, within 30 s of an edit in the core.
`make dev` compiles each file alone at `-O1`, with ccache and mold, and `make dev-test` links only one of five scenario programs.

| Edited file, then `make dev-test TEST=Preemption.IsNotUsed` | Wall time of three runs, s |
| --- | --- |
| None | 0.2 (one run) |
| `ledger.cc` | 4.9, 4.8, 5.4 |
| `log_owner.cc` | 8.1, 9.0, 9.8 |
| `router_modules.cc` | 10.6, 10.4, 11.1 |
| `setup_engine.cc` | 12.8, 12.5, 10.6 |

The last two are among the four slowest files of the core. Nearly all of the time is the one compiler.

A header costs more. Of 543 source files, `units.h` reaches 488, `settings.h` 445, `views.h` 346 and `commands.h` 327. `settings.h` spreads through three types that need it:
a command that carries new settings, the graph, and a workload's topology. We did not split it, because only 8 of the first 598 commits changed it. Tuning constants change more often, so they belong in `.cc` files.

## A clean build

When these options were tried, a clean build took 41 CPU-minutes. No file stood out. The slowest took 26 s, and each of the 43 files of the
CLI about 14 s, because each compiles CLI11, Asio and the JSON library again. The figures are user plus system time of the compilers.

| Option | Result | Decision |
| --- | --- | --- |
| Unity build of each tool and test target | 375 compilations become 227, and 2,482 s become 1,631 s. Two names collided | Used by `make` |
| The same for the router's modules | Not measured. They take about 500 s, but their inlining would then depend on how they were built | Not used, until the [profile-guided build](cpu-time.md) |
| `-O0` for unit tests | 42 s less to compile and 30 s more to run, because the linker takes their unoptimized copies of shared templates | Not used |
| `-O1` or `-Og` for the CLI | 16 s become 13 s or 11 s for one file. The same templates serve the workload driver, whose speed is measured | Not used |
| Precompiled headers | Not built. Parsing and instantiation are 40% of a file's time, and a unity build saves them too | |

`make lint` has its own build directory without unity. It is then the one stage that compiles each file alone, and some of its
checks only see a main file.

## CI

CI took 29 minutes, with nine stages in sequence. We expected compilers and linkers to dominate. Measured one by one, the largest parts were clang-tidy and a few long tests that used one core.

| Part | CPU time or summed test time, s | Longest item in wall time, s |
| --- | --- | --- |
| clang-tidy 19, 530 files | About 13,000, extrapolated from six files | 41 |
| ASan build | 2,940. Linking is 2.5% of the steps' time | 137 |
| CTest under ASan | 2,540 | 360 and 343, both started last |
| Fuzzers with fixed inputs | 410 | `link_frame` |
| pytest | 850 | 37 |
| Known issues | 330 | 125 |
| pytest under ASan | 85 | 15 |

| Change | Its own gain |
| --- | --- |
| clang-tidy 22, which does not match the declarations of library headers | 2,460 s for all files. `head_end.cc` takes 7 s instead of 37 s |
| The two long cases of `RandomPredictions` become six, with the same seeds. Each must reach the former share of definite answers | The longest case has a third of the seeds. Not timed again under ASan |
| pytest interleaves its modules, since xdist hands out consecutive tests | 110 s instead of 156 s on 8 workers, in a replay of xdist's scheduler with the measured durations |
| The builds, the lint, the fuzzers and the ASan tests in virtual time run concurrently | Their last long steps overlap with other work. Not measured alone |

From these parts we estimate 15 minutes: about 12,000 CPU-seconds or 7 minutes for the concurrent stages, 6 minutes for those with deadlines, and the installation of packages.
The ASan build has a higher priority than the other builds, because the longest tests wait for it. Ninja 1.11 cannot share a pool of jobs, so each of the four builds gets a quarter of the memory.

On a file with findings of 41 checks, the two versions of clang-tidy differed in one: `bugprone-forward-declaration-namespace` needs the libraries' classes.
It gets a second pass, with one source file for each file that has a forward declaration. The exemption of `src/cli` from `performance-unnecessary-value-param` was no longer needed.

| Rejected option | Reason |
| --- | --- |
| Turning off clang-tidy's costliest checks | The costliest took 9 to 20% of a file's check time. Four fifths of the whole time were matchers that walked library headers |
| mold in CI | Linking takes 120 s of the ASan build, or 4 s on 32 cores. CI should test the linker that users have |
| 16 pytest workers instead of 8 | 66 s instead of 110 s in the same replay, but tests with deadlines would have half the cores |

One process for each fuzzer sufficed until `link_frame` got a second script with 34 routers. Its 500 fixed inputs then took over 8 minutes on a loaded machine, so each fuzzer's inputs now run in four processes.
