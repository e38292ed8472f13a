# packet_loss_expires_evidence_of_long_paths
Status: fixed
- **Found by:** a tester (a model), with `lab up --loss` on a ring of 24 routers.
- **Symptom:** Without a fault, working tunnels read `unconfirmed`. No adjacency ends. Each such tunnel gets an outage of about 2 s, since an outage starts at the last evidence.
  With bursts of 500 requests, 50 s at 2% loss gave 70 outages, and 60 s at 1% gave one.
- **Cause:** A lost segment stalls a link's stream for 200 to 1,400 ms, and a long path has 200 ms of slack. Ages on the stream waited behind it, and so did all ages of a datagram that named it.
- **First attempt:** Ages near their limit took the stream, which fixed blocked datagrams. One run at 2% then had 116 outages.
- **Fix:** A link that suspects loss sends ages both ways, only the labels of unacknowledged frames wait for the stream, and a router asks for ages that are late.
  [keepalive-datagrams.md](../keepalive-datagrams.md#ages-on-lossy-links) has the gain of each.
- **Test:** `LossyRing.KeepsEveryTunnelConfirmedUnderBurstsOfRequests`.
