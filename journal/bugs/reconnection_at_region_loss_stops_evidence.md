# reconnection_at_region_loss_stops_evidence
Status: fixed
- **Found by:** `pomona sim explore`, seeds 70028023 and 81001157. No release had the bug.
- **Symptom:** Working tunnels over one link read `unconfirmed`, again and again until its next connection, although the link counted as relayed.
- **Trigger:** A link is in its handshake when its router learns of a region's loss, and the router's record still has the link's previous adjacency.
- **Cause:** The search for silent links opened the link's liveness session before the adjacency was up. The evidence table had no entry for the link yet, and ignored the session. So the thread got none of the link's labels, while the loop left the ages to it.
  The requests for late ages hid this, unless a router was overloaded or no datagram of a loop had arrived.
- **Fix:** Only an adjacency that is up gets a session, and each update passes the session to the table.
- **Cost:** One lookup in a hash table for each frame.
- **Test:** `ReconnectionAtRegionLoss.ThreadRelaysTheEvidenceOfTheNewConnection` fails without the fix.
