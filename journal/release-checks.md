# Does the release keep what earlier ones promised?

A model that had written none of the code ran these checks, first on `96cb9b64` and then on the release candidate `ac199180`. The machine was compiling throughout.
The fixes that they led to are this model's own.

## The reproductions of earlier bugs

Each script starts real processes in a network namespace of its own. Three or four ran at once on three cores.

| Scripts | `96cb9b64` | Candidate |
| --- | --- | --- |
| 170 bugs of 0.2.0 and earlier | 167 pass, one of them only at `4e727997`, once 0.1.0 had been built for it | 167 pass |
| 16 bugs that were open in 0.2.1 | 14 pass | 15 pass |

| Script that did not pass | Cause |
| --- | --- |
| `preemption_cascade_misses_convergence` | **The product**, in 5 of 10 runs: P4 took 10.3 to 11.1 s. [Fixed](bugs/preemption_cascade_on_longest_paths.md), and it passes on the candidate |
| `repaired_tunnel_has_down_event_after_silent_cut` | **The product**, and still so: the evidence expires before a silent cut is detected, so the tunnel has a `down` event. It failed in 0.2.1 too, and needs faster default timers |
| `database_keeps_peak_size` | An intended change. The script permits 1 MiB without saved tunnels, but the record of changes now keeps 1 MiB. That took 4.7 MB of `state.db`, because a change with a description of 1,000 bytes fills an overflow page. It is bounded, and `dbstat` showed 1.1 MB of rows and no free page |
| `failed_claim_refuses_preempting_request` | An intended change. Its set-up expects all three requests to preempt after 1.5 s. They now do so after 0.4 to 0.6 s, so the middle priority gets 201 and is then preempted. The request under test gets its 201 |
| `renamed_srlg_voids_exclusion` | An intended change. `lab apply` now refuses the rename, which the script takes for a failed set-up. A copy with `--force` passes |

Every known loss, wrong answer and refusal of 0.2.1 has a test, which was looked up by name. Whether each fails without its fix was not repeated.
Two remain among the known issues: the plain restart from 0.1.0, and about one dry run in 3,500.
Of 126 respelled copies of the two example tables, none with the same content was misread or rejected. A delay of `NaN` or `n/a` counts as an empty cell.

## The upgrade

`6818647` (0.2.1) ran a generated deployment on four loopback hosts, with a drained link, SRLG and router. Then came the changelog's steps: export, restart, check, and
[`apply BACKUP --return-to-paths`](restore-releases.md#returning-every-tunnel-for-an-upgrade), which this check added. Each step compared every tunnel's state, path, bandwidth and revision, and each router's drains.
The tight `pomona-60` is `workload generate --fill 150`.

| Network, on the candidate | Between the hosts | Other paths after the restart | After `apply` | 10 s later | `apply` took |
| --- | --- | --- | --- | --- | --- |
| Tight `pomona-60`, 4,000 tunnels | 0 s | 112 | 0 | 0 | 1.4 s |
| | 2 s | 642; 539 | 0; 0 | 6; 2 | 9; 10 s |
| `pomona-600-tight`, 40,000 tunnels | 2 s | 13,632; 11,754 | 41; 0 | 43; 42 | 30; 25 s |

No tunnel was down or changed in any run, also before `apply`, and every drain was kept. `apply` exited with 0, so it had seen each tunnel on its path.
The later differences are reoptimizations onto shorter paths: so were all 44 in the two runs that classified them. The 41 were not classified.
A restart of all hosts at once also ends with such moves: the 12 tunnels that were traced had first returned to their paths. Nine earlier runs gave the same results, except for one with the option's first version.

For each of 0.1.0 (`6cdbaa5`), 0.2.0 (`85f90f3`) and 0.2.1, five routers held 32 tunnels that use every field, and a drain. These were all equal afterwards:

- the data directories under the unchanged configuration files, read by the new `pomona` and by the old one;
- the same after `config generate` on the old `plan.json`, which kept every host and port, a reload, and `router restart --all`;
- the old backup, applied to an empty network, and the old lab directory.

From 0.1.0, the manual's recorded paths with `--return-to-paths` brought back the tunnel that the plain restart leaves down.

359 lab tests of 0.2.1, for the API, the commands and the tutorial, ran against `4e727997`. 318 passed as they were, and 28 more once they allowed for the changelog: new fields, `Host`, `replicas = []`,
and one command of the tutorial that now succeeds. The other 13 were only read: seven dry runs that are now decided otherwise, three statuses of a restore, a refused rename, an alert that did not clear within a minute
(probably `PomonaLinkUnstable`), and one conflict with the added `replicas = []`.

## Packets and restarts

`benchmarks/packets.py workloads/pomona-60` sends 1,000 packets a second through each of 20 tunnels. It ran on 16 cores.

| | `96cb9b64` | `be6849be` | Candidate |
| --- | --- | --- | --- |
| Longest gap in the cut of each of the six busiest conduits, in ms | 80, 84, 80, 43, 110, 67 | 45, 47, 36, 39, 30, 41 | 44, 38, 38, 28, 31, 29 |
| The same for protected tunnels, in the busiest one | | 49 | 35 |
| Lost in 20 resizes, a drain, a restart of every router, and 40 switches to standby paths | | 0 of 397,881 | 0 of 358,032 |
| Misdelivered in 50 faults | | 0 of 1,241,062 | 0 of 1,190,600 |

The gain is [the lab's scheduling](forwarding.md#who-waits-for-a-core), and no change of the routers. The margin is thin. Before that change, an idle machine with 32 cores gave 28 to 46 ms, and up to 205 ms while its host stole CPU time. tshark decodes the labels.

`benchmarks/restart.py workloads/pomona-600` went from the candidate to a build of it that sets an added field in keepalive frames, Paths, topology records and the handover. It took 49 s, and changed no path and lost none of 974 writes.
[A restart waited for the disk](bugs/restart_waits_for_disk.md) in two places, which are fixed.

## Mutations

Exploration detected all 39 mutations, `sim run` and `lab run` the four that their workload must reach, and the unchanged source passed: at `4e727997`, and on the candidate.
The script ran in two and three parts, with a compiler cache, for 30 and 40 minutes. The rarest detections were `pending_request_keeps_constraint_violated` at seed 6,218, and `evidence_starves_records` at 4,120.

## A fresh clone on 2 cores, without root

The user was `nobody`, with the packages installed and no compiler cache.

| Command | `96cb9b64` | Later |
| --- | --- | --- |
| `make demo` | No violation, 23 minutes | `31b28bc0`, with profile-guided optimization: no violation, 17 minutes |
| `make test` | 11 minutes of further compiling, and 25 of tests. Of 1,941 C++ and 685 Python tests, 1 failed and 12 were skipped by name | `536262b4`, the candidate with four later commits to `src`, compiled on more cores: 27 minutes. Of 1,963 and 718 tests, none failed and 15 were skipped |

The failure was `test_restarts_on_links_of_150_ms_interrupt_no_tunnel`: the new program took 760 ms to start. Its likely cause is the second of the two waits for the disk. The same steps then passed 12 times, still without that fix.
