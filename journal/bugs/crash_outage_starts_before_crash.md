# crash_outage_starts_before_crash
Status: fixed
- **Found by:** a tester, a model. 0.3.0 has the bug.
- **Symptom:** The outages of a killed transit router started up to 450 ms before the kill, although the repair took 10 ms. So did those of a silent cut. Reports counted that uptime as down.
- **Cause:** Every loss but a loss of signal was dated at the last echo, which lags by up to two keepalive intervals.
- **Fix:** A loss is dated at the last keepalive of the direction that fell silent first, so within one interval. A connection that ends while its keepalives arrive is reported as *abrupt*. Its outages start at that end, and the time since the last keepalive is unknown.
- **Rejected:** Dating an abrupt loss at its end alone. A late router reads the end late, and that downtime would count as up.
- **Wrong guess:** An arrival over one interval after the echo seemed to prove a broken outgoing direction. But a frame of the peer's loop can follow its thread's echo by another interval, which dated 2 of 200 faults 350 ms early. The first fix then dated a paused head-end's outages 0.3 s late, by the frames that had waited for it. So a date is now at most one interval after the echo, and a router that was paused takes the echo.
- **Cost:** One added field in the topology record, which 0.3.0 ignores, and one row of unknown time for each tunnel that a crash hits.
- **Test:** `OutageRecords.AgreeWith200RandomFaults`, and `Availability.AgreesWithTheSimulatorUnderRandomFaults`, which has lost its allowance of 450 ms.
