# one_lost_segment_expires_evidence
Status: fixed
- **Found by:** A model, on real processes behind a relay. It also covers `bbr_expires_evidence_without_fault`.
- **Symptom:** On four links of 150 ms, one lost TCP segment made every tunnel `unconfirmed`. With BBR, 1,000 tunnels on three links of 200 ms read down repeatedly without any loss.
- **Cause:** On a link with a round trip over 100 ms, urgent ages took only the stream. A retransmission or BBR's pacing held them for longer than their 200 ms of slack. The held frames also filled the send window, which left no room for later ages.
- **Fix:** On such a link, datagrams repeat a list of up to an eighth of the window, and alone carry a larger one. A small frame on the stream then requests the acknowledgment. Bytes that a datagram has overtaken do not count against the ages.
- **What failed:** Repeating every list lengthened the queues of slow links, and failed six scenarios. Repeating only on links of a proven rate left 8,554 `down` events with BBR, whose pacing prevents that proof. Judging the length by the round trip took a shared bottleneck for a long link.
- **Cost:** A long link carries small lists twice. If a firewall starts to block UDP there, a large list returns to the stream only after a round trip, which a path near the length limit can notice.
- **Test:** `Keepalives.StalledStreamOfALongPathExpiresNoEvidence` fails without the fix.
