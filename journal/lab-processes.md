# How the lab finds, stops and places its processes

## Which process is this router's?

`lab down` must stop exactly what the lab started, from the directory alone, days later.

| Option | Result |
| --- | --- |
| Recorded process IDs | Not built. An ID is reused, survives a reboot in the file, and is copied with the directory |
| IDs with the start time and the boot ID from `/proc` | Not built. It fixes reuse, but a command that is killed between the spawn and the write leaks a process, and a copied directory still stops the original's routers |
| A POSIX lock that the child takes before `exec` | Chosen. `F_GETLK` names the holder, so there is nothing to record. A pidfd, opened between two such queries, keeps the signal safe |

`posix_spawn` cannot take a lock in the child, so the lab uses `vfork`. The daemon knows nothing of the lock; it only must not close
descriptors that it inherited. The IDs in `inventory.json` are for users, and for telling a router that exited from one that the lab killed.

## An interrupted command

A handler covers SIGINT and SIGTERM but not SIGKILL. `PR_SET_PDEATHSIG` covers SIGKILL, but only the child can clear it, and the
routers must outlive a `lab up` that succeeds. So a helper process waits on a pipe, and stops the lab if the pipe closes without a release byte.
It serves every failure, so there is one cleanup path. A child holds the pipe until its `exec`, by which time it has its lock, so the helper misses none.

## Routers that return

A session is a scheduler group, and no process can join one. So the launcher that has started the session stays until its command ends, and also starts the routers that `lab run` brings back.
It forks a worker for each request, at nice −20, since a fork would otherwise wait for a second among 600 busy processes. After `lab up` has ended, a router that returns gets [a group of its own](bugs/restarted_lab_router_loses_adjacency.md).

## Keeping cuts in force

A cut must outlast a restart, so it goes into the router's configuration. Writing files first would delay the cut, and writing them
at once would compete with the restoration. The commands leave first, on connections that were opened beforehand and carry nothing
else. A second thread writes the files 2 s later, or just before it starts that router. A paused router gets its file and a pending SIGHUP.

## Hosts

Routers are assigned by greedy graph growing. Links that join two hosts, from `lab prepare`:

| Workload | Hosts | Greedy growing | Expected at random |
| --- | --- | --- | --- |
| `pomona-600` | 4 | 203 of 2,400 | 1,800 |
| `pomona-6000` | 40 | 3,246 of 24,000 | 23,400 |

No multilevel partitioner was tried.

A host's death could be declared by a command, but the declaration would be late by an unknown time, and P3's deadline runs from it.
`--may-fail` probes the host every 50 ms instead, and dates the death at the last answered probe.
