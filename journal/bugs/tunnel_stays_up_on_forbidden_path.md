# tunnel_stays_up_on_forbidden_path
Status: open
- **Found by:** a model, by reading.
- **Symptom:** After a reconfiguration, a tunnel reads up on a path that breaks its exclusion or diversity: for up to 5 s while its partner is busy, and until its turn at an overloaded head-end.
- **Cause:** The tunnel moves make-before-break, and that move waits.
- **Tried:** Nothing yet.
- **Test:** `LongLinks.TunnelThatBreaksItsDiversityWaitsForThePreemptionOfItsPartner` asserts the wait.
