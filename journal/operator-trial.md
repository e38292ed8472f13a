# Operator trial

This is a trial by a model, not by a person. The model had written none of the code. It chose its commands from `docs/`, and
read source code only afterwards, for the fixes. Its commands ran as one script, so it never had to react to a
surprise in the middle of a task.

## Setup

`workloads/pomona-600` became two CSV files as spreadsheets save them, with a byte order mark, CRLF, a title row and empty rows:

- 2,400 links, with semicolons, decimal commas, and headers such as `Link ID`, `A End`, `Capacity (Gbps)` and `IGP Metric`;
- 40,000 tunnels, with headers such as `Head-End` and `Bandwidth (Mbps)`, numbers such as `"6,110"`, and quoted descriptions.

A script wrote them; no spreadsheet program was used. The lab had 600 processes on 32 cores, which other jobs shared (load average 130 to 190).

## Tasks

| Task | Result |
| --- | --- |
| Load the network | Both files needed edits at first (see the fixes). Then all 2,400 links equaled the workload's, and 40,000 tunnels came up |
| Diverse pair with a delay bound | Up, at 4.3 and 6.1 ms. A bound of 1 ms was refused with `max_delay` |
| Diagnose a down tunnel | After a cut of 3,202 tunnels, only one with `max_hops` 1 stayed down. `tunnel show` named the bound, the failed link and the time |
| Drain a conduit | 2,832 tunnels left in 0.9 s. Draining a second, overlapping conduit as well listed 141 tunnels that stayed |
| Replace a dead router | `status` named it, and `export` refused to write an incomplete backup. On an empty disk, its 28 tunnels returned |
| Restore a backup | 40,004 tunnels and the drain returned on empty disks. A second export was identical to the first |

## Fixes

| Problem | Fix |
| --- | --- |
| `"6,110"` made 5,994 tunnel rows invalid, and no option could decide it | `tunnel apply --decimal-mark`, which the error names |
| A table of tunnels could not have `Bandwidth (Gbps)`, `Max Delay (ms)` or `A End` (seen while fixing the above) | A header or a cell may name the unit |
| `Link ID` and `IGP Metric` were skipped with a note, so names and metrics were assumed | Both are read |
| With the lab down, a command printed one error for each router | It prints ten, and the number of the others |
| `drain --dry-run` mixed the tunnels that cannot leave with thousands that can | It lists them last |
| `tunnel list` gave a down tunnel a delay of `0ms` | It shows `-` |
| Two examples assumed a running lab or files that do not exist | They run from the checkout |
| No package list had Matplotlib, which `benchmarks/restoration.py` imports | `scripts/benchmark-packages.txt` |

A second run on 600 routers loaded the unedited files, each with `--decimal-mark`, and provisioned the pair from a spreadsheet.

## Not fixed

- One `lab up` had not converged when it was interrupted after 60 s. The load average was 600 to 1,100, and some process waited for I/O half of
  the time. All adjacencies were up, and the logs had 2,709 `replica_unresponsive` events, so slow disk syncs are the likely
  cause. The same binaries then started in 4.4 s. While it waited, `lab up` printed nothing.
- `drain --wait` lists the tunnels that stayed, but gives no reason for each.
- Under shortage, `drain --dry-run` is pessimistic by count: it predicted that 412 of 1,079 tunnels would stay, and 163 did.
- An audit that started right after `undrain --wait` found 7 database digests. That command waits for the moves, not for the
  flooding that follows. In the second run, an audit after `check --wait` found nothing.

## Command timings

Wall-clock time at 600 routers and 40,000 tunnels, with output to a file. Each is one run, or the range of a few, on the shared
machine and before the fixes. The largest resident size was 273 MB, for `tunnel list --json`.

| Command | Seconds |
| --- | --- |
| `topology import` (second run) | 0.07 |
| `lab up`; `lab down` | 6.7 to 7.0; 2.1 |
| `lab cut`, `repair`, `kill`, `start`; `lab status` | 0.2 to 0.3; 0.7 |
| `tunnel apply`: new; unchanged; `--dry-run` | 17.4; 2.0; 7.9 |
| `export`; `apply` of the backup | 1.4 to 1.9; 15.4 |
| `tunnel add`, also `--dry-run` and `--bidirectional` | 0.05 to 0.11 |
| `tunnel show`, `delete` with `HEAD_END/NAME` | 0.04 to 0.05 |
| `tunnel show`, `trace`, `set`, `resize` with `NAME`; `reoptimize` | 0.2 to 0.4; 0.2 |
| `tunnel list`: all; `--json`; `--state` or `--srlg`; `--from` | 2.9; 2.6; 1.2 to 2.0; 0.02 to 0.07 |
| `status`; `status ROUTER` | 0.5 to 0.7; 0.03 |
| `link`, with or without a filter; `--reservations` | 0.3 to 0.5; 3.0 |
| `route`; `database`; `database diff` | 0.03; 0.2 to 0.3; 0.4 |
| `events`; `events ROUTER` | 3.0; 0.06 |
| `check`; `check --wait` after a fault | 3.1 to 3.5; 5.9 to 7.5 |
| `plan --cut`; `plan --all-srlgs` (291 cuts) | 3.3; 10.7, with 45 s of CPU |
| `drain srlg`: `--dry-run`; `--wait`; `--wait` with tunnels left | 2.9; 0.9; 4.0 |
| `undrain srlg --wait`; `drain list` | 2.1 to 2.2; 0.2 to 0.3 |

