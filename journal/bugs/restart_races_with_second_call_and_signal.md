# restart_races_with_second_call_and_signal
Status: fixed
- **Found by:** A model, by reading.
- **Symptom:** None was observed. A second restart call could start its child while the process changed its environment, and a SIGTERM could be lost in the `execve`. A Resv with a wrong recorded route would have made the next import throw.
- **Cause:** The handover ignored a running rehearsal and a pending stop. A hop took a recorded route without comparing it with its own links.
- **Fix:** The handover waits for both, and a second call starts no rehearsal. A recorded route counts only if it begins with the links up to the hop's own.
- **Test:** `SignalingTest.ResvDoesNotChangeTheLinksUpToItsHop` fails without the last fix. The two races have no test.
