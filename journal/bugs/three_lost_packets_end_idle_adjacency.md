# three_lost_packets_end_idle_adjacency
Status: fixed
- **Found by:** A model, on real processes behind a relay that drops chosen packets.
- **Symptom:** Three lost TCP keepalive probes ended an adjacency whose datagrams all arrived. A random loss of 5% cost 1 of 54 links its adjacency within a minute.
- **Cause:** Links had the `TCP_USER_TIMEOUT` of replica sessions, 6 s. Their streams are idle, so the kernel reset them after three unanswered probes.
- **Fix:** A link's timeout is a minute, and its lease detects failures. The probes stay, because a firewall forgets an idle connection.
- **Cost:** A stream that breaks while UDP works is noticed only after that minute, or 4 s after its next frame.
- **Test:** `TransportPair.OnlyAReplicaSessionEndsAfterAFewLostProbesOfTcp` fails without the fix.
