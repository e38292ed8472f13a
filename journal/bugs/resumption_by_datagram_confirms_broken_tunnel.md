# resumption_by_datagram_confirms_broken_tunnel
Status: fixed
- **Found by:** A model, on real processes behind a relay that drops chosen packets.
- **Symptom:** A link failed silently while its router restarted. The tunnel read up 2.7 s later.
- **Cause:** An age counts back from the arrival of the message that its keepalive echoes. Each receiving path copied that time into the evidence table, except the one for a datagram that resumes an adjacency. The next keepalive then listed evidence from before the restart with an age of 1 ms.
- **Fix:** The router takes the time from the lease when it builds a frame, so the echo and the ages cannot disagree, whichever path received the message.
- **Test:** `Restart.ResumptionByADatagramDoesNotConfirmABrokenTunnel` fails without the fix.
