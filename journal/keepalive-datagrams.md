# Keepalives as datagrams, and cheap ticks

## Problem

An idle `pomona-600` with 40,000 tunnels took 1.9 cores. In its profile OpenSSL had 27%, `send` 13% and `recv` 10%, and the evidence 8%. Each second had 10,700 wake-ups for 3,000 ticks,
and 69,000 reads for 26,600 frames, because every wake-up for evidence read every link. And keepalives shared TCP's order with everything else: on a link of 150 ms one lost segment held them
for a retransmission timeout of 500 ms, which was all of the lease's slack.

The roofline is 3,000 wake-ups of 55 µs and 24,000 datagrams of 10 µs: 0.4 cores.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| The payload | A fixed binary format; the stream's `Frame` | `Frame`. The fallback then sends the same payload, one code path builds both, and the frame fuzzer covers it |
| The send window | Datagrams outside it, on links that are proven fast; inside it | Inside, with their own numbers. Outside, a link that slows down while it is idle would never be measured again, and overdue evidence could flood it. A datagram leaves the window once anything after it is acknowledged, so a loss breaks no count |
| What a datagram names | The last frame; the number of frames with signaling | The latter. Only signaling assigns labels, so a lost segment with a record or an acknowledgment holds no evidence |
| A datagram that is older than the stream | Drop its ages; read the socket before every frame; date each label's assignment | The last. On one machine datagrams wait until the tick, so under load most are older than the stream. A read before every frame would add a system call to each wake-up of a restoration |
| A datagram that overtakes the stream | Drop its ages; hold them | Hold. Between machines the two sockets race, and a dropped list costs 200 ms, the whole margin of a long path |
| Datagrams stop | Wait for missing acknowledgments; poll | Both. Acknowledgments alone are too late on a long link. A poll alone misses a busy link, whose frames renew the lease while its ages are lost |
| The time for a poll | | A lease counts from its echo, so a link of 200 ms had 400 ms of slack, less than a missed keepalive and a round trip. With datagrams it now lasts one least round trip longer. Detection still takes at most `hold_time` after the last arrival |
| Waking the receiver | Never, with the kernel's timestamps; only from another machine | The latter, as before. The kernel stamps the wall clock, whose steps could date an arrival before its sending, and so make evidence too young |
| The acceptor's destination | Its configured address; the source of the datagrams | The source. It passes a NAT, and the acceptor never resolves a name |

The padding of every frame to 1,024 bytes and the low-water mark are gone, since no keepalive needs to lie unread in a stream.
