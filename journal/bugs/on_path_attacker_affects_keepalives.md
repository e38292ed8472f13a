# on_path_attacker_affects_keepalives
Status: fixed
- **Found by:** a model, by reading.
- **Symptom:** An attacker on a link's path could divert the acceptor's keepalives until the next genuine datagram, and could delay a stall notice to add 3 s to a lease.
- **Cause:** The acceptor replied to the source of the newest authentic datagram, and a stall notice counted from its arrival.
- **Fix:** The original follows an attacker's copy from the old address, which a NAT's new mapping never causes. So a new address must be the only source for 100 ms.
  A notice has no time, and 0.3.0 fixes its format. But its sender seals the next notice as soon as it resumes, which leaves a gap in the sequence numbers. A notice before such a gap is ignored. If the later datagrams are all withheld, the notice counts from at most 1 s after the last keepalive.
- **Limits:** Whoever can drop packets can still move the keepalives to the stream, and so can an attacker who wins the race from a connection's start, or during the 2 s of a restart.
- **Cost:** After a NAT's new mapping, one more keepalive is lost. On a link to 0.3.0, a lost datagram among the 24 before a stall looks like that gap, so the stall gets no grace.
- **Test:** `InterceptedLink.*` in tests/unit/daemon/transport/transport_test.cc.