## A fresh clone on 2 cores

The clone was built on 8 cores with a compiler cache, on a machine that already had the packages. Then, under `taskset`:

| Command | Result |
| --- | --- |
| `make demo`, at 84b1518 | 59 s, no violation, no unexpected adjacency loss |
| `make run-tests`, at 84b1518 | 9 min 21 s. All 511 unit and scenario tests and 169 lab tests passed |
| `make run-tests`, at 2385d51, with the fixes | 6 min 4 s. All 529 and 174 passed |

Every header, library and tool that the build names belongs to a listed package or to one of its dependencies, as do the Python modules and
programs of the tests. That was checked with `dpkg -S` and by reading the imports, not on an empty machine.

The lab, simulator, workload, API and `config generate` examples ran with other ports and directories, and `make install` with another prefix.
The lab tests run the tutorial. The examples that need systemd, `sudo` or several machines were not run, nor were those for the dashboard,
Prometheus and `pomona router`, which have lab tests of their own.

## A fresh machine on 2 cores, 2027-01-08

A second model repeated the check on fresh Debian 12 machines (AMD EPYC) without a compiler cache, as root. Each row is one run, under
`taskset -c 0,1`, where `scripts/count-jobs` printed 2. `make` installed the missing packages itself.

- **Minimal**, at 775256e: a chroot from `debootstrap --variant=minbase --include=make`. It had 89 packages, and none of the listed ones.
- **Development image**, at 73ace64: it had the compiler and CMake, and lacked 23 of the 41 packages that these two targets list.

| System | Command | Total | Packages and configuration | Compilation | Run | Result |
| --- | --- | --- | --- | --- | --- | --- |
| Minimal | `make demo` | 533 s | 40 s | 440 s | 53 s | No violation, no unexpected adjacency loss |
| Minimal | Then `make test` | 612 s | 68 s | 300 s | 244 s | All 598 unit and scenario tests and 183 lab tests passed |
| Development image | `make demo` | 535 s | 30 s | 452 s | 53 s | No violation, no unexpected adjacency loss |
| Development image | Then `make test` | 486 s | 42 s | 211 s | 233 s | All 594 and 180 passed |

The manual's examples ran at b64205c on another machine, with other ports and directories, and all worked. Those for several machines ran
on two loopback addresses, and the separate client on 8 routers. The benchmarks were checked with `--help` only. The examples that need systemd, `sudo` or
`ssh`, and the lint, sanitizer, fuzz and mutation targets, were not run.

| Problem | Fix |
| --- | --- |
| The examples create `lab`, `restored` and `network` in the checkout, and `git add -A` would have committed their keys | Git ignores them |
| The demo printed a burst with a median latency of 138 ms as "done in 83.6 ms", because that time starts at the last request | The summary says so |

## The same check at ca10a66

A third model repeated it after simdjson and the admission by run queue length were added. It used a new minimal chroot of 89 packages, as root and
without a compiler cache, on 2 of a machine's 32 cores. Other jobs ran labs of 600 routers on all 32, so the times are upper bounds. Each row is one run.
`make` installed the missing packages, and everything else ran in a network namespace with the manual's own ports.

| Commit | Command | Time | Result |
| --- | --- | --- | --- |
| bfffec8 | `make build` | 772 s | No warning |
| bfffec8 | `make demo` | 55 s | No violation, no unexpected adjacency loss |
| ca10a66 | `make test`, built incrementally | 23 s and 362 s for the two suites | All 636 unit and scenario tests and 186 lab tests passed |
| ca10a66 | `make demo` | 60 s | No violation, no unexpected adjacency loss |

The Debian package depends on `libsimdjson14`, and `apt install` of it worked in a second minimal chroot. `pomonad` does not load that library.
With the package's programs, the `sh` examples of the README, the tutorial, and the CLI, API, monitoring, import, workload, report and lab pages ran as written.
Those with placeholders ran with values: several machines as two loopback addresses, and the separate client on 8 routers at bfffec8.
The examples that need systemd, `ssh` or 600 routers, and the lint, sanitizer, fuzz and mutation targets, were not run.

| Problem | Fix |
| --- | --- |
| `test_overload.py` failed while the machine was idle. The queue length subtracted all 32 cores from the runnable threads, so 30 busy loops on one core caused no pause | It subtracts only the cores that the router may use. The test then passed with 34 to 38 runnable threads |
| The Prometheus example changed directory, and so lost a relative `POMONA_LAB` such as that of the CLI page | It resolves the path first |
| The simulator page uses `xxd`, which the manual did not list among its tools | It is listed |
