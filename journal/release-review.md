# Review of 0.3.0

## Problem

The last changes before the release had been read by nobody but their authors. The release also relies on Open vSwitch, on more of OpenSSL and on `execve`, which
[the earlier reviews](review.md) did not cover. A model that wrote none of the code read:

- every change of `src/` and of the build from `96cb9b64` to `ac199180`, and `4a1a5a74`;
- `src/forwarder`, the datagram ciphers and links, the restart's handover, the outage store's writes, and the systemd units.

The rest of the 40,000 lines added since `6818647` was only searched with scripts, and the function lists of the largest files were read. That includes `src/prediction`, `src/verify` and the CLI.

| Library | Source |
| --- | --- |
| Open vSwitch 3.1.0 | The installed `ovs-vswitchd.conf.db(5)` and `ovs-actions(7)`, and a running switch. The OpenFlow specification was not at hand, so only that switch checks the encoding |
| OpenSSL 3.0 | A public copy of `SSL_export_keying_material(3)`. For GCM, OpenSSL's wiki and LibreSSL's `EVP_aes_128_gcm(3)` |
| systemd 252 | The installed `systemd.service(5)` and `systemd.exec(5)`. No unit was run |
| SQLite 3.40.1 | Public quotations of `pragma.html`, and `strace` of the library |

## Fault found and fixed

| Finding | Consequence | Fix |
| --- | --- | --- |
| Open vSwitch clears a bridge's tables when its `fail_mode` or its controllers change, and keeps the management connection | The bridge dropped all traffic until the forwarder restarted, while the tunnels read `up`. Reproduced | [One flow reports its removal](bugs/forwarder_misses_cleared_flow_tables.md) |

The changes to the router showed no loss, wrong answer or unbounded growth. Of their new state, a restart drops only two timers: the minute of low age limits, and the backoff of blocked setups.
The suspicion of a broken path needs no handover, because a restart waits until no repair is pending.

## Assumptions that hold

| Library | Assumption | Why it holds |
| --- | --- | --- |
| Open vSwitch | No flow needs to send a packet back | The switch ignores an output to the input port. Paths are simple, and no two links may share a port |
| Open vSwitch | A bundle does not expire | Only an idle one does, after 10 s. The forwarder writes each in one piece, and reconnects after any error |
| Open vSwitch | A path of 255 links keeps its TTL | The push sets 255, and 254 swaps leave 1. The pop does not decrement it |
| OpenSSL | Each direction and epoch has its own key | The exporter's label names the direction, and its context is the epoch |
| OpenSSL | The nonce has 12 bytes, and the tag is set before the last call | That is GCM's default length, and the documented order |
| OpenSSL | No nonce repeats in a restart, although `set_path` starts the numbers again | It uses the keys of an open connection, and datagrams leave only after that has ended. A new program falls back to the old one only before its first slice. Only this order in the callers ensures it |
| systemd | A restart by `execve` keeps the service running | `NotifyAccess` defaults to `main`, and the process ID stays. The environment, and so `NOTIFY_SOCKET`, passes on |
| systemd | The forwarder reaches the bridge's socket | `ProtectSystem=strict` does not restrict connections to Unix sockets |
| SQLite | A restart's last batch cannot corrupt the outage file | In WAL mode, `synchronous = NORMAL` only risks the last transactions. A heartbeat that is ahead of the file is ignored |

## Left as it is

These were found by reading, and only the first was reproduced.

- **A restart's last batch can still sync once**, if the previous commit ran a checkpoint. `strace` showed one `fdatasync` then, and none otherwise. See [the bug](bugs/restart_waits_for_disk.md).
- **A single flow that another program deletes is not restored**, except for the default flow of table 0. The forwarder owns its tables.
- **`RealTimePriority` does not restore the policy without `CAP_SYS_NICE`**, if `RLIMIT_RTPRIO` let it raise the priority: only that capability may clear `SCHED_RESET_ON_FORK` (`sched(7)`).
  It affects only the lab's own process, in a lab with switches.
- **A refusal that depends on more than 128 routers has no fallback from polls to queries.** While polls keep failing, such a request times out instead of being refused.
- **The forwarder's unit lacks `CAP_DAC_OVERRIDE`**, so it cannot use the socket of a switch that runs as another user than root.

## Design

| Check | Result |
| --- | --- |
| Logic written twice | 104 pairs of places, of which 97 match only in shape. Six of the other seven are in tests and benchmarks, and one is the first lines of `Channel::send_frame` and `send_datagram` |
| Code left behind | A count of each name found no unused function, constant or member. Outside the testbed, only `predict_cut` serves just tests and a benchmark |
| Switches that are off | The three build options, the flooding policies and `reports_arrival_times` give their reasons |
| `experiments/` | All eight patches name a commit and a command, and apply to that commit. None was run |
| Comments | Every name, page and anchor of the project that they mention exists. A search for the words of a diary found none |

The largest source file has 588 lines. These have more than one job, and were not split so close to the release:

| File | Lines | Second job |
| --- | --- | --- |
| `prediction/request_model.cc` | 588 | The margins of admissions and refusals |
| `http/server/connection.cc` | 548 | Admission, eviction and turns among all connections |
| `core/tunnels/path_selector.cc` | 509 | Moves and swaps of diverse partners |
| `testbed/lab/lab_switch.cc` | 421 | Cuts, and the priority that they run at |

`RouterHost` also yields in two places, one for repairs and one for late slices. They implement one policy, and belong in one function.
