# many_tunnels_hide_link_delay
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A fast link with 10,000 idle tunnels never advertised that its delay had risen to 120 ms. In the simulator, 1,100 to 1,600 of those tunnels also read `unconfirmed` after the rise.
- **Cause:** The ages in flight filled half of the send window, so each sample counted as one that had waited. The liveness thread took the rise for a queue, and left the ages to the loop for up to a minute, just when its window had collapsed.
- **Fix:** Ages count as a backlog only on a slow link whose window they fill. Otherwise the link delivers them as fast as they come, so the least round trip meets no queue. The thread also keeps its ages while the datagrams of a list arrive within 25 ms or at 32 Mbit/s, which shows that they have not caused the delay.
- **Limit:** A link of 10 Mbit/s and 100 ms with 10,000 tunnels keeps its window full of ages, so it is busy and is not measured. With 3,000 tunnels it is. Without UDP, the rise to 120 ms still makes such tunnels `unconfirmed` for a moment, as any new queue can.
- **Test:** `MeasuredDelay.LongerPathOfManyTunnelsIsAdvertisedAndExpiresNoEvidence` and `AgesOnTheStreamHideNoDelay`.
