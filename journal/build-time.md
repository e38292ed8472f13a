# Build time

## Problem

`make test` has to be comfortable on 2 cores. Its time is nearly all compilation: a clean build took 41 CPU-minutes,
and the 554 CTest cases take 40 CPU-seconds. No file stands out. The slowest took 26 s, and each of the 43 files of the
CLI about 14 s, because each compiles CLI11, Asio and the JSON library again.

The figures are user plus system time of each compiler, from one run each on a loaded machine, without a cache.

## Options

| Option | Result | Decision |
| --- | --- | --- |
| Unity build of each tool and test target | 375 compilations become 227, and 2,482 s become 1,631 s. Two names collided | Used by `make` |
| The same for the router's modules | Not measured. They take about 500 s, but their inlining would then depend on how they were built | Not used |
| `-O0` for unit tests | 42 s less to compile and 30 s more to run, because the linker takes their unoptimized copies of shared templates | Not used |
| `-O1` or `-Og` for the CLI | 16 s become 13 s or 11 s for one file. The same templates serve the workload driver, whose speed is measured | Not used |
| Precompiled headers | Not built. Parsing and instantiation are 40% of a file's time, and a unity build saves them too | |
| No `performance-unnecessary-value-param` in `src/cli` | clang-tidy takes 24 s for one file instead of 50 s. Elsewhere the check costs under 10% | Used |

`make lint` has its own build directory without unity. It is then the one stage that compiles each file alone, and some of its
checks only see a main file.
