# queue_during_restart_ends_adjacency
Status: fixed
- **Found by:** `pomona sim explore`, seed 70404589.
- **Symptom:** "no fault explains the loss of r3_r0_6: a restart timed out". The link had got a queue of 219 ms just before the handover.
- **Cause:** The time for the new connection is 2 s plus four round trips, as measured before the queue. The hellos had been exchanged, and the neighbor's answer came 7 ms too late.
- **Fix:** An end that has the neighbor's hello waits for the lease of the new connection.
- **Cost:** A neighbor that fails just then is detected up to one hold time later.
- **Test:** `Restart.OutlastsAQueueThatBeginsWithIt` fails without the fix.
