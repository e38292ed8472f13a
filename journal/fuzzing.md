# Fuzzing the frame decoders

## Problem

A link frame reaches signaling, flooding or planning only after a hello, with a lease that echoes a real timestamp, and
with 64-bit hashes that name real routers, links and tunnels. Random bytes get none of these right.

## Options

| Option | Outcome |
| --- | --- |
| Mutate the bytes of recorded frames | Not built: the corpus would go stale with each change of the schemas or the timing |
| libprotobuf-mutator | Debian 12 does not package it |
| Edit fields of real frames in transit, in the simulator | Chosen. The input is a list of edits, and nothing is recorded |

The price is speed: each input runs a whole script on four routers, at 12 to 19 inputs a second under ASan. With
libFuzzer's own mutator and length control, inputs still held one edit after a minute, so a custom mutator adds up to 12.

The fuzzers check that their script sends every message type. That check failed at once: the first scripts sent no
preemption and no explicit hop. The only crash was the harness's own, an empty frame, which no transport carries.

## Results

At commit ce5dbee, under ASan, UBSan and `_GLIBCXX_ASSERTIONS`, 210 s for each process. Nothing failed. The counts include
replaying the corpus of earlier runs, at most 1,300 inputs for each process.

| Fuzzer | Processes | Inputs |
| --- | --- | --- |
| `link_frame` | 5 | 13,511 |
| `session_frame` | 3 | 11,841 |
| `api_request` | 3 | 7,575 |
| `config` | 1 | 1,519,064 |
| `topology` | 1 | 3,824,975 |
| `events` | 1 | 4,084,042 |
| `tunnels` | 1 | 134,232 |
| `hosts` | 1 | 374,549 |
| `inventory` | 1 | 187,521 |
| `topology_import` | 1 | 91,480 |

The first three are shallow at these counts and deserve hours. The frame fuzzers always produce a frame that decodes, and
none of them covers TLS, the length prefix or HTTP parsing.
