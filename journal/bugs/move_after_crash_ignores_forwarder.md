# move_after_crash_ignores_forwarder
Status: fixed
- **Found by:** a tester (a model), on `7e74a84c`.
- **Trigger:** a tunnel moves through a router that has just crashed and started.
- **Symptom:** 20 packets were lost, and `forwarder_timeouts` was 0.
- **Cause:** a router held no Resv until the first acknowledgment of its boot.
- **Fix:** a router that has stored a switch holds Resvs from its start.
- **Test:** `Forwarding.MoveJustAfterACrashWaitsForTheForwarder`. The loss was seen once with real packets, and the cause is from reading.
