# crash_forgets_stalled_switch
Status: fixed
- **Found by:** a tester (a model), with real packets.
- **Symptom:** A switch hung, and its router crashed 9 s later. Those 9 s counted as up, as did any stall of under 10 s.
- **Cause:** Only the router noticed a stall, after 15 s without a report, and a new process dated the gap at its own start.
- **Fix:** The forwarder reports a switch that has not answered for 2 s. A gap that a router finds at its start begins 15 s before that start.
- **Limit:** The forwarder asks an idle switch every 5 s, so a stall of up to 7 s can still pass unnoticed.
- **Test:** `SwitchProgrammerTest.SwitchThatDoesNotAnswerIsAnError` and `Forwarding.TimeOnAnUnverifiedSwitchIncludesThatBeforeItsRouterCrashed`.
