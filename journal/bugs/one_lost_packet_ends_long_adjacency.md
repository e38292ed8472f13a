# one_lost_packet_ends_long_adjacency
Status: fixed
- **Found by:** a tester, a model.
- **Trigger:** One TCP segment is lost on a link of 150 ms, with the default timers.
- **Symptom:** The adjacency ended after each of 4 losses, and its tunnel was down for about 1.5 s.
- **Cause:** All later keepalives waited for the retransmission, which took the lease's whole slack of 500 ms.
- **Fix:** [Keepalives are datagrams](../keepalive-datagrams.md). The first version still failed the tester's script: its dialer listens on loopback and dials another address, so no datagram left. A dialer now sends from the address of its connection in that case.
- **Test:** `Keepalives.LongLinkSurvivesOnePercentOfLossUnderRequests`, `tests/lab/test_keepalives.py`, and the IPv6 cases of `EmulatedLink` for the dialer's address.
